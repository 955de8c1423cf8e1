#include "launch/mpi/linkage.hpp"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/wait.h>

#include <algorithm>
#include <sstream>

#include "base/descriptor.hpp"
#include "base/proc_files.hpp"
#include "bootstrap/process.hpp"
#include "launch/mpi/elf_file.hpp"

namespace orrery::launch {
namespace {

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
  std::string listing = proc::text_of(pipe->read);
  ::waitpid(*process, nullptr, 0);
  return listing;
}

}  // namespace

std::vector<std::filesystem::path> libraries_of(const std::filesystem::path& file) {
  std::vector<std::filesystem::path> libraries;
  if (ElfFile(file).needed_libraries().empty()) return libraries;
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
  return name.starts_with("libmpi.so") || name.starts_with("libmpich.so") ||
         name.starts_with("libmpi_abi.so");
}

std::string open_mpi_version_in(const std::filesystem::path& library) {
  return ElfFile(library).exported_text("ompi_version_string");
}

bool uses_only_mpi(const std::filesystem::path& program) {
  if (linkage_of(program) != Linkage::mpi) return false;
  const std::string listing = list_libraries(program);
  return !listing.empty() && listing.find("liborrery.so") == std::string::npos &&
         listing.find("libfabric.so") == std::string::npos;
}

Linkage linkage_of(const std::filesystem::path& program) {
  const auto libraries = ElfFile(program).needed_libraries();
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
