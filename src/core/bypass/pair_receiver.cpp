#include "core/bypass/pair_receiver.hpp"

namespace orrery::core {

using wire::PairHeader;
using wire::PairRing;

PairReceiver::~PairReceiver() {
  words_.resize(0);
  for (const auto& [source, ring] : rings_) ring.reader.ring().header().admitted.store(0);
}

void PairReceiver::check_dormant() {
  for (auto& [source, ring] : rings_) {
    if (ring.place == Ring::dormant && PairRing::poll(ring.reader.next_word())) begin_polling(ring);
  }
}

bool PairReceiver::poll(wire::PeerId source, Context context) {
  Ring* own = find(source, wire::ring_of(context));
  if (own != nullptr) recall(*own);
  return poll(own) && poll(find(source));
}

bool PairReceiver::poll(Ring* ring) {
  if (ring == nullptr || !PairRing::poll(ring->reader.next_word())) return true;
  begin_polling(*ring);
  return read(*ring);
}

bool PairReceiver::try_to_arm() {
  return std::ranges::all_of(polled_, [](const Ring* ring) { return ring->reader.try_to_arm(); });
}

bool PairReceiver::tick(Instant now) {
  latest_ = Stamp(now);
  for (std::size_t place = polled_.size(); place-- > 0;) {
    Ring& ring = *polled_[place];
    if (++ring.idle_ticks > idle_ticks_until_dormant && ring.reader.try_to_arm()) end_polling(ring);
  }
  for (auto& [key, ring] : rings_) {
    if (ring.is_delegated && !count_matches(ring)) recall(ring);
  }
  is_ticking_ = !polled_.empty() || delegated_count_ > 0;
  return is_ticking_;
}

bool PairReceiver::apply(const wire::PairNotice& notice) {
  latest_ = Stamp(notice.stamp);
  if (!close_for(notice)) return false;
  // The agent drops a wake-up while the last is unread, so this must come before any look at a
  // ring that stays open.
  status_.pair_notices_read.store(++notices_read_);
  if (notice.event == wire::PairEvent::opened) open(notice);
  if (notice.event == wire::PairEvent::opened || notice.event == wire::PairEvent::crowded)
    return true;
  Ring* ring = find(notice.peer, notice.ring);
  if (notice.event == wire::PairEvent::pull) transfers_.begin_pull(notice, ring != nullptr);
  if (ring == nullptr) return true;
  if (notice.event == wire::PairEvent::pull) {
    begin_polling(*ring);
  } else if (notice.event == wire::PairEvent::woken) {
    begin_polling(*ring);
    read(*ring);
  } else {
    if (is_within_allowance()) ring->reader.release();
    ring->reader.ring().header().admitted.store(notice.number, std::memory_order_release);
  }
  return true;
}

/// Ends the ring that the notice has no further use for, if there is one. The messages of a new
/// ring may follow those of any other.
bool PairReceiver::close_for(const wire::PairNotice& notice) {
  if (notice.event == wire::PairEvent::crowded) return close_largest_idle(notice.capacity);
  if (notice.event == wire::PairEvent::opened && !poll_all()) return false;
  Ring* ring = find(notice.peer, notice.ring);
  if (ring != nullptr && notice.event == wire::PairEvent::revoked) return close(*ring);
  return ring == nullptr || notice.event != wire::PairEvent::opened || drain_and_remove(*ring);
}

void PairReceiver::decline(const wire::PairNotice& pull) {
  status_.pair_notices_read.store(++notices_read_);
  transfers_.begin_pull(pull, false);
}

void PairReceiver::doubt(Context first, Context last) {
  const std::uint32_t further =
      std::min<std::uint32_t>(last.value - first.value, 64 * PairHeader::context_words);
  for (std::uint32_t offset = 0; offset <= further; ++offset) {
    const Context context{first.value + offset};
    doubtful_[PairHeader::word_of(context)] |= PairHeader::bit_of(context);
  }
  for (const auto& [source, ring] : rings_) show_doubts(ring);
}

bool PairReceiver::seal(wire::PeerId source) {
  for (;;) {
    const auto first = rings_.lower_bound({source, {}});
    if (first == rings_.end() || first->second.source != source) return true;
    if (!close(first->second)) return false;
  }
}

bool PairReceiver::seal_all() {
  is_closed_ = true;
  while (!rings_.empty() && close(rings_.begin()->second)) continue;
  return rings_.empty();
}

PairReceiver::Ring* PairReceiver::find(wire::PeerId source, wire::RingName name) {
  const auto found = rings_.find({source, name});
  return found != rings_.end() ? &found->second : nullptr;
}

void PairReceiver::open(const wire::PairNotice& notice) {
  std::unique_ptr<PairMemory> memory = host_.map_ring(notice);
  // A ring that is left like this has never admitted its sender.
  if (!memory || is_closed_ || rings_.size() == PolledWords::limit)
    return report_closed(notice.peer, notice.ring, notice.number);
  const wire::PairReader reader({memory->start(), notice.capacity});
  polled_.reserve(rings_.size() + 1);
  Ring fresh{notice.peer,   notice.ring,       notice.incarnation,
             notice.number, std::move(memory), reader};
  Ring& ring = rings_.emplace(std::pair(notice.peer, notice.ring), std::move(fresh)).first->second;
  capacity_ += notice.capacity;
  has_had_ring_of_context_ |= notice.ring != wire::common_ring;
  show_doubts(ring);
  begin_polling(ring);
}

/// For a polled ring.
bool PairReceiver::read(Ring& ring, std::size_t most) {
  ring.idle_ticks = 0;
  if (ring.is_closing) return close(ring);
  const bool found_memory = take_records(ring, most);
  // One of the two endpoints has scribbled on the ring, which may cost the messages between them.
  if (ring.reader.is_damaged()) return close(ring);
  if (is_within_allowance()) ring.reader.release();
  words_.set(ring.place, ring.reader.next_word());
  return found_memory;
}

bool PairReceiver::take_records(Ring& ring, std::size_t most) {
  // The debts note how high the counts have come, before these messages lower them.
  is_within_allowance();
  const std::uint64_t end = ring.reader.position() + ring.reader.ring().capacity();
  bool found_memory = true;
  for (std::size_t count = 0; count < most && ring.reader.position() < end; ++count) {
    if (count % Lookahead::batch == 0) {
      found_memory = host_.finds_memory();
      if (!found_memory) break;
      if (matcher_.lookahead().pays()) look_ahead(ring, most - count);
    }
    const auto record = ring.reader.read();
    if (!record) break;
    if (record->envelope.kind != wire::PairRecord::message) [[unlikely]] {
      take_rare(ring, record->envelope, record->payload);
      continue;
    }
    if (count > 0) ring.reader.prefetch_burst(record->payload.size());
    pass_on(ring, record->envelope, record->payload);
    if (record->payload.size() > wire::inline_limit) make_room(ring);
  }
  publish_counts();
  return found_memory;
}

inline void PairReceiver::pass_on(const Ring& ring, const wire::PairEnvelope& envelope,
                                  ByteView payload) {
  words_.note_message();
  ++messages_;
  bytes_ += payload.size();
  matcher_.arrive({.context = envelope.context,
                   .stamp = latest_.units(),
                   .ticket = {.source = ring.source},
                   .incarnation = ring.incarnation,
                   .tag = envelope.tag,
                   .immediate = envelope.immediate,
                   .length = payload.size()},
                  payload);
}

/// The envelope is a copy, which the sender can't change.
void PairReceiver::take_rare(Ring& ring, wire::PairEnvelope envelope, ByteView payload) {
  if (envelope.kind == wire::PairRecord::read) {
    sender_.answer(ring.source, envelope.tag, reads_.locate(payload));
  } else if (envelope.kind == wire::PairRecord::data) {
    reads_.take_answer(ring.source, ring.incarnation, envelope.tag, payload,
                       [&](Tag serial, ByteView request) {
                         // The answer needs the room of the one that has just been copied.
                         make_room(ring);
                         return sender_.ask(ring.source, serial, request);
                       });
  } else if (envelope.kind != wire::PairRecord::chunk) {
    judge_offer(ring, envelope, payload);
  } else if (transfers_.take_chunk(ring.source, envelope.tag.value, envelope.immediate, payload)) {
    make_room(ring);
  }
}

/// The send succeeds with the verdict, so the buffer is looked at before that. But no byte of it
/// changes until then.
void PairReceiver::judge_offer(Ring& ring, const wire::PairEnvelope& envelope, ByteView payload) {
  using Verdict = wire::OfferWord::Verdict;
  PairHeader& header = ring.reader.ring().header();
  const std::uint64_t end = ring.reader.position();
  ring.has_had_offer = true;
  if (header.offers.verdict_on(end) != Verdict::open) return;
  const bool is_pooled = envelope.kind != wire::PairRecord::offer;
  const wire::PooledPayload place =
      is_pooled ? orrery::take<wire::PooledPayload>(payload).value_or(wire::PooledPayload{})
                : wire::PooledPayload{.length = payload.size()};
  bool accepts = place.length <= PairSender::longest_offer &&
                 has_taker(envelope.context, ring.source, envelope.tag, place.length);
  if (accepts && envelope.kind == wire::PairRecord::pooled_offer) {
    payload = host_.view_pool(ring.source, place);
    accepts = !payload.empty();
  }
  const Verdict verdict =
      header.offers.decide(end, accepts ? Verdict::accepted : Verdict::declined);
  if (!accepts || verdict != Verdict::accepted) return;
  if (envelope.kind != wire::PairRecord::offer && envelope.kind != wire::PairRecord::pooled_offer)
    return;
  pass_on(ring, envelope, payload);
  if (is_pooled) header.pool_released.store(end, std::memory_order_release);
}

/// The sender may be waiting, and can fill that room while the next record is copied.
void PairReceiver::make_room(Ring& ring) {
  if (!ring.is_closing && is_within_allowance()) ring.reader.release();
}

bool PairReceiver::would_take(Context context, std::size_t length) {
  const bool is_doubtful =
      context.value >= wire::private_contexts &&
      (doubtful_[PairHeader::word_of(context)] & PairHeader::bit_of(context)) != 0;
  return !is_doubtful && is_within_allowance(PairRing::footprint(length)) && host_.finds_memory();
}

bool PairReceiver::has_taker(Context context, wire::PeerId source, Tag tag, std::uint64_t length) {
  const auto buffer = matcher_.buffer_for(context, source, tag);
  return buffer && host_.can_fill(buffer->part(0, std::min(buffer->length, length)));
}

/// An open ring that has been read proves that no earlier message is on its way.
bool PairReceiver::take_own(const wire::SendCommand& command, ByteView payload) {
  if (!sender_.is_open(command) || !poll(command.peer, command.context)) return false;
  const Ring* ring = find(command.peer);
  if (ring == nullptr || !has_taker(command.context, command.peer, command.tag, payload.size()))
    return false;
  pass_on(*ring, {.context = command.context, .tag = command.tag, .immediate = command.immediate},
          payload);
  publish_counts();
  return true;
}

void PairReceiver::take(const wire::Arrival& arrival, ByteView payload) {
  words_.note_message();
  ++messages_;
  bytes_ += payload.size();
  matcher_.arrive(arrival, payload);
  publish_counts();
}

void PairReceiver::publish_counts() {
  status_.pair_messages.store(messages_, std::memory_order_relaxed);
  status_.pair_bytes.store(bytes_, std::memory_order_relaxed);
}

void PairReceiver::look_ahead(const Ring& ring, std::size_t most) {
  wire::PairReader reader = ring.reader;
  for (std::size_t count = 0; count < std::min(most, Lookahead::batch); ++count) {
    const auto record = reader.read();
    if (!record) break;
    matcher_.lookahead().note(record->envelope.context, ring.source, record->envelope.tag);
  }
  matcher_.lookahead().prefetch();
}

bool PairReceiver::is_within_allowance(std::size_t further_bytes) {
  return std::max(byte_debt_.at(status_.bytes_freed),
                  envelope_debt_.at(status_.envelopes_freed) * PairRing::cell_bytes) +
             further_bytes <=
         capacity_ + direct_allowance_;
}

void PairReceiver::begin_polling(Ring& ring) {
  recall(ring);
  ring.idle_ticks = 0;
  if (ring.place != Ring::dormant) return;
  ring.place = polled_.size();
  polled_.push_back(&ring);
  words_.set(ring.place, ring.reader.next_word());
  words_.resize(polled_.size());
  if (!std::exchange(is_ticking_, true)) host_.start_ticking();
}

void PairReceiver::end_polling(Ring& ring) {
  if (ring.place == Ring::dormant) return;
  Ring& last = *polled_.back();
  last.place = ring.place;
  polled_[last.place] = &last;
  words_.set(last.place, last.reader.next_word());
  polled_.pop_back();
  words_.resize(polled_.size());
  ring.place = Ring::dormant;
  ring.dormant_since = latest_;
}

void PairReceiver::show_doubts(const Ring& ring) const {
  std::ranges::copy(doubtful_, ring.reader.ring().header().doubtful.begin());
}

/// No room is given back meanwhile, so not even a scribbler can keep records coming. A ring that
/// can't be read to its end yet is polled, and the next `read` goes on closing it.
bool PairReceiver::drain_and_remove(Ring& ring) {
  recall(ring);
  ring.is_closing = true;
  ring.reader.ring().header().admitted.store(0);
  while (!ring.reader.try_to_seal()) {
    const std::uint64_t position = ring.reader.position();
    if (!take_records(ring)) {
      begin_polling(ring);
      words_.set(ring.place, ring.reader.next_word());
      return false;
    }
    if (ring.reader.position() == position) break;
  }
  end_polling(ring);
  capacity_ -= ring.reader.ring().capacity();
  rings_.erase(rings_.find({ring.source, ring.name}));
  return true;
}

bool PairReceiver::close(Ring& ring) {
  const auto [source, name, serial] = std::tuple(ring.source, ring.name, ring.serial);
  if (!drain_and_remove(ring)) return false;
  report_closed(source, name, serial);
  return true;
}

/// A pair that talks in every step of a simulation keeps its ring.
bool PairReceiver::close_largest_idle(std::uint32_t spared_capacity) {
  constexpr std::int32_t about_two_seconds = 2000;
  Ring* largest = nullptr;
  for (auto& [source, ring] : rings_) {
    if (ring.is_closing) return close(ring);
    const auto idle = static_cast<std::int32_t>(latest_.units() - ring.dormant_since.units());
    if (ring.place != Ring::dormant || ring.is_delegated || idle < about_two_seconds) continue;
    if (ring.name != wire::common_ring) return close(ring);
    if (largest == nullptr || ring.reader.ring().capacity() > largest->reader.ring().capacity())
      largest = &ring;
  }
  return largest == nullptr || largest->reader.ring().capacity() <= spared_capacity ||
         close(*largest);
}

void PairReceiver::report_closed(wire::PeerId source, wire::RingName name, std::uint64_t serial) {
  host_.submit(bytes_of(wire::PairCommand{
      .request = wire::PairRequest::closed, .peer = source, .number = serial, .ring = name}));
}

}  // namespace orrery::core
