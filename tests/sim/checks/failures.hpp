// Promise 4: every error comes in time, and none comes without a reason.
//
// The 5 s run from when a machine went out of reach, or a rank died or stopped, whatever else fails
// or heals after that. deadline.hpp has the allowance for the reporting machine's own pauses.
#pragma once

#include "sim/checks/deadline.hpp"

#include "base/error_deadline.hpp"

namespace orrery::sim {

class FailureCheck final : public Observer {
 public:
  static constexpr TimeLimit deadline = error_deadline;

  explicit FailureCheck(World& world);

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  void announced(Process& process, const wire::PeerReport& report) override;
  void rejoining(Agent& agent) override;
  void conclude(bool drained) override;
  /// Every peer that is there must have been reported back by now.
  /// A first contact can bring news of an old loss, and the return then takes a connection. If one
  /// may just have been made, this gives the time after which it must be called again, or zero.
  Duration check_reunited(bool after_first_contacts = false);

  /// The deadline, less the least time that any operation's error had to spare.
  [[nodiscard]] Duration slowest_error() const { return slowest_error_; }

 private:
  /// Since when something has kept an operation from succeeding, without a break.
  struct Wait {
    Agent* there = nullptr;  ///< The agent that it was addressed to.
    std::optional<Instant> for_machine;
    std::optional<Instant> for_rank;
    bool rank_died = false;  ///< A successor does not end the wait.
  };

  Agent& addressee(Agent& here, wire::PeerId peer);
  void time_operation(const Operation& operation);
  void update(Wait& wait, const Operation& operation);
  Instant due_for(const Wait& wait, const Operation& operation);
  static const Process* leaver_of(const Wait& wait, const Operation& operation);
  void time_pending();
  void sweep();
  void check_everybody_told_at(Instant when);
  void check_everybody_told();
  void check_job_told_of(Agent& lost);
  void check_told(Agent& listener, Agent& lost, Instant since, const Process* only = nullptr);
  [[nodiscard]] Instant in_touch_until(const Agent& listener, Instant until) const;
  bool knows_only_of_leave(Process& process, wire::PeerId peer, const Process* successor);
  [[nodiscard]] bool is_restart_hidden(const Agent& listener, const Process& leaver,
                                       const Process& successor) const;
  bool has_missed_restart_of_later_leaver(Process& process, wire::PeerId peer,
                                          const Process& successor);
  void blame_untold(Process& process, wire::PeerId peer, const Process* occupant, Instant due);
  void check_pair_told(Agent& one, Agent& other);
  [[nodiscard]] bool had_long_silence(Site one, Site other, Instant since,
                                      const std::function<bool(const Outage&)>& counts = {}) const;
  [[nodiscard]] bool is_a_lull(Site one, Site other, Instant start, Instant end) const;
  bool was_stopped_for_long(const Process& process);
  bool was_lately_absent(const Agent& listener, const Agent& agent, wire::Slot slot,
                         Instant told_at);
  void check_wildcard(const Operation& receive);
  bool is_explained(const Operation& operation);
  bool met_bad_buffer(const Operation& send);
  [[nodiscard]] bool has_spoilt(const Operation& send) const;
  bool comes_second(const Operation& receive);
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
  /// The starts under which lay the addresses for which an agent has given a name.
  std::map<std::pair<const Agent*, wire::PeerId>, std::vector<Agent*>> addresses_;
  std::vector<const Operation*> spoilt_sends_;  ///< By receives that had not been told.
  std::set<std::pair<const Process*, wire::PeerId>> lost_with_agent_;
};

}  // namespace orrery::sim
