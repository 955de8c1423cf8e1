#include "launch/mpi/elf_file.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::launch {

/// Returns nothing if the file ends too soon.
template <typename Record>
std::vector<Record> ElfFile::read(std::uint64_t offset, std::uint64_t count) {
  if (offset > length_ || count > (length_ - offset) / sizeof(Record)) return {};
  std::vector<Record> records(count);
  file_.seekg(static_cast<std::streamoff>(offset));
  file_.read(reinterpret_cast<char*>(records.data()),
             static_cast<std::streamsize>(count * sizeof(Record)));
  if (!file_) return {};
  return records;
}

/// Calls `visit` with each entry of the sections of one type, and with a function that looks up an
/// offset among that section's names.
template <typename Entry>
void ElfFile::visit_entries(std::uint32_t type, const auto& visit) {
  for (const Elf64_Shdr& table : sections_) {
    if (table.sh_type != type || table.sh_link >= sections_.size()) continue;
    auto names = read<char>(sections_[table.sh_link].sh_offset, sections_[table.sh_link].sh_size);
    names.push_back('\0');
    const auto name_at = [&](std::uint64_t offset) {
      return std::string_view(offset < names.size() ? &names[offset] : "");
    };
    for (const Entry& entry : read<Entry>(table.sh_offset, table.sh_size / sizeof(Entry)))
      visit(entry, name_at);
  }
}

ElfFile::ElfFile(const std::filesystem::path& path) : file_(path, std::ios::binary) {
  if (!file_.seekg(0, std::ios::end)) return;
  length_ = file_.tellg();
  for (const Elf64_Ehdr& header : read<Elf64_Ehdr>(0, 1)) {
    if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64)
      return;
    sections_ = read<Elf64_Shdr>(header.e_shoff, header.e_shnum);
    segments_ = read<Elf64_Phdr>(header.e_phoff, header.e_phnum);
    std::erase_if(segments_, [](const Elf64_Phdr& segment) { return segment.p_type != PT_LOAD; });
  }
}

std::vector<std::string> ElfFile::needed_libraries() {
  std::vector<std::string> libraries;
  visit_entries<Elf64_Dyn>(SHT_DYNAMIC, [&](const Elf64_Dyn& entry, const auto& name_at) {
    if (entry.d_tag == DT_NEEDED) libraries.emplace_back(name_at(entry.d_un.d_val));
  });
  return libraries;
}

std::optional<Elf64_Sym> ElfFile::find_variable(std::string_view name) {
  std::optional<Elf64_Sym> found;
  const auto compare = [&](const Elf64_Sym& symbol, const auto& name_at) {
    if (ELF64_ST_TYPE(symbol.st_info) != STT_OBJECT || symbol.st_shndx == SHN_UNDEF) return;
    if (symbol.st_shndx < sections_.size() && name_at(symbol.st_name) == name) found = symbol;
  };
  visit_entries<Elf64_Sym>(SHT_DYNSYM, compare);
  if (!found) visit_entries<Elf64_Sym>(SHT_SYMTAB, compare);
  return found;
}

std::string ElfFile::exported_text(std::string_view name) {
  const auto symbol = find_variable(name);
  if (!symbol) return {};
  const Elf64_Shdr& home = sections_[symbol->st_shndx];
  auto text = read<char>(home.sh_offset + symbol->st_value - home.sh_addr, symbol->st_size);
  text.push_back('\0');
  return text.data();
}

std::uint64_t ElfFile::first_address() const {
  return segments_.empty() ? 0 : segments_.front().p_vaddr - segments_.front().p_offset;
}

std::optional<ElfFile::Extent> ElfFile::variable(std::string_view name) {
  const auto symbol = find_variable(name);
  if (!symbol) return std::nullopt;
  return Extent{symbol->st_value - first_address(), symbol->st_size};
}

ElfFile::Extent ElfFile::zeroed_variables() {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_memsz > segment.p_filesz) {
      return {segment.p_vaddr + segment.p_filesz - first_address(),
              segment.p_memsz - segment.p_filesz};
    }
  }
  return {};
}

void ElfFile::visit_constants(const std::function<void(std::string_view)>& visit) {
  const auto visit_range = [&](std::uint64_t offset, std::uint64_t length) {
    constexpr std::uint64_t step = 1 << 20;
    for (std::uint64_t done = 0; done < std::min(length, length_); done += step) {
      const auto part = read<char>(offset + done, std::min(step, length - done));
      if (!part.empty()) visit({part.data(), part.size()});
    }
  };
  for (const Elf64_Shdr& section : sections_) {
    const auto kind = section.sh_flags & (SHF_ALLOC | SHF_WRITE | SHF_EXECINSTR);
    if (section.sh_type == SHT_PROGBITS && kind == SHF_ALLOC)
      visit_range(section.sh_offset, section.sh_size);
  }
  for (const Elf64_Phdr& segment : segments_) {
    if (sections_.empty() && (segment.p_flags & PF_W) == 0)
      visit_range(segment.p_offset, segment.p_filesz);
  }
}

}  // namespace orrery::launch
