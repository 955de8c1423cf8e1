#include "mpi/exports.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "mpi/detour.hpp"
#include "mpi/interposition.hpp"
#include "mpi/linkage.hpp"

namespace orrery::mpi {
namespace {

using Address = ElfW(Addr);

std::span<const ElfW(Phdr)> segments_of(const dl_phdr_info& library) {
  return {library.dlpi_phdr, library.dlpi_phnum};
}

std::optional<Linkage> linkage_of(const dl_phdr_info& library) {
  for (const auto& segment : segments_of(library)) {
    if (segment.p_type == PT_DYNAMIC)
      return Linkage(library.dlpi_addr,
                     reinterpret_cast<ElfW(Dyn)*>(library.dlpi_addr + segment.p_vaddr));
  }
  return std::nullopt;
}

Address page_of(Address address) {
  return address - address % ::getpagesize();
}

/// As the dynamic linker has left it. It is 0 outside the library.
int protection_at(Address place, const dl_phdr_info& library) {
  int protection = 0;
  bool is_sealed = false;
  for (const auto& segment : segments_of(library)) {
    const Address start = library.dlpi_addr + segment.p_vaddr;
    const Address end = start + segment.p_memsz;
    if (segment.p_type == PT_GNU_RELRO) is_sealed = place >= page_of(start) && place < page_of(end);
    if (segment.p_type != PT_LOAD || place < start || place >= end) continue;
    protection = PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                 ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  }
  return is_sealed ? PROT_READ : protection;
}

bool store(Address value, void* place, const dl_phdr_info& library) {
  const auto at = reinterpret_cast<Address>(place);
  const int usual = protection_at(at, library);
  const auto protect = [&](int protection) {
    return (usual & PROT_WRITE) != 0 ||
           ::mprotect(reinterpret_cast<void*>(page_of(at)), at + sizeof(value) - page_of(at),
                      protection) == 0;
  };
  if (!protect(usual | PROT_WRITE)) return false;
  std::memcpy(place, &value, sizeof(value));
  return protect(usual);
}

class Rewriting {
 public:
  void add(const Export& item, void* libmpi) {
    void* original = *item.original = ::dlsym(libmpi, item.name);
    has_failed_ |= original == nullptr;
    if (original == nullptr) return;
    if (void* moved = detour(original, item.wrapper)) {
      *item.original = moved;
    } else {
      exports_.push_back(item);
    }
  }

  /// A function has several symbols, and each is found only once the one before has been changed.
  bool run() {
    if (exports_.empty()) return !has_failed_;
    while (!has_failed_ && find_symbols()) for_each_library<&Rewriting::change_symbols>();
    for_each_library<&Rewriting::change_uses>();
    for_each_library<&Rewriting::change_copies>();
    return !has_failed_;
  }

 private:
  template <auto visit>
  void for_each_library() {
    const auto call = [](dl_phdr_info* library, std::size_t, void* self) {
      (static_cast<Rewriting*>(self)->*visit)(*library);
      return 0;
    };
    ::dl_iterate_phdr(call, this);
  }

  bool find_symbols() {
    symbols_.clear();
    for (const Export& item : exports_) {
      Dl_info found{};
      ElfW(Sym)* symbol = nullptr;
      ::dladdr1(*item.original, &found, reinterpret_cast<void**>(&symbol), RTLD_DL_SYMENT);
      if (found.dli_saddr == *item.original) symbols_.emplace_back(&symbol->st_value, item.wrapper);
    }
    return !symbols_.empty();
  }

  void change_symbols(const dl_phdr_info& library) {
    for (const auto& [place, wrapper] : symbols_) {
      if (protection_at(reinterpret_cast<Address>(place), library) == 0) continue;
      has_failed_ |= !store(reinterpret_cast<Address>(wrapper) - library.dlpi_addr, place, library);
    }
  }

  void change_uses(const dl_phdr_info& library) {
    const auto linkage = linkage_of(library);
    if (!linkage) return;
    for (const auto uses : {linkage->calls(), linkage->other_uses()}) {
      for (const Linkage::Relocation& use : uses) {
        if (linkage->may_be_function(use))
          change_use(linkage->name_of(use), linkage->place_of(use), library);
      }
    }
  }

  void change_use(std::string_view name, void* place, const dl_phdr_info& library) {
    const std::string_view prefix = name.substr(0, 4);
    const bool is_of_mpi = prefix.find("MPI") != std::string_view::npos ||
                           prefix.find("mpi") != std::string_view::npos;
    if (!is_of_mpi) return;
    for (const Export& item : exports_) {
      if (std::memcmp(place, item.original, sizeof(Address)) == 0)
        has_failed_ |= !store(reinterpret_cast<Address>(item.wrapper), place, library);
    }
  }

  /// Whether it has a function of its own in front of one of these. To ask the dynamic linker, the
  /// library would have to be opened, which runs its constructors if they are still to come.
  [[nodiscard]] bool is_profiler(const dl_phdr_info& library) const {
    if (protection_at(reinterpret_cast<Address>(within_libmpi()), library) != 0) return false;
    const auto linkage = linkage_of(library);
    return linkage && std::ranges::any_of(exports_, [&](const Export& item) {
             return item.name[0] == 'P' && linkage->defines(item.name + 1);
           });
  }

  /// A profiler may have looked up the next layer when it was loaded. This reads the gaps between
  /// its variables too.
  __attribute__((no_sanitize("address", "thread"))) void change_copies(
      const dl_phdr_info& library) {
    if (!is_profiler(library)) return;
    for (const auto& segment : segments_of(library)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
      const Address start = library.dlpi_addr + segment.p_vaddr;
      for (Address at = start & -sizeof(Address); at < start + segment.p_memsz;
           at += sizeof(Address)) {
        auto* place = reinterpret_cast<void**>(at);
        for (const Export& item : exports_) {
          if (*place == *item.original)
            has_failed_ |= !store(reinterpret_cast<Address>(item.wrapper), place, library);
        }
      }
    }
  }

  std::vector<Export> exports_;
  std::vector<std::pair<void*, void*>> symbols_;  ///< Where each has its value, and the wrapper.
  bool has_failed_ = false;
};

}  // namespace

bool wrap_exports(std::initializer_list<Export> exports, const char* library) {
  if (library == nullptr) library = library_around(within_libmpi())->l_name;
  void* libmpi = ::dlopen(library, RTLD_LAZY | RTLD_NOLOAD);
  if (libmpi == nullptr) return false;
  Rewriting rewriting;
  for (const Export& item : exports) rewriting.add(item, libmpi);
  ::dlclose(libmpi);
  return rewriting.run();
}

}  // namespace orrery::mpi
