#include "mpi/exports.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "base/loaded_library.hpp"
#include "mpi/interposition.hpp"
#include "mpi/machine_code.hpp"

namespace orrery::mpi {
namespace {

// Puts a jump behind a function's first instruction, and moves the instructions that were there.

constexpr std::size_t page = 4096;
constexpr std::ptrdiff_t jump_length = 5;

/// It has its pages to itself, since those become code.
alignas(page) std::array<std::uint8_t, 8 * page> moved_code;
std::size_t moved_bytes = 0;

void append(Code& code, std::initializer_list<std::uint8_t> operation, auto operand) {
  for (const std::uint8_t byte : operation) code.push_back(byte);
  for (const std::uint8_t byte : std::bit_cast<std::array<std::uint8_t, sizeof(operand)>>(operand))
    code.push_back(byte);
}

void append_jump(Code& code, const void* goal) {
  append(code, {0xff, 0x25, 0, 0, 0, 0}, reinterpret_cast<std::intptr_t>(goal));
}

/// For the usual instructions of a prologue, which work at any address. It is 0 for all others, and
/// so for a debugger's breakpoint.
std::size_t movable_length(const std::uint8_t* instruction) {
  const std::size_t prefix = (*instruction & 0xf0) == 0x40 ? 1 : 0;
  const std::uint8_t operation = instruction[prefix];
  if (operation >= 0x50 && operation <= 0x57) return prefix + 1;  // `push`
  const bool uses_memory = instruction[prefix + 1] < 0xc0;
  if (uses_memory) return 0;
  switch (operation) {
    case 0x31:
    case 0x63:
    case 0x89: return prefix + 2;  // `xor`, `movslq`, `mov`
    case 0x83: return prefix + 3;  // `sub` and its like
    case 0x81: return prefix + 6;
    default: return 0;
  }
}

/// Appends code that does what `instruction` does at `place`. Returns the instruction's length, or
/// 0 if none is known.
std::size_t move_instruction(const std::uint8_t* instruction, const std::uint8_t* place,
                             Code& code) {
  if (std::memcmp(instruction, "\xf3\x0f\x1e\xfa", 4) == 0) return 4;  // `endbr64`
  const bool is_relative_load_of_rax = std::memcmp(instruction, "\x48\x8b\x05", 3) == 0;
  if (is_relative_load_of_rax) {
    std::int32_t distance = 0;
    std::memcpy(&distance, instruction + 3, sizeof(distance));
    append(code, {0x48, 0xa1}, reinterpret_cast<std::intptr_t>(place + 7) + distance);
    return 7;
  }
  const std::size_t length = movable_length(instruction);
  code.insert(code.end(), instruction, instruction + length);
  return length;
}

/// Sends every call of `function` to `wrapper` for good, and returns an address by which the
/// original can still be called. Where that can't be done, it changes nothing and returns null.
void* detour(void* function, const void* wrapper) {
  if (!is_x86_64) return nullptr;
  const Opening opening = Opening::of(static_cast<std::uint8_t*>(function));
  auto* entry = static_cast<std::uint8_t*>(function) + opening.instruction.size();
  Code moved = opening.undoing;
  append_jump(moved, wrapper);
  const std::size_t start_of_original = moved.size();
  if (!opening.instruction.empty()) {
    Code padded = opening.instruction;
    padded.resize(sizeof(std::uint64_t));
    move_instruction(padded.data(), static_cast<std::uint8_t*>(function), moved);
  }
  const std::uint8_t* rest = entry;
  while (rest < entry + jump_length) {
    const std::size_t length = move_instruction(rest, rest, moved);
    if (length == 0) return nullptr;
    rest += length;
  }
  append_jump(moved, rest);

  std::uint8_t* stub = moved_code.data() + moved_bytes;
  const std::intptr_t distance =
      reinterpret_cast<std::intptr_t>(stub) - reinterpret_cast<std::intptr_t>(entry + jump_length);
  if (!std::in_range<std::int32_t>(distance) || moved_bytes + moved.size() > moved_code.size())
    return nullptr;
  Code jump;
  append(jump, {0xe9}, static_cast<std::int32_t>(distance));
  if (!CodeChange::make(stub, moved) || !CodeChange::make(entry, jump)) return nullptr;
  moved_bytes += moved.size();
  return stub + start_of_original;
}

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
