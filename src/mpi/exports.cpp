#include "mpi/exports.hpp"

#include <algorithm>
#include <vector>

#include "base/loaded_library.hpp"
#include "mpi/detour.hpp"
#include "mpi/interposition.hpp"

namespace orrery::mpi {
namespace {

using Address = ElfW(Addr);

/// Whether it has a function of its own in front of one of these. To ask the dynamic linker, the
/// library would have to be opened, which runs its constructors if they are still to come.
bool is_profiler(const LoadedLibrary& library, std::span<const Export> exports) {
  if (library.contains(within_libmpi())) return false;
  const auto linkage = library.linkage();
  return linkage && std::ranges::any_of(exports, [&](const Export& item) {
           return item.name[0] == 'P' && linkage->defines(item.name + 1);
         });
}

/// A profiler may have looked up the next layer when it was loaded. This reads the gaps between
/// its variables too.
__attribute__((no_sanitize("address", "thread"))) bool change_copies(
    const LoadedLibrary& library, std::span<const Export> exports) {
  bool are_changed = true;
  for (const auto& segment : library.segments()) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    const Address start = library.base() + segment.p_vaddr;
    for (Address at = start & -sizeof(Address); at < start + segment.p_memsz;
         at += sizeof(Address)) {
      auto* place = reinterpret_cast<void**>(at);
      for (const Export& item : exports) {
        if (*place == *item.original)
          are_changed &= library.store(reinterpret_cast<Address>(item.wrapper), place);
      }
    }
  }
  return are_changed;
}

}  // namespace

bool wrap_exports(std::initializer_list<Export> exports, const char* library) {
  if (library == nullptr) library = library_around(within_libmpi())->l_name;
  void* libmpi = ::dlopen(library, RTLD_LAZY | RTLD_NOLOAD);
  if (libmpi == nullptr) return false;
  bool has_worked = true;
  std::vector<Export> unchanged;
  for (const Export& item : exports) {
    void* original = *item.original = ::dlsym(libmpi, item.name);
    if (original == nullptr) {
      has_worked = false;
    } else if (void* moved = detour(original, item.wrapper)) {
      *item.original = moved;
    } else {
      unchanged.push_back(item);
    }
  }
  ::dlclose(libmpi);
  if (unchanged.empty()) return has_worked;
  has_worked &= rebind(unchanged);
  LoadedLibrary::for_each([&](const LoadedLibrary& each) {
    if (is_profiler(each, unchanged)) has_worked &= change_copies(each, unchanged);
  });
  return has_worked;
}

}  // namespace orrery::mpi
