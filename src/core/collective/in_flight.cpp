#include "core/collective/in_flight.hpp"

#include <utility>

namespace orrery::collective {

void InFlight::reset(Signature signature, Slot slot_count) {
  signature_ = signature;
  failure_.reset();
  messages_.resize(slot_count);
}

void InFlight::send(Slot slot, int to, Stream stream, ByteView data, bool synchronous) {
  transport_.send(slot, {to, stream, signature_, synchronous}, data);
  messages_[slot] = {.length = data.size(), .peer = to, .in_flight = true, .sending = true};
}

void InFlight::receive(Slot slot, int from, Stream stream, ByteSpan buffer) {
  transport_.receive(slot, {from, stream, signature_}, buffer);
  messages_[slot] = {.length = buffer.size(), .peer = from, .in_flight = true};
}

std::optional<int> InFlight::take(Slot slot) {
  Message& message = messages_[slot];
  const std::optional<Ending> ending = transport_.ending(slot);
  if (!ending && message.peer != any_source.value) awaited_ = message;
  if (!ending || !is_good(message, *ending, signature_)) return std::nullopt;
  transport_.release(slot);
  message.in_flight = false;
  return ending->peer;
}

bool InFlight::detach(Slot slot) {
  if (!transport_.detach(slot, signature_)) return take(slot).has_value();
  messages_[slot].in_flight = false;
  return true;
}

bool InFlight::settle(std::size_t allowed) {
  while (const std::optional<Detached> oldest = transport_.oldest_detached()) {
    awaited_ = {.peer = oldest->peer, .is_optional = true};
    if (!oldest->ending) return oldest->later_ones < allowed;
    if (!is_good(awaited_, *oldest->ending, oldest->expected)) return false;
  }
  return true;
}

bool InFlight::withdraw(Slot slot) {
  Message& message = messages_[slot];
  if (!message.in_flight) return true;
  if (!std::exchange(message.cancelled, true)) transport_.cancel(slot);
  if (!transport_.ending(slot)) return false;
  transport_.release(slot);
  message.in_flight = false;
  return true;
}

bool InFlight::withdraw_all() {
  bool all = true;
  for (Slot slot = 0; slot < messages_.size(); ++slot) all &= withdraw(slot);
  return all;
}

Progress InFlight::look_around() {
  for (Slot slot = 0; slot < messages_.size() && !failure_; ++slot) {
    const Message& message = messages_[slot];
    if (!message.in_flight || message.cancelled) continue;
    if (const auto ending = transport_.ending(slot)) is_good(message, *ending, signature_);
  }
  return failure_ ? Progress::failed : Progress::waiting;
}

bool InFlight::is_good(const Message& message, const Ending& ending, Signature expected) {
  const bool has_arrived =
      !message.sending && (ending.cause == Cause::none || ending.cause == Cause::truncated);
  const Signature theirs{ending.immediate};
  // Whether an optional message is looked at depends on timing, so lengths are left to its sender.
  const bool is_same_call =
      message.is_optional ? have_same_kind_and_root(theirs, expected) : theirs == expected;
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
