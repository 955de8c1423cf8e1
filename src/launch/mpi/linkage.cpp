#include "launch/mpi/linkage.hpp"

#include <dlfcn.h>
#include <elf.h>
#include <sys/auxv.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "bootstrap/process.hpp"

namespace orrery::launch {
namespace {

/// Zeroes if the file ends too soon.
template <typename Record>
Record read_at(std::ifstream& file, std::uint64_t offset) {
  Record record{};
  file.seekg(static_cast<std::streamoff>(offset));
  return file.read(reinterpret_cast<char*>(&record), sizeof(record)) ? record : Record{};
}

std::string read_text(std::ifstream& file, std::uint64_t offset) {
  std::string text;
  std::getline(file.seekg(static_cast<std::streamoff>(offset)), text, '\0');
  return text;
}

Elf64_Shdr read_section(std::ifstream& file, std::uint64_t index) {
  return read_at<Elf64_Shdr>(file,
                             read_at<Elf64_Ehdr>(file, 0).e_shoff + index * sizeof(Elf64_Shdr));
}

/// Calls `visit` with each entry of the sections of one type in a 64-bit ELF file, and with where
/// that section's names are.
template <typename Entry>
void visit_entries(std::ifstream& file, std::uint32_t type, const auto& visit) {
  const auto header = read_at<Elf64_Ehdr>(file, 0);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64) {
    return;
  }
  for (std::uint64_t index = 0; index < header.e_shnum; ++index) {
    const Elf64_Shdr table = read_section(file, index);
    if (table.sh_type != type) continue;
    const std::uint64_t names = read_section(file, table.sh_link).sh_offset;
    for (std::uint64_t offset = 0; file && offset < table.sh_size; offset += sizeof(Entry)) {
      visit(read_at<Entry>(file, table.sh_offset + offset), names);
    }
  }
}

/// The shared libraries that the file names itself.
std::vector<std::string> needed_libraries(std::ifstream file) {
  std::vector<std::string> libraries;
  visit_entries<Elf64_Dyn>(file, SHT_DYNAMIC, [&](const Elf64_Dyn& entry, std::uint64_t names) {
    if (entry.d_tag == DT_NEEDED) libraries.push_back(read_text(file, names + entry.d_un.d_val));
  });
  return libraries;
}

/// The content of an array of characters that a library exports, or an empty string.
std::string exported_text(std::ifstream file, std::string_view name) {
  std::string text;
  visit_entries<Elf64_Sym>(file, SHT_DYNSYM, [&](const Elf64_Sym& symbol, std::uint64_t names) {
    if (ELF64_ST_TYPE(symbol.st_info) != STT_OBJECT || symbol.st_shndx == SHN_UNDEF) return;
    if (read_text(file, names + symbol.st_name) != name) return;
    const Elf64_Shdr home = read_section(file, symbol.st_shndx);
    text = read_text(file, home.sh_offset + symbol.st_value - home.sh_addr);
  });
  return text;
}

/// What `ldd` would print. Only the system's loader knows all its rules, and it runs nothing of the
/// file.
std::string list_libraries(const std::filesystem::path& file) {
  Dl_info loader{};
  if (::dladdr(reinterpret_cast<void*>(::getauxval(AT_BASE)), &loader) == 0) return {};
  auto pipe = create_pipe();
  if (!pipe) return {};
  const auto process = bootstrap::spawn(
      {.program = loader.dli_fname,
       .arguments = {loader.dli_fname, "--list", std::filesystem::absolute(file)},
       .environment = bootstrap::Environment::of_this_process(),
       .descriptors = {bootstrap::null_device, pipe->write.get(), bootstrap::null_device}});
  if (!process) return {};
  pipe->write = {};
  std::string listing;
  std::array<char, 4096> part{};
  for (ssize_t length = 0;
       (length = TEMP_FAILURE_RETRY(::read(pipe->read.get(), part.data(), part.size()))) > 0;) {
    listing.append(part.data(), length);
  }
  ::waitpid(*process, nullptr, 0);
  return listing;
}

}  // namespace

std::vector<std::filesystem::path> libraries_of(const std::filesystem::path& file) {
  std::vector<std::filesystem::path> libraries;
  if (needed_libraries(std::ifstream(file, std::ios::binary)).empty()) return libraries;
  std::istringstream lines(list_libraries(file));
  // Such as "libmpi.so.40 => /lib/libmpi.so.40 (0x7f0000000000)", or only its second half.
  for (std::string line; std::getline(lines >> std::ws, line);) {
    const std::size_t arrow = line.find(" => ");
    const std::size_t start = arrow == std::string::npos ? 0 : arrow + 4;
    libraries.emplace_back(line.substr(start, line.rfind(" (0x") - start));
  }
  return libraries;
}

bool is_mpi_library(const std::filesystem::path& library) {
  const std::string name = library.filename();
  return name.starts_with("libmpi.so") || name.starts_with("libmpich.so");
}

std::string open_mpi_version_in(const std::filesystem::path& library) {
  return exported_text(std::ifstream(library, std::ios::binary), "ompi_version_string");
}

bool uses_only_mpi(const std::filesystem::path& program) {
  if (linkage_of(program) != Linkage::mpi) return false;
  const std::string listing = list_libraries(program);
  return !listing.empty() && listing.find("liborrery.so") == std::string::npos &&
         listing.find("libfabric.so") == std::string::npos;
}

Linkage linkage_of(const std::filesystem::path& program) {
  const auto libraries = needed_libraries(std::ifstream(program, std::ios::binary));
  const auto links = [&](std::string_view prefix) {
    return std::ranges::any_of(libraries,
                               [&](const std::string& name) { return name.starts_with(prefix); });
  };
  // The libraries for Fortran and C++ count too.
  const auto names = {"libmpi.so", "libmpi_", "libmpich", "libmpifort", "libmpicxx"};
  if (std::ranges::any_of(names, links)) return Linkage::mpi;
  return links("liborrery.so") ? Linkage::native : Linkage::unknown;
}

}  // namespace orrery::launch
