#include "core/message/held_line.hpp"

namespace orrery::core {
namespace {

/// What it takes to put a message into the backlog, or to take it out.
constexpr std::size_t steps_to_move = 2;

}  // namespace

void HeldLine::file(Place place, const HeldMessage& message, Effort& effort) {
  effort.spend(steps_to_move);
  const bool is_shunned = shunned_.contains(message.source);
  if (const auto with_payload = standing_.end_oldest_for(message, is_shunned, effort)) {
    picks_.try_emplace(place, Pick{message, *with_payload});
  } else {
    backlog_.add(place, message);
  }
}

bool HeldLine::take_unless_picked(Place place) {
  if (!backlog_.has(place)) return false;
  backlog_.take(place);
  return true;
}

void HeldLine::invited() {
  invited_ = true;
  has_grace_ = false;
}

bool HeldLine::receive(const wire::SearchFrame& frame) {
  if (frame.step == wire::SearchStep::begin) {
    asked_.clear();
    frames_in_series_ = 0;
  }
  if (++frames_in_series_ > wire::series_limit) return false;
  asked_.push_back(frame);
  has_grace_ = false;
  return true;
}

bool HeldLine::has_to_look(const UnderWay& under_way) const {
  return is_looking_ ||
         (awaits_pass() && under_way.sent + under_way.undecided == 0 && !may_send_pick());
}

std::optional<wire::PassFrame> HeldLine::look(DropIfEnded drop_if_ended, Effort& effort) {
  if (!std::exchange(is_looking_, true)) looked_for_.swap(asked_);
  while (returns_picks_ || !looked_for_.empty()) {
    if (effort.is_spent()) return std::nullopt;
    effort.spend(steps_to_move);
    if (returns_picks_) {
      return_a_pick();
    } else if (step_through(looked_for_.front(), drop_if_ended, effort)) {
      looked_for_.pop_front();
      passed_ = 0;
    }
  }
  return begin_pass();
}

void HeldLine::return_a_pick() {
  if (!picks_.empty()) {
    backlog_.add(picks_.begin()->first, picks_.begin()->second.message);
    picks_.erase(picks_.begin());
  }
  returns_picks_ = !picks_.empty();
}

/// True if no more steps are needed.
bool HeldLine::step_through(const wire::SearchFrame& search, DropIfEnded drop_if_ended,
                            Effort& effort) {
  if (search.step == wire::SearchStep::begin) {
    forget_searches();
    series_ = search.serial;
    awaits_series_ = false;
  } else if (search.step == wire::SearchStep::shun) {
    shunned_.insert(search.source);
  } else if (!awaits_series_) {
    if (!step_towards_pick(search, drop_if_ended, effort)) return false;
    covers_ = search.serial + 1;
  }
  return true;
}

bool HeldLine::step_towards_pick(const wire::SearchFrame& search, DropIfEnded drop_if_ended,
                                 Effort& effort) {
  const std::optional<Place> place = backlog_.step_towards(search, shunned_, passed_, effort);
  if (!place) return false;
  if (*place == no_place) {
    standing_.add(search);
    return true;
  }
  const HeldMessage message = backlog_.take(*place);
  if (drop_if_ended(message.operation)) return false;
  picks_.try_emplace(*place, Pick{message, search.with_payload != 0});
  return true;
}

void HeldLine::forget_searches() {
  standing_.clear();
  shunned_.clear();
  covers_ = 0;
  returns_picks_ = true;
  pass_end_ = 0;
}

wire::PassFrame HeldLine::begin_pass() {
  is_looking_ = false;
  has_grace_ = true;
  pass_end_ = picks_.empty() ? 0 : picks_.rbegin()->first + 1;
  if (invited_) gate_.open();
  return {.resumes = std::exchange(invited_, false),
          .target = wire::no_slot,
          .is_complete = picks_.empty(),
          .series = series_,
          .covers = covers_};
}

std::optional<wire::PassFrame> HeldLine::complete_pass(wire::Slot target) {
  if (pass_end_ == 0 || (!picks_.empty() && picks_.begin()->first < pass_end_)) return std::nullopt;
  pass_end_ = 0;
  return {{.target = target, .is_complete = 1, .series = series_, .covers = covers_}};
}

bool HeldLine::may_send_pick() const {
  return !is_looking_ && !returns_picks_ && !picks_.empty() &&
         (!awaits_pass() || picks_.begin()->first < pass_end_);
}

HeldLine::Next HeldLine::next(const UnderWay& under_way) const {
  if (may_send_pick()) {
    const auto& [place, pick] = *picks_.begin();
    const bool overtakes = is_shut() || backlog_.oldest() < place || under_way.undecided > 0;
    return {pick.message.operation,
            {overtakes ? wire::Pick::overtaking : wire::Pick::in_order, pick.with_payload}};
  }
  const bool is_in_order =
      !is_looking_ && picks_.empty() && backlog_.oldest() < under_way.first_undecided;
  if (!is_in_order || !gate_.may_send(under_way.sent) || (awaits_pass() && !has_grace_)) return {};
  return {backlog_.oldest_operation()};
}

bool HeldLine::take_next(bool has_ended) {
  if (picks_.empty()) {
    backlog_.take(backlog_.oldest());
    return true;
  }
  picks_.erase(picks_.begin());
  if (!has_ended) return true;
  forget_searches();
  awaits_series_ = true;
  has_grace_ = false;
  return false;
}

}  // namespace orrery::core
