#include "core/bypass/pair_sender.hpp"

namespace orrery::core {
namespace {

/// Each refusal doubles the number of messages before the next request, up to this many times.
constexpr std::uint32_t most_doublings = 8;
constexpr std::uint32_t most_vain_offers = 8;

constexpr std::uint64_t most_bytes_before_waiting = 4 * mebibyte;
/// The agent takes as long for a message as for so many of its bytes.
constexpr std::uint64_t bytes_worth_a_message = kibibyte;
/// What a message loses if it takes the way through the agent.
constexpr Duration cost_of_agent = 20us;

Duration time_to_copy(std::uint64_t bytes) {
  return std::chrono::nanoseconds(bytes / 4);
}

constexpr std::uint64_t capacity_for_chunks = 256 * kibibyte;
constexpr std::size_t longest_chunk = 32 * kibibyte;

}  // namespace

PairSender::Pair& PairSender::choose_for(const wire::SendCommand& command) {
  // Past this, the contexts that have no ring are forgotten.
  constexpr std::size_t most_of_contexts = 4096;
  Pair& common = pair_with(command.peer);
  const wire::RingName name = wire::ring_of(command.context);
  if (name == wire::common_ring) return common;
  Pair* own = find(command.peer, name);
  if (own == nullptr) {
    const auto is_idle = [](const auto& each) {
      return !each.second->writer && !each.second->has_asked;
    };
    if (of_contexts_.size() >= most_of_contexts) absl::erase_if(of_contexts_, is_idle);
    auto made = reserve::make_unique<Pair>(Pair{command.peer, name, messages_before_ring_});
    own = (of_contexts_[{command.peer.packed(), name.value}] = std::move(made)).get();
  }
  if (!own->writer) want(*own, 0);
  return own->writer || own->has_asked ? *own : common;
}

void PairSender::give_up(const wire::SendCommand& command, Route route) {
  Pair& pair = *in_use(command);
  if (route == Route::behind) {
    pair.bypassed_bytes = 0;
    pair.bytes_before_waiting = std::min(2 * pair.bytes_before_waiting, most_bytes_before_waiting);
  }
  pair.has_overflowed |= route == Route::no_room;
  want_larger(pair);
}

/// A receiver that sends too begins to read once it has filled its own ring. One that has let this
/// ring overflow, and has made no room since, is away.
Duration PairSender::patience(const wire::SendCommand& command, Route route) const {
  const Pair& pair = *in_use(command);
  if (route == Route::behind) return cost_of_agent + time_to_copy(pair.bypassed_bytes);
  return pair.has_overflowed ? Duration{}
                             : cost_of_agent + time_to_copy(pair.writer->ring().capacity());
}

void PairSender::want_larger(Pair& pair) {
  const std::uint64_t capacity = pair.writer->ring().capacity();
  if (pair.has_overflowed && capacity < wire::PairRing::largest) want(pair, 2 * capacity);
}

/// A receiver that computes is not waited for.
PairSender::Route PairSender::bypass(Pair& pair, std::size_t length) {
  if (pair.bypassed_bytes < pair.bytes_before_waiting) {
    pair.bypassed_bytes += bytes_worth_a_message + length;
  } else if (pair.writer->is_empty() || pair.memory->peer_is_attentive()) {
    return Route::behind;
  }
  want_larger(pair);
  return Route::agent;
}

PairSender::Prospect PairSender::prospect_of_offer(const wire::SendCommand& command) {
  if (command.protocol != Protocol::automatic || command.buffer.length > longest_offer)
    return Prospect::none;
  Pair& pair = has_own_ring(command) ? *in_use(command) : pair_with(command.peer);
  if (suits(command, command.buffer.length) &&
      (!pair.writer || command.buffer.length <= pair.writer->ring().payload_limit())) {
    return Prospect::none;
  }
  if (!pair.writer) want(pair, 0);
  // A ring that is shut is waited for, or a stream of such sends would never get back to it.
  if (!pair.writer || !(is_open(pair, command.context) || pair.memory->peer_is_attentive()))
    return Prospect::none;
  if (needs_pool(command) && pair.writer->ring().header().reads_pool == 0) return Prospect::none;
  if (pair.until_offering == 0)
    return pair.vain_offers == 0 && is_open(pair, command.context) ? Prospect::good
                                                                   : Prospect::doubtful;
  --pair.until_offering;
  return Prospect::none;
}

void PairSender::end_offer(const PairOffer& offer) {
  if (Pair* pair = named(offer.peer, offer.ring); pair != nullptr && pair->memory == offer.memory)
    pair->has_offer = false;
}

/// One setback costs nothing more. Each further one doubles the number of sends until the next try.
void PairSender::note_outcome(const wire::SendCommand& command, bool was_accepted) {
  Pair* pair = in_use(command);
  if (pair == nullptr) return;
  pair->vain_offers = was_accepted ? 0 : std::min(pair->vain_offers + 1, most_vain_offers);
  pair->until_offering = (1U << pair->vain_offers) / 4;
}

Duration PairSender::patience_with_offer(std::size_t length) {
  return cost_of_agent + time_to_copy(length);
}

void PairSender::note_long_message(wire::PeerId peer) {
  Pair& pair = pair_with(peer);
  if (!pair.writer || pair.writer->ring().capacity() < capacity_for_chunks)
    want(pair, capacity_for_chunks, usual_messages_before_ring / 2);
}

/// A quarter of the ring is left to messages.
std::size_t PairSender::room_for_chunk(wire::PeerId peer) {
  Pair* pair = find(peer);
  if (pair == nullptr || !pair->writer) return 0;
  const std::size_t capacity = pair->writer->ring().capacity();
  const std::size_t length = std::min(capacity / 8, longest_chunk);
  return pair->writer->has_room(length + capacity / 4) ? length : 0;
}

template <typename Read>
bool PairSender::write_aside(wire::PeerId peer, const wire::PairEnvelope& envelope,
                             std::size_t length, Read read) {
  Pair* pair = find(peer);
  if (pair == nullptr || !pair->writer || length > pair->writer->ring().payload_limit() ||
      !pair->writer->has_room(length)) {
    return false;
  }
  const auto outcome = pair->writer->fill(envelope, length, read);
  return outcome == Outcome::published || follow_up(*pair, outcome) == Route::ring;
}

bool PairSender::write_aside(wire::PeerId peer, const wire::PairEnvelope& envelope,
                             wire::Extent bytes) {
  return write_aside(peer, envelope, bytes.length, [&](ByteSpan part, std::size_t from) {
    return host_.read_buffer(bytes.address + from, part);
  });
}

bool PairSender::send_chunk(wire::PeerId peer, std::uint64_t serial, std::uint64_t offset,
                            wire::Extent bytes) {
  return write_aside(peer, {.kind = wire::PairRecord::chunk, .tag = {serial}, .immediate = offset},
                     bytes);
}

bool PairSender::may_ask(wire::PeerId owner) {
  if (!is_neighbour(owner)) return false;
  Pair& pair = pair_with(owner);
  if (!pair.writer) want(pair, 0);
  return pair.writer && pair.memory->peer_is_attentive();
}

bool PairSender::ask(wire::PeerId owner, Tag serial, ByteView request) {
  return write_aside(owner, {.kind = wire::PairRecord::read, .tag = serial}, request.size(),
                     [&](ByteSpan part, std::size_t from) {
                       copy_bytes(part.data(), request.subspan(from, part.size()));
                       return true;
                     });
}

/// The reader has waited long enough for its own ring, so one for the answers is asked for at once.
void PairSender::answer(wire::PeerId reader, Tag serial, wire::Extent bytes) {
  const wire::PairEnvelope envelope{.kind = wire::PairRecord::data, .tag = serial};
  if (write_aside(reader, envelope, bytes)) return;
  write_aside(reader, envelope, {});
  Pair& pair = pair_with(reader);
  if (!pair.writer || bytes.length > pair.writer->ring().payload_limit())
    want(pair, wire::PairRing::payloads_in_a_ring * bytes.length, usual_messages_before_ring);
}

void PairSender::wake(wire::PeerId peer, wire::RingName name) {
  host_.submit(
      bytes_of(wire::PairCommand{.request = wire::PairRequest::wake, .peer = peer, .ring = name}));
}

bool PairSender::shares_pool_with(wire::PeerId peer) {
  Pair& pair = pair_with(peer);
  if (pair.writer) return pair.writer->ring().header().reads_pool != 0;
  want(pair, 0, messages_before_ring_);
  return false;
}

void PairSender::apply(const wire::PairNotice& notice) {
  Pair* pair = named(notice.peer, notice.ring);
  if (pair == nullptr) return;
  if (notice.event != wire::PairEvent::refused) drop_ring(*pair);
  if (notice.event != wire::PairEvent::closed) pair->has_asked = false;
  if (notice.event == wire::PairEvent::granted) {
    pair->incarnation = notice.incarnation;
    pair->memory = host_.map_ring(notice);
    if (pair->memory) pair->writer.emplace(wire::PairRing(pair->memory->start(), notice.capacity));
    // Its earlier ring may be unread, so the context must not go back to the common one as it is.
    if (!pair->memory && notice.ring != wire::common_ring) drop_rings(notice.peer);
  }
  const bool has_succeeded = notice.event == wire::PairEvent::granted && pair->memory;
  if (!has_succeeded) pair->refusals = std::min(pair->refusals + 1, most_doublings);
  pair->until_asking = messages_before_ring_ << (has_succeeded ? 0 : pair->refusals);
}

void PairSender::drop_rings(wire::PeerId peer) {
  if (Pair* common = find(peer)) drop_ring(*common);
  for (const auto& [key, pair] : of_contexts_) {
    if (pair->peer == peer) drop_ring(*pair);
  }
}

void PairSender::drop_ring(Pair& pair) {
  pair.writer.reset();
  pair.memory.reset();
  pair.has_offer = pair.has_overflowed = false;
}

PairSender::Pair& PairSender::add(wire::PeerId peer) {
  const std::size_t place = place_of(peer);
  if (place >= pairs_.size()) pairs_.resize(place + 1);
  pairs_[place] =
      reserve::make_unique<Pair>(Pair{.peer = peer, .until_asking = messages_before_ring_});
  return *pairs_[place];
}

void PairSender::want(Pair& pair, std::uint64_t capacity, std::uint32_t weight) {
  if (pair.has_asked) return;
  pair.until_asking -= std::min(pair.until_asking, weight);
  if (pair.until_asking > 0) return;
  pair.has_asked = true;
  host_.submit(bytes_of(wire::PairCommand{.request = wire::PairRequest::ring,
                                          .peer = pair.peer,
                                          .number = pair.sends_through_agent,
                                          .bytes = capacity,
                                          .ring = pair.name}));
}

PairSender::Route PairSender::follow_up(Pair& pair, Outcome outcome) {
  if (outcome == Outcome::sealed) drop_ring(pair);
  if (outcome != Outcome::must_wake) return Route::agent;
  wake(pair.peer, pair.name);
  return Route::ring;
}

}  // namespace orrery::core
