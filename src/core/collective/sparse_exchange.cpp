#include "core/collective/sparse_exchange.hpp"

namespace orrery::collective {

void SparseExchange::start(const Schedule& barrier, std::span<const Parcel> outgoing,
                           ParcelStore& store) {
  barrier_ = &barrier;
  outgoing_ = outgoing;
  store_ = &store;
  phase_ = Phase::entering;
  sending_ = receiving_ = {};
  heard_from_.reset();
  executor_.start(barrier);
}

Progress SparseExchange::advance() {
  if (phase_ == Phase::entering) {
    if (const Progress first = executor_.advance(); first != Progress::finished) return first;
    listen();
    phase_ = Phase::sending;
  }
  if (phase_ != Phase::draining) receive_parcels();
  if (phase_ == Phase::sending) {
    if (!send_parcels()) return messages_.look_around();
    executor_.start(*barrier_);
    phase_ = Phase::leaving;
  }
  if (phase_ == Phase::leaving) {
    if (const Progress second = executor_.advance(); second != Progress::finished) return second;
    phase_ = Phase::draining;
  }
  const bool is_quiet = messages_.withdraw(listening_slot()) && take_arrivals();
  return is_quiet && !messages_.failure() ? Progress::finished : messages_.look_around();
}

void SparseExchange::listen() {
  messages_.receive(listening_slot(), any_source.value, Stream::lengths,
                    writable_bytes_of(heard_length_));
}

void SparseExchange::receive_parcels() {
  while (take_arrivals() || receiving_.size() < window) {
    if (!heard_from_) heard_from_ = messages_.take(listening_slot());
    if (!heard_from_) return;
    const std::optional<ByteSpan> room = store_->make_room(*heard_from_, heard_length_);
    if (!room) return;
    messages_.receive(slots_of(receiving_.end++) + 2, *heard_from_, Stream::data, *room);
    heard_from_.reset();
    listen();
  }
}

bool SparseExchange::take_arrivals() {
  while (!receiving_.empty() && messages_.take(slots_of(receiving_.begin) + 2)) ++receiving_.begin;
  return receiving_.empty();
}

bool SparseExchange::send_parcels() {
  while (sending_.begin < 2 * outgoing_.size()) {
    const std::size_t next = sending_.end / 2;
    const std::size_t oldest = sending_.begin / 2;
    if (next < outgoing_.size() && next - oldest < window) {
      const auto& [to, data] = outgoing_[next];
      const std::uint64_t& length = sent_lengths_[next % window] = data.size();
      messages_.send(slots_of(next), to.value, Stream::lengths, bytes_of(length));
      messages_.send(slots_of(next) + 1, to.value, Stream::data, data, SendEnd::matched);
      sending_.end += 2;
    } else if (messages_.take(slots_of(oldest) + static_cast<Slot>(sending_.begin % 2))) {
      ++sending_.begin;
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace orrery::collective
