#include "core/collective/in_flight.hpp"

#include <utility>

namespace orrery::collective {

void InFlight::reset(Signature signature, Slot slot_count) {
  signature_ = signature;
  failure_.reset();
  added_bits_ = 0;
  awaits_segment_ = has_lost_segment_ = false;
  messages_.resize(slot_count);
  stager_.reset(slot_count);
}

void InFlight::send(Slot slot, int to, Stream stream, ByteView data, SendEnd end) {
  stager_.send(slot, {to, stream, {signature_.value | added_bits_}, end}, data);
  messages_[slot] = {.length = data.size(), .peer = to, .in_flight = true, .sending = true};
}

void InFlight::receive(Slot slot, int from, Stream stream, ByteSpan buffer) {
  stager_.receive(slot, {from, stream, signature_}, buffer);
  messages_[slot] = {.length = buffer.size(), .peer = from, .in_flight = true};
}

std::optional<int> InFlight::take(Slot slot) {
  Message& message = messages_[slot];
  const std::optional<Ending> ending = stager_.ending(slot);
  if (!ending && message.peer != any_source.value) awaited_ = message;
  if (!ending || !is_good(message, *ending, signature_)) return std::nullopt;
  stager_.release(slot);
  message.in_flight = false;
  return ending->peer;
}

bool InFlight::detach(Slot slot) {
  if (!transport_.detach(slot, signature_)) return take(slot).has_value();
  messages_[slot].in_flight = false;
  return true;
}

/// A receive that has failed leaves open whether its peer made that broadcast. No collective may go
/// on then, as a message or entry of that peer's may be for the call that it made instead.
bool InFlight::settle(std::size_t allowed) {
  while (const std::optional<Detached> oldest = transport_.oldest_detached()) {
    awaited_ = {.peer = oldest->peer, .is_optional = true};
    if (!oldest->ending) return oldest->later_ones < allowed;
    if (!is_good(awaited_, *oldest->ending, oldest->expected)) return false;
    if (oldest->ending->cause != Cause::none) {
      failure_ = {*oldest->ending};
      return false;
    }
  }
  return true;
}

bool InFlight::withdraw(Slot slot) {
  Message& message = messages_[slot];
  if (!message.in_flight) return true;
  if (!std::exchange(message.cancelled, true)) stager_.cancel(slot);
  if (!stager_.ending(slot)) return false;
  stager_.release(slot);
  message.in_flight = false;
  return true;
}

bool InFlight::withdraw_all() {
  bool all = true;
  for (Slot slot = 0; slot < messages_.size(); ++slot) all &= withdraw(slot);
  return all;
}

void InFlight::begin_round(Segment& segment) {
  segment_ = &segment;
  segment.begin_round(signature_);
}

void InFlight::publish(Slot phase, ByteView bytes) {
  segment_->publish(phase, bytes, added_bits_ & modes_differ);
}

bool InFlight::meet(Slot phase) {
  const bool has_waited = awaits_segment_;
  const Segment::Obstacle obstacle = segment_->meet(phase);
  has_lost_segment_ = phase == 0 && obstacle.kind == Segment::Obstacle::Kind::withdrawn;
  if (has_lost_segment_ || !is_clear(obstacle)) return false;
  if (!has_waited) wake_sleepers();
  return true;
}

void InFlight::wake_sleepers() {
  for (const Segment::Member& member : segment_->members()) {
    if (member.region->is_asleep != 0) transport_.wake(member.rank);
  }
}

bool InFlight::is_clear(const Segment::Obstacle& obstacle) {
  using enum Segment::Obstacle::Kind;
  awaits_segment_ = obstacle.kind == absent;
  if (obstacle.kind == none) {
    added_bits_ |= obstacle.news_of_modes;
    return true;
  }
  awaited_ = {.peer = obstacle.rank};
  if (obstacle.kind == withdrawn) failure_ = Failure{{Cause::message_withdrawn, obstacle.rank}};
  if (obstacle.kind == disagrees) {
    failure_ = {{.cause = Cause::bad_argument,
                 .peer = obstacle.rank,
                 .detail = disagreement(signature_, obstacle.theirs)}};
  }
  return false;
}

Progress InFlight::look_around() {
  for (Slot slot = 0; slot < messages_.size() && !failure_; ++slot) {
    const Message& message = messages_[slot];
    if (!message.in_flight || message.cancelled) continue;
    if (const auto ending = stager_.ending(slot)) is_good(message, *ending, signature_);
  }
  return failure_ ? Progress::failed : Progress::waiting;
}

bool InFlight::is_good(const Message& message, const Ending& ending, Signature expected) {
  const bool has_arrived =
      !message.sending && (ending.cause == Cause::none || ending.cause == Cause::truncated);
  const Signature theirs{ending.immediate & ~asks_for_segment};
  if (has_arrived)
    added_bits_ |= (ending.immediate & asks_for_segment) | news_of_modes(expected, theirs);
  // Whether an optional message is looked at depends on timing, so lengths are left to its sender.
  const bool is_same_call = message.is_optional ? have_same_kind_and_root(theirs, expected)
                                                : without_modes(theirs) == without_modes(expected);
  const bool disagrees = has_arrived && (!is_same_call || ending.length != message.length);
  if (!disagrees && (ending.cause == Cause::none || message.is_optional)) return true;
  if (failure_) return false;
  failure_ = {ending, message.sending};
  if (disagrees) {
    failure_->cause = Cause::bad_argument;
    failure_->detail = disagreement(expected, theirs);
  }
  return false;
}

}  // namespace orrery::collective
