// The tables of the dynamic linker, for a library that is loaded.
#pragma once

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

namespace orrery {

/// Null if the address is in none.
inline const link_map* library_around(const void* address) {
  Dl_info unused{};
  link_map* library = nullptr;
  const int found =
      ::dladdr1(address, &unused, reinterpret_cast<void**>(&library), RTLD_DL_LINKMAP);
  return found != 0 ? library : nullptr;
}

class Linkage {
 public:
  using Relocation = ElfW(Rela);

  Linkage(ElfW(Addr) base, const ElfW(Dyn) * dynamic) : base_(base), dynamic_(dynamic) {}

  [[nodiscard]] std::span<const Relocation> calls() const { return list(DT_JMPREL, DT_PLTRELSZ); }
  [[nodiscard]] std::span<const Relocation> other_uses() const { return list(DT_RELA, DT_RELASZ); }
  [[nodiscard]] void** place_of(const Relocation& use) const {
    return reinterpret_cast<void**>(base_ + use.r_offset);
  }
  [[nodiscard]] std::string_view name_of(const Relocation& use) const {
    return names_ + symbols_[ELF64_R_SYM(use.r_info)].st_name;
  }
  [[nodiscard]] bool may_be_function(const Relocation& use) const {
    const int type = ELF64_ST_TYPE(symbols_[ELF64_R_SYM(use.r_info)].st_info);
    return type == STT_FUNC || type == STT_NOTYPE;
  }
  [[nodiscard]] bool defines(std::string_view name) const {
    return std::ranges::any_of(candidates_for(name), [&](const ElfW(Sym) & symbol) {
      return symbol.st_shndx != SHN_UNDEF && name == names_ + symbol.st_name;
    });
  }

 private:
  /// Its bucket in a hash table of GNU's kind, or else all the symbols.
  [[nodiscard]] std::span<const ElfW(Sym)> candidates_for(std::string_view name) const {
    const auto words_at = [&](ElfW(Sxword) tag) {
      return reinterpret_cast<const std::uint32_t*>(address(tag));
    };
    if (value(DT_GNU_HASH) == 0) return {symbols_, value(DT_HASH) != 0 ? words_at(DT_HASH)[1] : 0};
    const std::uint32_t* header = words_at(DT_GNU_HASH);
    const std::uint32_t bucket_count = header[0];
    const std::uint32_t first_symbol = header[1];
    const std::uint32_t* buckets = header + 4 + header[2] * (sizeof(ElfW(Addr)) / sizeof(*header));
    std::uint32_t hash = 5381;
    for (const unsigned char letter : name) hash = hash * 33 + letter;
    const std::uint32_t first = bucket_count != 0 ? buckets[hash % bucket_count] : 0;
    if (first == 0) return {};
    // The lowest bit marks the last entry of a bucket.
    const std::uint32_t* chain = buckets + bucket_count + (first - first_symbol);
    std::size_t count = 1;
    while ((chain[count - 1] & 1) == 0) ++count;
    return {symbols_ + first, count};
  }
  [[nodiscard]] ElfW(Addr) value(ElfW(Sxword) tag) const {
    const ElfW(Dyn)* item = dynamic_;
    while (item->d_tag != DT_NULL && item->d_tag != tag) ++item;
    return item->d_tag == tag ? item->d_un.d_ptr : 0;
  }
  /// The dynamic linker has relocated these values, unless the section is read-only.
  [[nodiscard]] ElfW(Addr) address(ElfW(Sxword) tag) const {
    const ElfW(Addr) found = value(tag);
    return found < base_ ? base_ + found : found;
  }
  [[nodiscard]] std::span<const Relocation> list(ElfW(Sxword) start, ElfW(Sxword) bytes) const {
    return {reinterpret_cast<const Relocation*>(address(start)), value(bytes) / sizeof(Relocation)};
  }

  ElfW(Addr) base_;
  const ElfW(Dyn) * dynamic_;
  const ElfW(Sym) * symbols_ = reinterpret_cast<const ElfW(Sym) *>(address(DT_SYMTAB));
  const char* names_ = reinterpret_cast<const char*>(address(DT_STRTAB));
};

}  // namespace orrery
