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
  static constexpr std::size_t medium_bytes = 96 << 10;
  /// Longer than any pause, so that a paused agent wakes up while the canary is still there.
  static constexpr Time quarantine = 12 * second;

  /// Buffers are allocated in three sizes: small, `middle_bytes` and `large_bytes`.
  explicit Buffers(std::size_t large_bytes, bool heap_only = false,
                   std::size_t middle_bytes = small_bytes)
      : sizes_{small_bytes, middle_bytes, large_bytes}, heap_only_(heap_only) {}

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

  [[nodiscard]] std::size_t size_class(std::size_t length) const {
    return length <= sizes_[0] ? 0 : length <= sizes_[1] ? 1 : 2;
  }
  std::deque<Resting>& shelf_for(std::size_t length) { return shelves_[size_class(length)]; }
  std::byte* allocate(std::size_t length);
  static void restore(Buffer buffer, std::size_t used, Entry& user);
  static void inspect(const Resting& resting);

  std::array<std::size_t, 3> sizes_;
  bool heap_only_;
  std::array<std::deque<Resting>, 3> shelves_;
  std::deque<Resting> quarantined_;
  std::vector<Allocation> allocations_;
  std::vector<std::vector<std::byte>> heap_;
};

}  // namespace orrery::faults
