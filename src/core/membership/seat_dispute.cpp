#include "core/membership/seat_dispute.hpp"

#include <algorithm>
#include <ranges>

namespace orrery::core {
namespace {

/// Clocks that differ by no more than this count as in step.
constexpr Duration clock_tolerance = 100ms;
/// How long the witnesses have to object, and how often they are asked.
constexpr TimeLimit hearing_time = at_most(1s);
constexpr TimeLimit asking_interval = 2 * tick_interval;
/// Every machine that still hears the rival turns this agent away within this.
constexpr TimeLimit refusal_interval = at_most(600ms);
/// A rival that is still heard after this has not died before the dispute began.
constexpr TimeLimit longest_dispute = in_proportion(10s);

std::uint32_t wrapped_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(duration / 1ms);
}

}  // namespace

void SeatDispute::compare_clocks(const wire::Heartbeat& heartbeat) {
  const wire::AgentId& own = directory_.self().agent_id;
  // A heartbeat that is behind in the job's age has been delayed, or its sender has yet to catch
  // up.
  if (!own.rejoined() || !directory_.in_job(heartbeat.sender.machine) ||
      heartbeat_writer_.job_age() - heartbeat.job_age > clock_tolerance) {
    return;
  }
  // Each side's job age is its own clock plus what it has adopted. The ages are equal now, so the
  // side that has adopted more has the clock that has run less.
  const std::uint32_t offset_ms =
      wrapped_milliseconds(heartbeat_writer_.adopted_age() - heartbeat.job_age) +
      heartbeat.uptime_ms;
  const auto known = witnesses_.find(heartbeat.sender.machine);
  if (known != witnesses_.end() && known->second.incarnation == heartbeat.sender.incarnation) {
    Witness& witness = known->second;
    witness.lead = static_cast<std::int32_t>(offset_ms - witness.first_offset_ms) * 1ms;
    witness.heard_in_dispute = true;
  } else if (heartbeat.wanted == own.incarnation &&
             heartbeat.sender == directory_[heartbeat.sender.machine].agent_id) {
    witnesses_[heartbeat.sender.machine] = {heartbeat.sender.incarnation,
                                            heartbeat_writer_.job_age(), offset_ms};
  }
}

void SeatDispute::note_rival(const wire::AgentId& rival) {
  if (std::exchange(rival_seated_at_, rival.seated_at) == rival.seated_at) return;
  state_ = State::settled;
  if (may_be_the_later_start()) open_dispute();
}

void SeatDispute::note_refusal(const wire::AgentId& by, std::optional<bool> lost) {
  const auto witness = witnesses_.find(by.machine);
  if (witness != witnesses_.end() && witness->second.incarnation == by.incarnation)
    witness->second.accepted_rival = true;
  if (!lost.has_value()) return;
  rival_lost_ = *lost;
  if (!rival_lost_) rival_vouched_for_at_ = length_;
}

void SeatDispute::tick() {
  if (state_ == State::won || state_ == State::conceded) return;
  if (!may_be_the_later_start()) {
    state_ = State::settled;
  } else if (state_ == State::settled) {
    open_dispute();
  } else {
    judge();
  }
}

void SeatDispute::open_dispute() {
  state_ = State::disputed;
  length_ = rival_vouched_for_at_ = {};
  rival_lost_ = false;
  for (Witness& witness : witnesses_ | std::views::values) witness.heard_in_dispute = false;
  ask_witnesses();
}

void SeatDispute::judge() {
  length_ += tick_interval;
  const bool rival_is_gone = rival_lost_ && length_ - rival_vouched_for_at_ >= refusal_interval;
  if (rival_is_gone && length_ >= hearing_time) {
    state_ = State::won;
  } else if (rival_vouched_for_at_ >= longest_dispute) {
    state_ = State::conceded;
  } else if (length_ % asking_interval.get() == 0ns) {
    ask_witnesses();
  }
}

void SeatDispute::ask_witnesses() {
  for (const auto& [id, witness] : witnesses_) {
    if (met_before_rival(witness) && !witness.heard_in_dispute && length_ < longest_dispute)
      heartbeat_writer_.ping(directory_[id]);
  }
}

/// The age that was adopted may be what the informant's clock lacked, except for the part that a
/// witness shows this agent's own clock to have missed. A witness that has gone over to the rival
/// has seen the two in that order, and must not be told otherwise.
bool SeatDispute::may_be_the_later_start() const {
  const wire::AgentId& own = directory_.self().agent_id;
  if (!own.rejoined() || rival_seated_at_ <= own.seated_at) return false;
  Duration slept{};
  for (const Witness& witness : witnesses_ | std::views::values) {
    if (met_before_rival(witness) && witness.accepted_rival) return false;
    slept = std::max(slept, witness.lead);
  }
  return own.seated_at + heartbeat_writer_.adopted_age() - slept > rival_seated_at_;
}

}  // namespace orrery::core
