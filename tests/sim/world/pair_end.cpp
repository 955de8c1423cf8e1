#include "sim/world/pair_end.hpp"

#include <ranges>

#include "sim/world/world.hpp"

namespace orrery::sim {

PairEnd::PairEnd(World& world, Process& owner, Process& peer, std::shared_ptr<PairPages> pages,
                 std::vector<PairEnd*>& ends)
    : PairLink(pages->memory(), peer.library().threads().status()),
      world_(world),
      owner_(owner),
      peer_(peer),
      pages_(std::move(pages)),
      ends_(ends) {
  ends_.push_back(this);
}

PairEnd::~PairEnd() {
  if (has_record()) world_.paths.count(Path::seal_with_records);
  std::erase(ends_, this);
}

Load PairEnd::unread() const {
  Load load;
  if (!receives()) return load;
  const RingView ring = memory().ring();
  for (std::uint64_t position = reinterpret_cast<const std::byte*>(watched_) - ring.bytes;
       is_record(ring.word_at(position)); position += RingView::footprint(ring.word_at(position))) {
    load += {1, wire::charge_for(ring.word_at(position) - sizeof(wire::PairRecord))};
  }
  return load;
}

void PairEnd::note_writes() {
  const bool full = !receives() && header().wants_room.load();
  if (!std::exchange(was_full_, full) && full) world_.paths.count(Path::full_ring);
  peer_.library().threads().note_write();
}

void PairEnd::maybe_interrupt_write() {
  if (receives() || !world_.random().percent(world_.ranks.interruptions)) return;
  if (peer_.library().takes_calls_at_once()) peer_.library().drain();
}

bool PairEnd::can_read_peer() {
  if (!world_.random().percent(world_.ranks.unreadable)) return peer_is_alive();
  world_.paths.count(Path::unreadable_sender);
  return false;
}

Cause PairEnd::read_peer(std::uint64_t from, wire::Extent into) {
  const auto landing = owner_.writable(into);
  if (!landing) return Cause::bad_buffer;
  owner_.library().count_copy(into.length);
  if (world_.random().percent(world_.ranks.interruptions) && interrupt_copy(from)) {
    world_.paths.count(Path::withdrawal_during_copy);
    // The sender has put something else in its buffer by now.
    copy_bytes(landing->data(), stretch_of_tape(world_.random(), into.length));
    return Cause::none;
  }
  const auto source = peer_is_alive() ? peer_.readable({from, into.length}) : std::nullopt;
  if (!source) return Cause::message_withdrawn;
  copy_bytes(landing->data(), *source);
  return Cause::none;
}

void PairEnd::ring_doorbell() {
  world_.paths.count(Path::doorbell);
  peer_.library().threads().ring_doorbell();
}

std::uint64_t PairEnd::answers() const {
  std::uint64_t sum = header().released + (std::uint64_t{header().admitted} << 32);
  for (const wire::Offer& offer : header().offers) sum += offer.answered;
  return sum;
}

bool PairEnd::interrupt_copy(std::uint64_t address) {
  if (!peer_.library().takes_calls_at_once()) return false;
  for (Operation* send : peer_.pending | std::views::values) {
    if (address - send->buffer.address >= send->buffer.length) continue;
    peer_.cancel(*send, true);
    return send->done();
  }
  return false;
}

}  // namespace orrery::sim
