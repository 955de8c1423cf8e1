// What a rank's matcher holds, as `orrery status` shows it. The rank keeps this up to date in
// shared memory, so its agent can read it while the rank is stopped.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.hpp"
#include "wire/snapshot.hpp"

namespace orrery::ipc {

/// A list with one writer. Its reader trusts nothing in it.
template <Plain Entry, std::uint32_t limit>
struct SharedList {
  static constexpr std::uint32_t capacity = limit;

  /// Leaves out the entries for which it has no room.
  void write(std::span<const Entry> all) {
    const std::size_t count = std::min<std::size_t>(all.size(), capacity);
    std::ranges::copy(all.first(count), entries.begin());
    size = count;
  }
  /// Leaves out the entries that it sees changing.
  [[nodiscard]] std::vector<Entry> read() const {
    const std::span listed = std::span{entries}.first(std::min(size.load(), capacity));
    const std::vector<Entry> first(listed.begin(), listed.end());
    std::atomic_thread_fence(std::memory_order_acquire);
    std::vector<Entry> steady;
    for (std::size_t index = 0; index < first.size(); ++index) {
      if (std::ranges::equal(bytes_of(first[index]), bytes_of(listed[index])))
        steady.push_back(first[index]);
    }
    return steady;
  }

  std::atomic<std::uint32_t> size;
  std::array<Entry, capacity> entries;
};

struct ListedReceive {
  std::uint16_t is_waiting = 0;  ///< If not, the entry is free.
  wire::ReceiveMode mode{};
  std::uint8_t unused = 0;
  std::uint32_t posted = 0;  ///< In the units of `core::Stamp`, on the host's steady clock.
  wire::PeerId source;
  Context context;
  Tag tag;
  std::uint64_t ignore = 0;
  std::uint64_t length = 0;
};

struct SetAside {
  wire::PeerId peer;
  std::uint32_t messages = 0;
};

struct StatusPage {
  /// These two change with each post and each match.
  std::atomic<std::uint32_t> waiting_receives;
  SharedList<ListedReceive, 4096> receives;

  /// The rank's watchdog writes the rest, at its first heartbeat after a change. The messages' ages
  /// are as of `listed_at`.
  SharedList<wire::Pending, 4096> messages;
  SharedList<SetAside, 1024> set_aside;
  std::atomic<Instant> listed_at;
};

}  // namespace orrery::ipc
