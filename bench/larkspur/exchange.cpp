#include "bench/larkspur/exchange.hpp"

#include <map>

namespace orrery::bench {

Exchange::Exchange(Run& run, Slot first_slot, PhaseRecorder* recorder)
    : run_(run),
      first_slot_(first_slot),
      recorder_(recorder),
      outgoing_(run.buffer()),
      incoming_(run.buffer()) {}

void Exchange::prepare(const Plan& plan, int step) {
  step_ = step;
  posted_receives_ = 0;
  sends_ = lay_out(plan.sends(run_.rank), outgoing_, false);
  receives_ = lay_out(plan.receives(run_.rank), incoming_, true);
  for (const auto& [message, bytes] : sends_) pattern_of(message).fill(bytes);
  if (recorder_ == nullptr) return;
  recorder_->halos.begin(step);
  for (Slot slot = first_slot_; const auto& [message, bytes] : receives_) {
    recorder_->halos.expect(message, slot++, bytes, pattern_of(message));
  }
}

std::vector<Exchange::Transfer> Exchange::lay_out(const std::vector<Message>& messages,
                                                  Buffer& buffer, bool receiving) const {
  const auto capacity = [&](const Message& message) {
    return receiving && message.wildcard == Wildcard::source
               ? run_.options.variations.largest_halo_bytes
               : message.length;
  };
  // Each gets malloc's alignment, and no more.
  const auto footprint = [&](const Message& message) {
    return round_up(capacity(message), alignof(std::max_align_t));
  };
  std::size_t total = 0;
  for (const Message& message : messages) total += footprint(message);
  if (run_.options.variations.fresh_buffers) buffer.release();
  ByteSpan rest = buffer.resize(total);
  if (receiving && run_.options.variations.untouched_pages) buffer.drop_pages();

  std::vector<Transfer> transfers;
  transfers.reserve(messages.size());
  for (const Message& message : messages) {
    transfers.push_back({message, carve(rest, footprint(message)).first(capacity(message))});
  }
  return transfers;
}

void Exchange::start() {
  post_receives(false);
  for (Slot slot = first_slot_ + receives_.size(); const auto& [message, bytes] : sends_) {
    if (recorder_ != nullptr) recorder_->halos.note_send(message);
    run_.backend.send(slot++, message.target, message.tag, bytes);
  }
}

void Exchange::post_late_receives() {
  post_receives(true);
}

void Exchange::post_receives(bool late) {
  for (; posted_receives_ < receives_.size(); ++posted_receives_) {
    const auto& [message, bytes] = receives_[posted_receives_];
    if (message.late != late) return;
    run_.backend.receive(first_slot_ + posted_receives_,
                         message.wildcard == Wildcard::source ? anything : message.source,
                         message.wildcard == Wildcard::tag ? anything : message.tag, bytes);
  }
}

void Exchange::finish() {
  if (recorder_ == nullptr) return run_.backend.wait_all(slots());
  recorder_->halos.finish(run_.backend);
  finish_in_turn(Phase::halos);
  finish_in_turn(Phase::blocks);
}

/// Waits for the halos or the blocks one by one, which shows the slowest.
void Exchange::finish_in_turn(int phase) {
  Instant before = Clock::now();
  for (Slot slot = first_slot_; const std::vector<Transfer>* transfers : {&receives_, &sends_}) {
    for (const auto& [message, bytes] : *transfers) {
      const Slot own = slot++;
      if (message.block != (phase == Phase::blocks)) continue;
      run_.backend.wait(own);
      const Instant now = Clock::now();
      const int peer = transfers == &sends_ ? message.target : message.source;
      recorder_->note_wait(phase, {in_milliseconds(now - before), peer, message.late});
      before = now;
    }
  }
  recorder_->note(phase);
}

void Exchange::verify() {
  // An any-source receive must hold the earliest such halo of its source that none before it took.
  std::map<std::pair<int, int>, Message> untaken;
  for (const auto& [message, bytes] : receives_) {
    if (message.wildcard == Wildcard::source) untaken[{message.source, message.index}] = message;
  }

  for (Slot slot = first_slot_; const auto& [message, bytes] : receives_) {
    const Arrival arrival = run_.backend.arrival(slot++);
    const auto earliest = untaken.lower_bound({arrival.source, 0});
    if (message.wildcard == Wildcard::source && earliest != untaken.end()) {
      verify_receive(arrival, bytes, earliest->second);
      untaken.erase(earliest);
    } else if (message.wildcard == Wildcard::source) {
      run_.backend.count_error(fmt::format("a halo too many came from rank {}", arrival.source));
    } else {
      verify_receive(arrival, bytes, message);
    }
  }
}

void Exchange::verify_receive(const Arrival& arrival, ByteView bytes, const Message& expected) {
  if (arrival.source != expected.source || arrival.tag != expected.tag ||
      arrival.length != expected.length) {
    run_.backend.count_error(fmt::format(
        "step {}: in place of message {} from rank {} (tag {}, {} bytes) came one from rank {} "
        "(tag {}, {} bytes)",
        step_, expected.index, expected.source, expected.tag, expected.length, arrival.source,
        arrival.tag, arrival.length));
    return;
  }
  run_.verify(bytes.first(expected.length), pattern_of(expected),
              expected.block ? "a block" : "a halo");
  ++received_by_protocol_.at(static_cast<std::size_t>(arrival.protocol));
}

Pattern Exchange::pattern_of(const Message& message) const {
  return run_.pattern(step_, message.source, message.target, message.index);
}

Exchange::Crossing Exchange::crossing() const {
  const auto total = [&](const std::vector<Transfer>& transfers) {
    std::uint64_t sum = 0;
    for (const auto& [message, bytes] : transfers) {
      if (run_.layout.machine_of(message.source) != run_.layout.machine_of(message.target)) {
        sum += message.length;
      }
    }
    return sum;
  };
  return {total(sends_), total(receives_)};
}

std::uint64_t Exchange::received_by(Protocol protocol) const {
  return received_by_protocol_.at(static_cast<std::size_t>(protocol));
}

}  // namespace orrery::bench
