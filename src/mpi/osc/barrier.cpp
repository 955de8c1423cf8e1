#include "mpi/osc/barrier.hpp"

namespace orrery::mpi::osc {

void Barrier::enter() {
  round_ = 0;
  ++entered_;
  if (broken_ || is_passed()) return;
  arrive();
  proceed();
}

void Barrier::refuse() {
  ++refusals_;
  if (broken_ || !has_round(0)) return;
  tell(
      0,
      {.kind = Kind::refusal, .detail = static_cast<std::int32_t>(entered_), .attempt = refusals_});
}

void Barrier::take_arrival(int round, std::uint16_t refusals) {
  arrivals_.at(round).push_back(refusals);
  if (!broken_) proceed();
}

void Barrier::take_refusal(std::uint32_t barriers, std::uint16_t refusals) {
  heard_.emplace(barriers, refusals);
  if (!broken_) proceed();
}

void Barrier::proceed() {
  if (heard_ && static_cast<std::int32_t>(entered_ - heard_->first) > 0) {
    const auto missed = static_cast<std::int16_t>(heard_->second - refusals_);
    heard_.reset();
    if (missed > 0) return break_down(true);
  }
  while (!is_passed() && !arrivals_[round_].empty()) {
    auto& waiting = arrivals_[round_];
    if (waiting.front() != refusals_) return break_down(true);
    waiting.erase(waiting.begin());
    ++round_;
    if (!is_passed()) {
      arrive();
      continue;
    }
    ++passed_;
    if (is_last_) break_down(is_for_refusal_);
  }
}

/// Nobody passes a barrier that this member has not entered, so that one is at most one ahead.
void Barrier::take_end(std::uint32_t count, bool for_refusal) {
  if (broken_ || count != passed_ + 1) return break_down(for_refusal);
  is_last_ = true;
  is_for_refusal_ = for_refusal;
}

void Barrier::break_down(bool for_refusal) {
  if (std::exchange(broken_, true)) return;
  is_for_refusal_ = for_refusal;
  for (int round = 0; has_round(round); ++round) {
    tell(round, {.kind = Kind::breakdown,
                 .detail = static_cast<std::int32_t>(passed_),
                 .attempt = static_cast<std::uint16_t>(for_refusal)});
  }
}

void Barrier::arrive() {
  tell(round_, {.kind = Kind::arrival, .detail = round_, .attempt = refusals_});
}

void Barrier::tell(int round, const Record& record) {
  const int rank = (roster_.own_rank() + (1 << round)) % roster_.size();
  if (record.kind == Kind::breakdown) return roster_.tell_why(rank, record);
  roster_.tell(rank, record);
}

}  // namespace orrery::mpi::osc
