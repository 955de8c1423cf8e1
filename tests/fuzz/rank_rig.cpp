#include "fuzz/rank_rig.hpp"

#include "core/protocol/pair_broker.hpp"
#include "wire/snapshot.hpp"

namespace orrery::fuzz {
namespace {

using namespace wire;

template <Plain Report>
void tell(PretendedRank& rank, const Report& head, ByteView payload = {}) {
  PretendedRank::Record& record = rank.reports.emplace_back(sizeof(head) + payload.size());
  copy_bytes(record.data(), bytes_of(head));
  copy_bytes(record.data() + sizeof(head), payload);
}

}  // namespace

RankRig::RankRig(std::uint32_t first_capacity) : first_capacity_(first_capacity) {
  for (Slot slot; slot.value < rank_count; ++slot.value) ranks_.emplace_back(PeerId{{}, slot});
}

void RankRig::run_agent() {
  for (PretendedRank& rank : ranks_) {
    for (ByteView record : std::exchange(rank.commands, {})) {
      const auto kind = static_cast<CommandKind>(record.front());
      if (kind == CommandKind::send) pass_on(rank, take<SendCommand>(record).value());
      if (kind == CommandKind::pair) connect(rank, take<PairCommand>(record).value());
    }
  }
}

void RankRig::settle(int rounds) {
  for (; rounds > 0; --rounds) {
    run_agent();
    for (PretendedRank& rank : ranks_) rank.poll();
  }
}

void RankRig::open_ring(PretendedRank& sender, PretendedRank& receiver) {
  receiver.receive(sender.id, 0);
  sender.send(receiver.id, 0);
  settle(1);
}

void RankRig::ask_for_snapshot(PretendedRank& rank) {
  tell(rank, SnapshotReport{.list_limit = 8});
}

void RankRig::throw_out(const PretendedRank& rank) {
  thrown_out_ = &rank;
  const PeerReport loss{
      .change = PeerChange::lost, .cause = Cause::peer_died, .peer = rank.id, .serial = 1};
  for (PretendedRank& other : ranks_) {
    if (&other != &rank) tell(other, loss);
  }
}

void RankRig::pass_on(PretendedRank& sender, const SendCommand& command) {
  PretendedRank& receiver = ranks_[command.peer.slot.value];
  const bool delivered = are_in_touch(sender, receiver);
  if (delivered) {
    tell(receiver,
         ArrivalReport{.has_payload = 1,
                       .source = sender.id,
                       .sequence = command.sequence,
                       .immediate = command.immediate,
                       .length = command.buffer.length,
                       .ticket = {++last_ticket_}},
         sender.requests[command.request.value].buffer);
  }
  tell(sender, CompletionReport{.cause = delivered ? Cause::none : Cause::peer_died,
                                .request = command.request,
                                .peer = command.peer});
}

void RankRig::connect(PretendedRank& sender, const PairCommand& command) {
  PretendedRank& receiver = ranks_[command.receiver.value];
  PairReport report{.sends = 1, .peer = receiver.id};
  if (!are_in_touch(sender, receiver)) return tell(sender, report);

  std::shared_ptr<PairFile>& ring = rings_[sender.id.slot.value][receiver.id.slot.value];
  const std::size_t wanted = ring ? ring->memory().capacity() * 4 : first_capacity_;
  report.capacity = std::min<std::uint32_t>(wanted, largest_pair_ring);
  // A ring that may not grow is the one that fills up.
  report.may_grow = !ring && report.capacity < largest_pair_ring;
  report.offer_limit = core::PairBroker::offer_limit;
  ring = std::make_shared<PairFile>(report.capacity);
  sender.handed_rings.push_back({ring, &receiver});
  tell(sender, report);
  report.sends = 0;
  report.peer = sender.id;
  receiver.handed_rings.push_back({ring, &sender});
  tell(receiver, report);
}

}  // namespace orrery::fuzz
