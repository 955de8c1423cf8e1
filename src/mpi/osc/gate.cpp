#include "mpi/osc/gate.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#if defined(__x86_64__) && __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#include <xmmintrin.h>

// The frame of a sequence. It runs from label 1 to label 2, and the kernel sends a thread that it
// has interrupted there to label 4. The stores are skipped unless `passed` is set. It stays clear
// once the `tries` are used up.
#define ORRERY_THROUGH_GATE(stores)     \
  ".pushsection .data.rel.ro, \"aw\"\n" \
  ".balign 32\n"                        \
  "3: .long 0, 0\n"                     \
  ".quad 1f, 2f - 1f, 4f\n"             \
  ".popsection\n"                       \
  "jmp 4f\n"                            \
  ".long %c[signature]\n"               \
  "4: xor %[passed], %[passed]\n"       \
  "dec %[tries]\n"                      \
  "jz 2f\n"                             \
  "lea 3b(%%rip), %[passed]\n"          \
  "mov %[passed], %[sequence]\n"        \
  "1: movzbq %[gate], %[passed]\n"      \
  "test %[passed], %[passed]\n"         \
  "jz 2f\n" stores                      \
  "\n"                                  \
  "2: movq $0, %[sequence]\n"
#define ORRERY_GATE_OUTPUTS \
  [passed] "=&r"(passed), [tries] "+&r"(tries), [sequence] "=m"(own_area().rseq_cs)
#define ORRERY_GATE_INPUTS(gate_flag) [gate] "m"(gate_flag), [signature] "i"(RSEQ_SIG)

namespace orrery::mpi::osc {
namespace {

using Flag = std::atomic<bool>;

/// The string instruction is slow to start.
constexpr std::size_t shortest_string = 64;
/// A thread that a debugger runs step by step is interrupted in every try.
constexpr unsigned most_tries = 16;

rseq& own_area() {
  return *reinterpret_cast<rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
}

// NOLINTBEGIN(readability-non-const-parameter): the instructions store through `to`.
template <typename Word>
bool copy_words(const Flag& gate, char* to, const char* from, std::size_t length) {
  std::uintptr_t passed = 1;
  for (std::size_t at = 0; at < length && passed != 0; at += sizeof(Word)) {
    unsigned tries = most_tries;
    Word word = 0;
    std::memcpy(&word, from + at, sizeof(word));
    asm volatile(ORRERY_THROUGH_GATE("mov %[word], (%[to])")
                 : ORRERY_GATE_OUTPUTS
                 : [word] "r"(word), [to] "r"(to + at), ORRERY_GATE_INPUTS(gate)
                 : "cc", "memory");
  }
  return passed != 0;
}

/// The registers say how far an interrupted instruction has come.
bool copy_string(const Flag& gate, char* to, const char* from, std::size_t length) {
  std::uintptr_t passed = 0;
  unsigned tries = most_tries;
  asm volatile(ORRERY_THROUGH_GATE("rep movsb")
               : "+&D"(to), "+&S"(from), "+&c"(length), ORRERY_GATE_OUTPUTS
               : ORRERY_GATE_INPUTS(gate)
               : "cc", "memory");
  return passed != 0;
}
// NOLINTEND(readability-non-const-parameter)

}  // namespace

bool Gate::is_possible() {
  return __rseq_size > 0;
}

bool Gate::copy(char* to, const char* from, std::size_t length) const {
  if (length <= shortest_string && length % sizeof(std::uint64_t) == 0)
    return copy_words<std::uint64_t>(is_open_, to, from, length);
  if (length <= shortest_string && length % sizeof(std::uint32_t) == 0)
    return copy_words<std::uint32_t>(is_open_, to, from, length);
  for (std::size_t at = 0; at < length; at += longest_stretch) {
    if (!copy_string(is_open_, to + at, from + at, std::min(longest_stretch, length - at)))
      return false;
  }
  return true;
}

/// Each store ends its sequence, so one that is interrupted has not been made.
std::size_t Gate::store_while(const std::atomic<std::uint64_t>& word, std::uint64_t value, Cell* to,
                              std::span<const Cell> cells) const {
  for (const Cell& cell : cells) {
    std::uintptr_t passed = 0;
    unsigned tries = most_tries;
    asm volatile(ORRERY_THROUGH_GATE("cmp %[value], %[word]\n"
                                     "sete %b[passed]\n"
                                     "jne 2f\n"
                                     "movaps %[cell], %[to]")
                 : [to] "=m"(*to++), ORRERY_GATE_OUTPUTS
                 : [cell] "x"(std::bit_cast<__m128>(cell)), [word] "m"(word), [value] "r"(value),
                   ORRERY_GATE_INPUTS(is_open_)
                 : "cc");
    if (passed == 0) return &cell - cells.data();
  }
  return cells.size();
}

Gate::Swap Gate::swap(Cell* cell, Cell& expected, Cell wanted) const {
  std::uintptr_t passed = 0;
  unsigned tries = most_tries;
  bool was_equal = false;
  asm volatile(ORRERY_THROUGH_GATE("lock cmpxchg16b (%[cell])")
               : "+&a"(expected[0]), "+&d"(expected[1]), "=@ccz"(was_equal), ORRERY_GATE_OUTPUTS
               : "b"(wanted[0]), "c"(wanted[1]), [cell] "r"(cell), ORRERY_GATE_INPUTS(is_open_)
               : "memory");
  if (passed == 0) return Swap::barred;
  return was_equal ? Swap::done : Swap::differed;
}

Gate::Swap Gate::swap_own(Cell* cell, Cell& expected, Cell wanted) {
  bool was_equal = false;
  asm volatile("lock cmpxchg16b (%[cell])"
               : "+&a"(expected[0]), "+&d"(expected[1]), "=@ccz"(was_equal)
               : "b"(wanted[0]), "c"(wanted[1]), [cell] "r"(cell)
               : "memory");
  return was_equal ? Swap::done : Swap::differed;
}

}  // namespace orrery::mpi::osc

#else

// Elsewhere every gate stays shut, and all accesses are records.
namespace orrery::mpi::osc {

bool Gate::is_possible() {
  return false;
}

bool Gate::copy(char*, const char*, std::size_t) const {
  return false;
}

std::size_t Gate::store_while(const std::atomic<std::uint64_t>&, std::uint64_t, Cell*,
                              std::span<const Cell>) const {
  return 0;
}

Gate::Swap Gate::swap(Cell*, Cell&, Cell) const {
  return Swap::barred;
}

Gate::Swap Gate::swap_own(Cell*, Cell&, Cell) {
  return Swap::barred;
}

}  // namespace orrery::mpi::osc

#endif
