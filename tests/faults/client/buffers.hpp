#pragma once

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "faults/record.hpp"
#include "orrery/orrery.hpp"

namespace orrery::faults {

struct Buffer {
  std::span<std::byte> bytes;
};

/// Buffers that show whether anything touches them when it shouldn't.
///
/// A buffer that is not lent out is all canary. So a late read of it gives some receiver wrong
/// bytes, and a late write is found when the buffer is inspected before its next use.
class Buffers {
 public:
  static constexpr int canary = 0xc5;
  static constexpr std::size_t small_bytes = 16 << 10;
  /// Longer than any pause, so that a paused agent wakes up while the canary is still there.
  static constexpr Time quarantine = 12 * second;

  explicit Buffers(std::size_t large_bytes, bool heap_only = false)
      : large_bytes_(large_bytes), heap_only_(heap_only) {}

  /// Unless `heap_only`, every other one is an `Allocation`, and the rest are from the heap.
  Buffer take(std::size_t length);
  /// Takes back a buffer of which `user` may have changed the first `used` bytes. Findings about
  /// it go into `user`, now or later.
  void give_back(Buffer buffer, std::size_t used, Entry& user);
  /// The same, but keeps the buffer out of use until `quarantine` has passed.
  void give_back_suspect(Buffer buffer, Time now, Entry& user);
  void end_quarantines(Time now);
  void inspect_all();

 private:
  struct Resting {
    Buffer buffer;
    Entry* last_user;
    Time since = 0;
  };

  std::deque<Resting>& shelf_for(std::size_t length) { return shelves_[length > small_bytes]; }
  std::byte* allocate(std::size_t length);
  static void restore(Buffer buffer, std::size_t used, Entry& user);
  static void inspect(const Resting& resting);

  std::size_t large_bytes_;
  bool heap_only_;
  std::array<std::deque<Resting>, 2> shelves_;
  std::deque<Resting> quarantined_;
  std::vector<Allocation> allocations_;
  std::vector<std::vector<std::byte>> heap_;
};

}  // namespace orrery::faults
