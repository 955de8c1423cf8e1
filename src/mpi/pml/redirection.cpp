// Replaces functions of Open MPI's that no component can, by the means with which Open MPI itself
// redirects functions of the C library.
#include "mpi/pml/component.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <utility>

#include "base/lasting.hpp"
#include "mpi/interposition.hpp"
#include "mpi/machine_code.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {
namespace {

constexpr std::uint8_t nop = 0x90;
constexpr std::size_t jump_length = 13;  ///< Of what Open MPI's patcher writes.

bool has_patcher = false;
Lasting<std::vector<CodeChange>> preambles;

bool open_patcher() {
  if (has_patcher) return true;
  has_patcher =
      mca_base_framework_open(&opal_patcher_base_framework, MCA_BASE_OPEN_DEFAULT) == OPAL_SUCCESS;
  if (has_patcher && opal_patcher->patch_address == nullptr) opal_patcher_base_select();
  return has_patcher;
}

/// Instructions that begin with this byte, and do no harm at a function's entry. Empty if none are
/// known.
Code harmless_code_from(std::uint8_t first) {
  if (first >= 0x40 && first <= 0x4f) return {first, 0x0f, 0x1f, 0xc0};  // A prefix, and a `nop`.
  if (first >= 0x50 && first <= 0x57)
    return {first, static_cast<std::uint8_t>(first + 8)};  // `push`, `pop`
  switch (first) {
    case 0xf3: return {first, 0x0f, 0x1e, 0xfa};  // `endbr64`
    case 0x0f: return {first, 0x1f, 0xc0};        // `nop`
    case 0x64:
    case 0x66: return {first, nop};
    case 0x80:
    case 0x83:
      return {first, 0xf8, 0};  // `cmp`
    // These touch only eax, which holds no argument.
    case 0x31:
    case 0x85:
    case 0x89:
    case 0x8b: return {first, 0xc0};
    default: return {};
  }
}

/// A debugger puts back the byte that it has replaced by a breakpoint, which would break a jump. So
/// the jump goes behind a preamble that is right with either byte, and in which the breakpoints
/// still stop the program. It begins with the function's opening.
std::optional<Code> preamble_for(const std::uint8_t* function) {
  const Opening opening = Opening::of(function);
  Code preamble(function, function + opening.instruction.size());
  const auto end = [&] { return preamble.size() + opening.undoing.size() + jump_length; };
  const bool has_breakpoints = is_x86_64 && std::count(function, function + end(), breakpoint) != 0;
  const Code original =
      has_breakpoints ? CodeSegment::around(function).in_file(function, 8 * jump_length) : Code();
  for (std::size_t at = preamble.size(); at < std::min(original.size(), end()); ++at) {
    if (function[at] != breakpoint || original[at] == breakpoint) continue;
    const Code harmless = harmless_code_from(original[at]);
    if (harmless.empty() || at < preamble.size()) return std::nullopt;
    preamble.resize(at, nop);
    preamble.insert(preamble.end(), harmless.begin(), harmless.end());
    preamble[at] = breakpoint;
  }
  preamble.insert(preamble.end(), opening.undoing.begin(), opening.undoing.end());
  return preamble;
}

}  // namespace

bool redirect(const char* name, const void* replacement) {
  if (!open_patcher()) return false;
  Dl_info open_mpi{};
  if (::dladdr(within_libmpi(), &open_mpi) == 0) return false;
  void* library = ::dlopen(open_mpi.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return false;
  auto* function = static_cast<std::uint8_t*>(::dlsym(library, name));
  ::dlclose(library);
  if (function == nullptr || opal_patcher->patch_address == nullptr) return false;
  // Open MPI would crash where the system forbids any change.
  if (!CodeChange::make(function, {*function})) return false;
  const auto preamble = preamble_for(function);
  if (!preamble) {
    std::fprintf(stderr, "orrery: set the breakpoint in %s only after MPI_Init\n", name);
    return false;
  }
  for (const std::uint8_t byte : *preamble) {
    if (byte != *function) preambles->push_back(CodeChange::make(function, {byte}).value());
    ++function;
  }
  return opal_patcher->patch_address(reinterpret_cast<std::uintptr_t>(function),
                                     reinterpret_cast<std::uintptr_t>(replacement)) == OPAL_SUCCESS;
}

/// Open MPI undoes all redirections once their last user has finished.
void end_redirections() {
  if (std::exchange(has_patcher, false)) mca_base_framework_close(&opal_patcher_base_framework);
  for (const CodeChange& change : std::exchange(*preambles, {})) change.undo();
}

}  // namespace orrery::mpi::pml
