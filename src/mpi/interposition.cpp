#include "mpi/interposition.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/lasting.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi {
namespace {

struct Rewrite {
  void* library;  ///< A handle, which keeps the table mapped.
  void** entry;
  void* original;
};

Lasting<std::vector<Rewrite>> rewrites;

/// The dynamic linker has already relocated the values that are addresses.
ElfW(Addr) dynamic_value(const link_map& library, ElfW(Sxword) tag) {
  const ElfW(Dyn)* item = library.l_ld;
  while (item->d_tag != DT_NULL && item->d_tag != tag) ++item;
  return item->d_tag == tag ? item->d_un.d_ptr : 0;
}

void** find_entry(const link_map& library, std::string_view name) {
  const auto* symbols = reinterpret_cast<const ElfW(Sym)*>(dynamic_value(library, DT_SYMTAB));
  const auto* names = reinterpret_cast<const char*>(dynamic_value(library, DT_STRTAB));
  const std::span calls(reinterpret_cast<const ElfW(Rela)*>(dynamic_value(library, DT_JMPREL)),
                        dynamic_value(library, DT_PLTRELSZ) / sizeof(ElfW(Rela)));
  for (const ElfW(Rela) & call : calls) {
    if (name == names + symbols[ELF64_R_SYM(call.r_info)].st_name) {
      return reinterpret_cast<void**>(library.l_addr + call.r_offset);
    }
  }
  return nullptr;
}

/// The table is read-only in a library that was linked with `-z now`.
bool make_writable(void** entry) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  const auto start = reinterpret_cast<std::uintptr_t>(entry) / page * page;
  return ::mprotect(reinterpret_cast<void*>(start), page, PROT_READ | PROT_WRITE) == 0;
}

}  // namespace

void* interpose(const void* caller, const char* name, void* wrapper) {
  Dl_info unused{};
  link_map* library = nullptr;
  if (::dladdr1(caller, &unused, reinterpret_cast<void**>(&library), RTLD_DL_LINKMAP) == 0) {
    return nullptr;
  }
  void** entry = find_entry(*library, name);
  if (entry == nullptr || !make_writable(entry)) return nullptr;
  void* handle = ::dlopen(library->l_name, RTLD_LAZY | RTLD_NOLOAD);
  if (handle == nullptr) return nullptr;
  // The entry may still lead to the lazy binder, which would overwrite the wrapper if it ran.
  void* original = ::dlsym(handle, name);
  rewrites->push_back({handle, entry, original});
  *entry = wrapper;
  return original;
}

const void* within_libmpi() {
  return OBJ_CLASS(ompi_communicator_t)->cls_name;
}

void end_interpositions() {
  for (const Rewrite& rewrite : std::exchange(*rewrites, {})) {
    *rewrite.entry = rewrite.original;
    ::dlclose(rewrite.library);
  }
}

}  // namespace orrery::mpi
