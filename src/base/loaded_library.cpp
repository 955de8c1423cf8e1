#include "base/loaded_library.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

namespace orrery {
namespace {

using Address = ElfW(Addr);

Address page_of(Address address) {
  return address - address % ::getpagesize();
}

}  // namespace

void LoadedLibrary::for_each(std::function<void(const LoadedLibrary&)> visit) {
  const auto call = [](dl_phdr_info* library, std::size_t, void* function) {
    (*static_cast<decltype(visit)*>(function))(LoadedLibrary(*library));
    return 0;
  };
  ::dl_iterate_phdr(call, &visit);
}

std::optional<Linkage> LoadedLibrary::linkage() const {
  for (const auto& segment : segments()) {
    if (segment.p_type == PT_DYNAMIC)
      return Linkage(base(), reinterpret_cast<ElfW(Dyn)*>(base() + segment.p_vaddr));
  }
  return std::nullopt;
}

bool LoadedLibrary::store(Address value, void* place) const {
  const auto at = reinterpret_cast<Address>(place);
  const int usual = protection_at(place);
  const auto protect = [&](int protection) {
    return (usual & PROT_WRITE) != 0 ||
           ::mprotect(reinterpret_cast<void*>(page_of(at)), at + sizeof(value) - page_of(at),
                      protection) == 0;
  };
  if (!protect(usual | PROT_WRITE)) return false;
  std::memcpy(place, &value, sizeof(value));
  return protect(usual);
}

int LoadedLibrary::protection_at(const void* place) const {
  const auto at = reinterpret_cast<Address>(place);
  int protection = 0;
  bool is_sealed = false;
  for (const auto& segment : segments()) {
    const Address start = base() + segment.p_vaddr;
    const Address end = start + segment.p_memsz;
    if (segment.p_type == PT_GNU_RELRO) is_sealed = at >= page_of(start) && at < page_of(end);
    if (segment.p_type != PT_LOAD || at < start || at >= end) continue;
    protection = PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                 ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  }
  return is_sealed ? PROT_READ : protection;
}

}  // namespace orrery
