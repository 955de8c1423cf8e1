#include "mpi/interposition.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>
#include <vector>

#include "base/lasting.hpp"
#include "base/linkage.hpp"
#include "mpi/machine_code.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi {
namespace {

struct Rewrite {
  void* library;  ///< A handle, which keeps the table mapped.
  void** entry;   ///< Null if the calls themselves were changed.
  void* original;
};

Lasting<std::vector<Rewrite>> rewrites;
Lasting<std::vector<CodeChange>> diverted_calls;

void** find_entry(const link_map& library, std::string_view name) {
  const Linkage linkage(library.l_addr, library.l_ld);
  for (const Linkage::Relocation& call : linkage.calls()) {
    if (linkage.name_of(call) == name) return linkage.place_of(call);
  }
  return nullptr;
}

/// The table is read-only in a library that was linked with `-z now`.
bool make_writable(void** entry) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  const auto start = reinterpret_cast<std::uintptr_t>(entry) / page * page;
  return ::mprotect(reinterpret_cast<void*>(start), page, PROT_READ | PROT_WRITE) == 0;
}

/// In a library that was linked with `-Bsymbolic`, a call of its own function uses no table. It is
/// one byte for `call` or `jmp`, and the distance from the instruction's end.
bool divert_direct_calls(const link_map& library, const void* function, const void* wrapper) {
  constexpr std::size_t length = 1 + sizeof(std::int32_t);
  const CodeSegment segment = CodeSegment::around(function);
  if (!is_x86_64 || std::string_view(segment.file) != library.l_name) return false;
  bool any = false;
  for (std::size_t at = 0; at + length <= segment.bytes.size(); ++at) {
    std::uint8_t* instruction = &segment.bytes[at];
    if (*instruction != 0xe8 && *instruction != 0xe9) continue;
    const auto end = reinterpret_cast<std::intptr_t>(instruction + length);
    std::int32_t distance = 0;
    std::memcpy(&distance, instruction + 1, sizeof(distance));
    if (end + distance != reinterpret_cast<std::intptr_t>(function)) continue;

    const std::intptr_t to_wrapper = reinterpret_cast<std::intptr_t>(wrapper) - end;
    if (!std::in_range<std::int32_t>(to_wrapper)) return false;
    Code operand(sizeof(distance));
    std::memcpy(operand.data(), &to_wrapper, operand.size());
    const auto change = CodeChange::make(instruction + 1, operand);
    if (!change) return false;
    diverted_calls->push_back(*change);
    any = true;
  }
  return any;
}

}  // namespace

void* interpose(const void* caller, const char* name, void* wrapper) {
  const link_map* library = library_around(caller);
  if (library == nullptr) return nullptr;
  void* handle = ::dlopen(library->l_name, RTLD_LAZY | RTLD_NOLOAD);
  if (handle == nullptr) return nullptr;
  // The entry may still lead to the lazy binder, which would overwrite the wrapper if it ran.
  void* original = ::dlsym(handle, name);
  void** entry = find_entry(*library, name);
  if (entry == nullptr ? !divert_direct_calls(*library, original, wrapper) : !make_writable(entry))
    return nullptr;
  rewrites->push_back({handle, entry, original});
  if (entry != nullptr) *entry = wrapper;
  return original;
}

const void* within_libmpi() {
  return OBJ_CLASS(ompi_communicator_t)->cls_name;
}

void end_interpositions() {
  for (const CodeChange& change : std::exchange(*diverted_calls, {})) change.undo();
  for (const Rewrite& rewrite : std::exchange(*rewrites, {})) {
    if (rewrite.entry != nullptr && make_writable(rewrite.entry)) *rewrite.entry = rewrite.original;
    ::dlclose(rewrite.library);
  }
}

}  // namespace orrery::mpi
