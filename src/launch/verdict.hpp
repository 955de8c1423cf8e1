// What one machine knows of how the whole job has ended, from its own ranks, from the hub, and from
// its agent. The hub knows which failure came first, but only the agents reach a machine that has
// rejoined, or one whose hub is gone. Success needs the word of one of the two for every machine.
#pragma once

#include <set>

#include "launch/link.hpp"

namespace orrery::launch {

class Verdict {
 public:
  explicit Verdict(bool has_hub) : hub_will_speak_(has_hub) {}

  /// A failure of this machine's own.
  void note(const Failure& failure);
  void hear_hub(const Message& message);
  /// The hub is gone, or is waited for no longer.
  void give_up_hub() { hub_will_speak_ = false; }
  void hear_agent(const wire::JobEnding& ending) { ending_ = ending; }
  /// For an agent that is replaced, since its successor never hears from a machine that is gone.
  void inherit(const wire::TeamNews& news) {
    earlier_agent_missed_work_ |= news.last_work_is_lost != 0;
  }

  /// Whether the hub has given its verdict, so that the end of its link is no failure.
  [[nodiscard]] bool hub_has_decided() const { return hub_has_decided_; }
  /// Whether the hub may still change the outcome.
  [[nodiscard]] bool awaits_hub() const;
  /// The first that is known.
  [[nodiscard]] std::optional<Failure> failure() const;
  /// That, or the reason why success is not known, or nothing.
  [[nodiscard]] std::optional<Failure> failure_or_doubt() const;
  /// Whether a machine is gone whose ranks had heard of their team's finish, and still ran.
  [[nodiscard]] bool has_lost_last_work(const wire::TeamNews& from_agent) const;

 private:
  [[nodiscard]] bool hub_vouches_for_all() const;

  std::optional<Failure> own_;
  std::optional<Failure> from_hub_;
  std::optional<wire::JobEnding> ending_;
  std::set<wire::MachineId> lost_at_last_work_;  ///< To the hub.
  bool earlier_agent_missed_work_ = false;
  bool hub_will_speak_;
  bool hub_has_decided_ = false;
  bool hub_saw_success_ = false;
};

}  // namespace orrery::launch
