// Promise 4: every error comes in time, and none comes without a reason.
//
// The 5 s run from when a machine went out of reach, or a rank failed, whatever else fails after
// that. But a rank's failure is news that its machine has to bring, so an outage between the two
// that ends has been ridden out, and starts that clock again. An agent's own pauses are left out,
// and after one that is not harmless it has the whole time again to hear of a loss.
#pragma once

#include "sim/world/world.hpp"

namespace orrery::sim {

class FailureCheck final : public Observer {
 public:
  static constexpr Duration deadline = 5s;

  explicit FailureCheck(World& world);

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  void announced(Process& process, const wire::PeerReport& report) override;
  /// Every peer that is there must have been reported back by now.
  void check_reunited();

  [[nodiscard]] Duration slowest_error() const { return slowest_error_; }

 private:
  /// Since when something has kept an operation from succeeding, without a break.
  struct Wait {
    std::optional<Instant> for_machine;
    std::optional<Instant> for_rank;
  };

  /// Null if this agent's errors are not held to the deadline for that peer.
  Agent* agent_awaited(Agent& here, wire::PeerId peer);
  void time_operation(const Operation& operation);
  Instant last_waking(Agent& here, Agent& there, wire::MachineId machine);
  void time_pending();
  void sweep();
  void check_everybody_told_at(Instant when);
  void check_everybody_told();
  void check_told(Agent& listener, Agent& lost, Instant since, std::optional<wire::Slot> only = {});
  void check_pair_told(Agent& one, Agent& other);
  bool hears_zombie(Agent& listener, wire::MachineId machine);
  void check_wildcard(const Operation& receive);
  bool is_explained(const Operation& operation);
  bool met_bad_buffer(const Operation& send);
  bool gave_up_on(const Process& process, const Process& peer, Step since);
  bool is_justified(Process& process, const wire::PeerReport& report);
  template <typename Holds>
  bool any_occupant(Process& process, wire::PeerId peer, Holds holds);

  World& world_;
  std::unordered_map<const Operation*, Wait> waits_;
  Duration slowest_error_{};
  std::map<std::pair<std::size_t, std::size_t>, Instant> first_posts_;  ///< By `pair_of`.
  std::set<Instant> roll_calls_;
  std::vector<std::pair<Agent*, Agent*>> acquainted_;
  std::unordered_map<const Operation*, Moment> doomed_;  ///< Wildcards whose context lost a member.
};

}  // namespace orrery::sim
