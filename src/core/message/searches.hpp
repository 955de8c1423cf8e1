// How far each machine with a held line for an endpoint has been told of its receives.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/index_lists.hpp"
#include "wire/frames.hpp"

namespace orrery::core {

/// The receiver's side of a HeldLine.
struct Search {
  PoolIndex next_request = no_index;  ///< In the order of posting. None if all have been told.
  std::uint64_t series = 0;
  std::uint64_t first_trusted_series = 0;
  std::uint64_t covers = 0;    ///< The receives with lower serials may take a pick.
  std::uint64_t answered = 0;  ///< The picks for those with lower serials have all come.
  std::uint64_t told_in_series = 0;
  std::uint64_t told_in_burst = 0;
  std::uint64_t burst_end = 0;  ///< In the stream.
  std::set<wire::Slot> shunned;
  bool is_overdue = false;  ///< A cancel has waited for it in vain, and no pass has come since.

  /// No pick counts until the next series.
  void distrust() {
    covers = 0;
    first_trusted_series = series + 1;
  }
};

/// The cancel of a receive that some machine has yet to look for.
struct PendingCancel {
  wire::RequestId request;
  std::uint32_t ticks = 0;
  std::uint64_t serial = 0;
};

class Searches {
 public:
  /// For each receive that begins to wait. It stays in the order until its request is noted again.
  void note_posted(wire::RequestId request) {
    serials_.grow_to(request.value + 1);
    if (std::exchange(serials_[request.value], next_serial_++) != 0) forget(request.value);
    order_.append(request.value);
  }
  [[nodiscard]] std::uint64_t serial_of(wire::RequestId request) const {
    return serials_[request.value];
  }
  [[nodiscard]] std::uint64_t next_serial() const { return next_serial_; }
  [[nodiscard]] PoolIndex oldest_request() const { return order_.oldest(); }
  [[nodiscard]] PoolIndex request_after(PoolIndex request) const { return order_.after(request); }

  Search* find(wire::MachineId machine) {
    const auto found = by_machine.find(machine);
    return found != by_machine.end() ? &found->second : nullptr;
  }
  void end(wire::MachineId machine) {
    by_machine.erase(machine);
    behind.erase(machine);
  }
  void end_all() {
    by_machine.clear();
    behind.clear();
  }

  std::map<wire::MachineId, Search> by_machine;
  std::set<wire::MachineId> behind;    ///< Those that the Searcher has listed. No other has a next.
  std::vector<PendingCancel> cancels;  ///< Their receives may have ended otherwise.

 private:
  void forget(PoolIndex request) {
    for (const wire::MachineId machine : behind) {
      PoolIndex& next = by_machine.at(machine).next_request;
      if (next == request) next = order_.after(request);
    }
    order_.remove(request);
  }

  IndexList order_;                      ///< Of requests.
  ChunkedArray<std::uint64_t> serials_;  ///< By request. 0 for one that is not in the order.
  std::uint64_t next_serial_ = 1;
};

}  // namespace orrery::core
