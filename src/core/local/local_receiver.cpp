#include "core/local/local_receiver.hpp"

namespace orrery::core {
namespace {

constexpr std::uint64_t no_limit = UINT64_MAX;

/// Passes each record that is left to `take`, for as long as that returns true, and seals the ring.
/// Nothing is released meanwhile, so only a scribbler can keep records coming.
template <typename Take>
void read_and_seal(RingReader& reader, const PairLink& link, Take take) {
  link.header().admitted.store(0);
  const std::uint64_t end = reader.position() + link.memory().capacity();
  while (!reader.try_to_seal() && reader.position() < end && take(reader.read())) continue;
}

}  // namespace

LocalReceiver::~LocalReceiver() {
  for (Ring* ring : rings_)
    read_and_seal(ring->reader, *ring->link, [](ByteView record) { return !record.empty(); });
}

void LocalReceiver::open(const wire::PairReport& report, std::unique_ptr<PairLink> link) {
  if (!link || matcher_.closed()) return;
  if (report.peer.slot.value >= sources_.size()) sources_.resize(report.peer.slot.value + 1);
  Source& source = sources_[report.peer.slot.value];
  inventory_.add_ring_allowance(report.capacity - std::exchange(source.capacity, report.capacity));

  link->header().takes_offers.store(report.offer_limit != 0 && link->can_read_peer());
  const RingReader reader(link->memory().ring());
  link->watch(reader.next_word());
  source.ring = std::make_unique<Ring>(Ring{report.peer, std::move(link), reader});
  rings_.push_back(source.ring.get());
}

void LocalReceiver::seal(wire::Slot source) {
  Ring* ring = ring_from(source);
  if (ring == nullptr) return;
  read_and_seal(ring->reader, *ring->link, [&](ByteView record) {
    return ring->reader.position() <= ring->limit && take_record(*ring, record);
  });
  // Sends that wait for room must now go through the agent.
  ring->link->wake_peer(false);
  remove(*ring);
}

void LocalReceiver::seal_all() {
  while (!rings_.empty()) seal(rings_.back()->source.slot);
}

void LocalReceiver::make_way_for(Envelope& envelope) {
  if (Ring* ring = ring_from(envelope.source.slot); ring != nullptr && ring->reader.ready())
    read(*ring);
  last_agent_ticket_ = envelope.ticket.value;
  if (!envelope.at_sender) envelope.ticket.value += records_read_;
}

void LocalReceiver::admit(wire::Slot source, std::uint32_t sequence) {
  Ring* ring = ring_from(source);
  if (ring == nullptr || !inventory_.rings_have_room()) return;
  ring->limit = no_limit;
  ring->link->header().admitted.store(sequence, std::memory_order_release);
}

void LocalReceiver::read(Ring& ring) {
  PairLink& link = *ring.link;
  const std::uint64_t start = ring.reader.position();
  const std::size_t capacity = link.memory().capacity();
  while (ring.reader.position() - start < capacity) {
    const ByteView record = ring.reader.read();
    if (record.empty()) break;
    // One of the two ranks has scribbled on the ring, which may cost the messages between them.
    if (ring.reader.position() > ring.limit || !take_record(ring, record)) {
      link.header().admitted.store(0);
      return remove(ring);
    }
    if (ring.limit == no_limit && !inventory_.rings_have_room()) shut(ring, start);
  }
  ring.reader.release();
  link.watch(ring.reader.next_word());
  if (ring.reader.position() - start < capacity / 4) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (link.header().wants_room.load(std::memory_order_relaxed)) link.wake_peer(true);
}

bool LocalReceiver::take_record(const Ring& ring, ByteView record) {
  const auto head = take<wire::PairRecord>(record);
  if (!head) return false;
  const bool offered = head->offer != 0;
  ++records_read_;
  Message message{{.tag = head->tag,
                   .immediate = head->immediate,
                   .length = offered ? head->offered_length : record.size(),
                   .proposal = offered ? Protocol::pull : Protocol::eager,
                   .origin = Origin::ring,
                   .at_sender = offered,
                   .ticket = {offered ? head->offer : last_agent_ticket_ + records_read_},
                   .source = ring.source},
                  head->context};
  matcher_.arrive(message, offered ? std::nullopt : std::optional{record});
  return true;
}

/// The sender may fill all but one line of the ring as it was released, and have begun one more
/// record.
void LocalReceiver::shut(Ring& ring, std::uint64_t released) {
  const RingView view = ring.link->memory().ring();
  ring.link->header().admitted.store(0);
  ring.limit = released + RingView::bytes_for(view.capacity, view.record_limit) - cache_line_bytes;
}

void LocalReceiver::remove(Ring& ring) {
  std::erase(rings_, &ring);
  sources_[ring.source.slot.value].ring.reset();
}

}  // namespace orrery::core
