// Stores into another rank's memory that the other rank can put an end to.
//
// A look at a flag before a plain store is not enough, since a thread may be stopped between the
// two, and make its store long after it has been lost. So the look and the store form one of
// Linux's restartable sequences. A thread that has lost its core or taken a signal begins again
// with the look. If that keeps happening it is barred, as by a shut gate.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

namespace orrery::mpi::osc {

/// What one instruction can compare and swap.
struct alignas(16) Cell : std::array<std::uint64_t, 2> {};

/// It lies in shared memory, where it begins shut.
class Gate {
 public:
  enum class Swap : std::uint8_t { done, differed, barred };
  /// It names a thread that is within an access, or is 0.
  using Lane = std::atomic<pid_t>;

  /// Whether this processor, kernel and C library have the means. If not, no gate may be opened.
  static bool is_possible();

  static pid_t own_thread();
  /// Returns once that thread has been off its core, and so is in no sequence that it began before
  /// this call, or once it `has_left` by itself.
  static void outlast(pid_t process, pid_t thread, absl::FunctionRef<bool()> has_left);

  void open() { is_open_ = true; }
  /// Returns once no thread of the gate's user, which is that process, can store through it.
  void shut(pid_t process);
  [[nodiscard]] bool is_open() const { return is_open_; }

  /// These enclose each access of another process, and are full fences. Null if all lanes are
  /// taken.
  [[nodiscard]] Lane* enter();
  static void leave(Lane& lane) { lane = 0; }

  /// Returns false if it was barred before the end. One aligned word is one store.
  [[nodiscard]] bool copy(char* to, const char* from, std::size_t length) const;
  /// Each store also needs the word to have that value. Returns exactly how many it has made.
  [[nodiscard]] std::size_t store_while(const std::atomic<std::uint64_t>& word, std::uint64_t value,
                                        Cell* to, std::span<const Cell> cells) const;
  /// Sets `expected` to what it has found.
  Swap swap(Cell* cell, Cell& expected, Cell wanted) const;
  /// The same for the owner of the memory, which passes no gate.
  static Swap swap_own(Cell* cell, Cell& expected, Cell wanted);

 private:
  /// A thread that keeps its core looks again after so many bytes.
  static constexpr std::size_t longest_stretch = 32 << 10;

  std::atomic<bool> is_open_;
  std::array<Lane, 14> lanes_;
};

}  // namespace orrery::mpi::osc
