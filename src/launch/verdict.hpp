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
  void note(const Failure& failure) {
    if (!own_ || failure.at < own_->at) own_ = failure;
  }

  void hear_hub(const Message& message) {
    using enum Message::Kind;
    if (message.status != 0) from_hub_ = message.as_failure();
    if (message.kind == stop) hub_will_speak_ = true;
    if (message.kind == lost_at_last_work) {
      ByteView body = message.body;
      if (const auto machine = take<wire::MachineId>(body)) lost_at_last_work_.insert(*machine);
    }
    if (message.kind != verdict && message.kind != undecided) return;
    hub_will_speak_ = false;
    hub_has_decided_ = true;
    hub_saw_success_ |= message.kind == verdict && message.status == 0;
  }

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
  [[nodiscard]] bool awaits_hub() const { return hub_will_speak_ && failure_or_doubt(); }

  /// The first that is known.
  [[nodiscard]] std::optional<Failure> failure() const {
    if (from_hub_) return from_hub_;
    if (own_ || !ending_ || ending_->status == 0) return own_;
    return Failure{ending_->status, fmt::format("a rank failed with status {}", ending_->status)};
  }

  /// That, or the reason why success is not known, or nothing.
  [[nodiscard]] std::optional<Failure> failure_or_doubt() const {
    if (auto known = failure()) return known;
    if (ending_ && ending_->incomplete == 0) return std::nullopt;
    if (hub_vouches_for_all()) return std::nullopt;
    if (!ending_) return Failure{.reason = "it is not known how the other machines have ended"};
    return Failure{.reason = fmt::format("machine {} is gone", ending_->missing.value)};
  }

  /// Whether a machine is gone whose ranks had heard of their team's finish, and still ran.
  [[nodiscard]] bool has_lost_last_work(const wire::TeamNews& from_agent) const {
    // A machine may be lost to this one alone.
    if (hub_vouches_for_all()) return false;
    if (from_agent.last_work_is_lost != 0) return true;
    if (!ending_) return earlier_agent_missed_work_ || !lost_at_last_work_.empty();
    return ending_->incomplete != 0 &&
           (earlier_agent_missed_work_ || lost_at_last_work_.contains(ending_->missing));
  }

 private:
  /// It speaks only for the starts that came to the meeting.
  [[nodiscard]] bool hub_vouches_for_all() const {
    return hub_saw_success_ && !(ending_ && ending_->rejoined != 0);
  }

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
