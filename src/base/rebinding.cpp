#include "base/rebinding.hpp"

#include <gnu/lib-names.h>

#include <cstring>

#include "base/loaded_library.hpp"

namespace orrery {
namespace {

using Address = ElfW(Addr);

/// Where the table of symbols has one of that function's names, if any is left that leads to it.
void* symbol_of(const void* function) {
  Dl_info found{};
  ElfW(Sym)* symbol = nullptr;
  ::dladdr1(function, &found, reinterpret_cast<void**>(&symbol), RTLD_DL_SYMENT);
  return found.dli_saddr == function ? &symbol->st_value : nullptr;
}

/// A function has several symbols, and each is found only once the one before has been changed.
bool change_symbols(const Export& item) {
  while (void* place = symbol_of(*item.original)) {
    bool is_changed = false;
    LoadedLibrary::for_each([&](const LoadedLibrary& library) {
      if (library.contains(place))
        is_changed = library.store(reinterpret_cast<Address>(item.wrapper) - library.base(), place);
    });
    if (!is_changed) return false;
  }
  return true;
}

bool change_uses(const LoadedLibrary& library, std::span<const Export> exports) {
  const auto linkage = library.linkage();
  if (!linkage) return true;
  bool are_changed = true;
  for (const auto uses : {linkage->calls(), linkage->other_uses()}) {
    for (const Linkage::Relocation& use : uses) {
      if (!linkage->may_be_function(use) || linkage->name_of(use).empty()) continue;
      void* place = linkage->place_of(use);
      for (const Export& item : exports) {
        if (std::memcmp(place, item.original, sizeof(Address)) == 0)
          are_changed &= library.store(reinterpret_cast<Address>(item.wrapper), place);
      }
    }
  }
  return are_changed;
}

}  // namespace

bool rebind(std::span<const Export> exports) {
  bool are_changed = std::ranges::all_of(exports, change_symbols);
  LoadedLibrary::for_each(
      [&](const LoadedLibrary& library) { are_changed &= change_uses(library, exports); });
  return are_changed;
}

bool rebind_in_c_library(std::span<const Export> exports) {
  void* libc = ::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  const auto is_reached_directly = [&](const Export& item) {
    *item.original = ::dlsym(RTLD_DEFAULT, item.name);
    return library_around(*item.original) == libc;
  };
  return libc != nullptr && std::ranges::all_of(exports, is_reached_directly) && rebind(exports);
}

}  // namespace orrery
