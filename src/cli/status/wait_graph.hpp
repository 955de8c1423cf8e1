// Who waits for whom. Every question takes time in proportion to the waits, and no recursion.
#pragma once

#include "cli/status/job_snapshot.hpp"

namespace orrery::cli {

class WaitGraph {
 public:
  explicit WaitGraph(std::size_t parties) : waits_of_(parties), waiters_for_(parties) {}

  /// The operation names its peer, and outlives the graph.
  void add(const Entry& operation);

  /// Cycles that share no party, each as its operations in order. There is one if any exists.
  [[nodiscard]] std::vector<std::vector<const Entry*>> cycles() const;

  [[nodiscard]] bool is_awaited(PartyIndex party) const { return !waiters_for_[party].empty(); }
  /// Those who wait for the party, directly or through others, and are not `taken` yet.
  std::vector<PartyIndex> take_waiting_for(PartyIndex party, std::vector<bool>& taken) const;

 private:
  [[nodiscard]] std::vector<bool> leading_to_cycles() const;

  std::vector<std::vector<const Entry*>> waits_of_;
  std::vector<std::vector<PartyIndex>> waiters_for_;
};

}  // namespace orrery::cli
