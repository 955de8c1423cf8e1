// Which allocations the agent may still touch, so that handles can be destroyed in any order.
//
//   handed out --freed--> held back --its last user ends--> unused --> taken, to be cleared
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "base/bytes.hpp"
#include "base/spin_lock.hpp"

namespace orrery::rank {

inline std::uintptr_t start_of(ByteView bytes) {
  return reinterpret_cast<std::uintptr_t>(bytes.data());
}
inline std::uintptr_t end_of(ByteView bytes) {
  return start_of(bytes) + bytes.size();
}
inline bool overlap(ByteView one, ByteView other) {
  return !one.empty() && !other.empty() &&
         (start_of(one) - start_of(other) < other.size() ||
          start_of(other) - start_of(one) < one.size());
}

/// Any thread may call, also under a session's lock: nothing here takes long.
class AllocationsInUse {
 public:
  enum class User : std::uint8_t { request, region };

  struct Entry {
    ByteSpan memory;
    std::uint32_t requests = 0;
    std::uint32_t regions = 0;
    bool freed = false;
  };

  void add(ByteSpan memory);
  /// The lowest allocation that overlaps that memory, or null. Else `let_go` must follow.
  Entry* hold(ByteView memory, User user);
  void let_go(Entry& entry, User user);
  /// Its owner has let go. If only regions use it, returns it held as if by a request.
  Entry* free(ByteSpan memory);
  /// One that is freed and has no user, which is then forgotten. Empty if there is none.
  ByteSpan take_unused();

 private:
  void review(const Entry& entry);

  SpinLock lock_;
  std::map<std::uintptr_t, Entry> by_end_;
  std::vector<ByteSpan> unused_;
  std::atomic<bool> has_unused_ = false;
};

}  // namespace orrery::rank
