#include "launch/verdict.hpp"

namespace orrery::launch {

void Verdict::note(const Failure& failure) {
  if (!own_ || failure.at < own_->at) own_ = failure;
}

void Verdict::hear_hub(const Message& message) {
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

bool Verdict::awaits_hub() const {
  return hub_will_speak_ && failure_or_doubt();
}

std::optional<Failure> Verdict::failure() const {
  if (from_hub_) return from_hub_;
  if (own_ || !ending_ || ending_->status == 0) return own_;
  return Failure{ending_->status, fmt::format("a rank failed with status {}", ending_->status)};
}

std::optional<Failure> Verdict::failure_or_doubt() const {
  if (auto known = failure()) return known;
  if (ending_ && ending_->incomplete == 0) return std::nullopt;
  if (hub_vouches_for_all()) return std::nullopt;
  if (!ending_) return Failure{.reason = "it is not known how the other machines have ended"};
  return Failure{.reason = fmt::format("machine {} is gone", ending_->missing.value)};
}

bool Verdict::has_lost_last_work(const wire::TeamNews& from_agent) const {
  // A machine may be lost to this one alone.
  if (hub_vouches_for_all()) return false;
  if (from_agent.last_work_is_lost != 0) return true;
  if (!ending_) return earlier_agent_missed_work_ || !lost_at_last_work_.empty();
  return ending_->incomplete != 0 &&
         (earlier_agent_missed_work_ || lost_at_last_work_.contains(ending_->missing));
}

/// It speaks only for the starts that came to the meeting.
bool Verdict::hub_vouches_for_all() const {
  return hub_saw_success_ && !(ending_ && ending_->rejoined != 0);
}

}  // namespace orrery::launch
