#include "core/brokers/pair_outlets.hpp"

namespace orrery::core {
namespace {

using wire::PairEvent;
using wire::PairStep;

/// While a stream has so much unsent, wake-ups wait, and those of one pair become one.
constexpr std::size_t backlog_for_wake_ups = mebibyte;

}  // namespace

/// An endpoint in a slot that has been used before goes by another name, and gets no rings.
bool PairOutlets::may_pair(Endpoint& endpoint, wire::PeerId peer) {
  return endpoints_.seat_of(endpoint).member.state == wire::MemberState::present &&
         endpoints_.obstacle(endpoint, peer) == Cause::none && directory_.name_of(peer) == peer &&
         directory_.name_of(endpoint.id) == endpoint.id;
}

bool PairOutlets::ask(Endpoint& sender, const wire::PairCommand& command) {
  if (!may_pair(sender, command.peer)) return false;
  Machine& machine = directory_[command.peer.machine];
  links_.want(machine);
  if (!machine.link.wanted()) return false;
  const Ends ends{sender.id.slot, command.peer, command.ring};
  Outlet& outlet = outlets_[ends];
  if (attached(ends.sender, outlet.sender) != &sender)
    outlet = {directory_.find(sender.id)->incarnation};
  if (std::exchange(outlet.has_asked, true)) return false;
  outlet.sends = command.number;
  write(ends, {.step = PairStep::ask, .bytes = command.bytes, .of_sender = outlet.sender});
  return true;
}

void PairOutlets::note_send(const Endpoint& sender, wire::PeerId receiver, wire::RingName name) {
  const auto found = outlets_.find({sender.id.slot, receiver, name});
  if (found == outlets_.end()) return;
  ++found->second.sends;
  to_admit_.insert(found->first);
}

void PairOutlets::receive(const Machine& machine, const wire::PairFrame& frame) {
  const Ends ends{frame.sender, {machine.id, frame.receiver}, frame.ring};
  const auto found = outlets_.find(ends);
  if (found == outlets_.end() || found->second.sender != frame.of_sender) return;
  Outlet& outlet = found->second;
  Endpoint* sender = attached(ends.sender, outlet.sender);
  if (sender == nullptr) return;
  wire::PairNotice notice{.event = PairEvent::granted,
                          .peer = ends.receiver,
                          .capacity = static_cast<std::uint32_t>(frame.bytes),
                          .number = frame.number,
                          .incarnation = frame.of_receiver,
                          .ring = ends.ring};
  if (frame.step == PairStep::closed) {
    notice.event = PairEvent::closed;
    outlet.has_ring = false;
  } else if (frame.step == PairStep::granted && may_pair(*sender, ends.receiver) &&
             directory_.find(ends.receiver)->incarnation == frame.of_receiver &&
             environment_.host.share_ring_end(*sender->session, notice)) {
    outlet.has_ring = true;
    to_admit_.insert(ends);
  } else {
    notice.event = PairEvent::refused;
  }
  outlet.has_asked &= frame.step == PairStep::closed;
  if (!outlet.has_ring && !outlet.has_asked) outlets_.erase(found);
  endpoints_.notify(*sender, notice, {}, false);
}

void PairOutlets::note_link_lost(const Machine& machine) {
  absl::erase_if(outlets_, [&](const auto& entry) {
    const auto& [ends, outlet] = entry;
    if (ends.receiver.machine != machine.id) return false;
    if (Endpoint* sender = attached(ends.sender, outlet.sender)) {
      for (const PairEvent event : {PairEvent::closed, PairEvent::refused}) {
        const wire::PairNotice notice{.event = event, .peer = ends.receiver, .ring = ends.ring};
        endpoints_.notify(*sender, notice, {}, false);
      }
    }
    return true;
  });
}

void PairOutlets::flush() {
  absl::erase_if(to_admit_, [&](Ends ends) {
    const auto found = outlets_.find(ends);
    if (found == outlets_.end() || !found->second.has_ring) return true;
    if (!sender_.is_clear(ends.receiver)) return false;
    const Outlet& outlet = found->second;
    Endpoint* sender = attached(ends.sender, outlet.sender);
    if (sender != nullptr && may_pair(*sender, ends.receiver))
      write(ends, {.step = PairStep::admit, .number = outlet.sends, .of_sender = outlet.sender});
    return true;
  });
  absl::erase_if(to_wake_, [&](Ends ends) {
    if (directory_[ends.receiver.machine].link.stream.unsent().size() > backlog_for_wake_ups)
      return false;
    write(ends, {.step = PairStep::wake});
    return true;
  });
}

void PairOutlets::tick() {
  absl::erase_if(outlets_, [&](const auto& entry) {
    return attached(entry.first.sender, entry.second.sender) == nullptr;
  });
}

Endpoint* PairOutlets::attached(wire::Slot slot, Incarnation start) {
  Endpoint* sender = endpoints_.in(slot);
  const bool is_there =
      sender != nullptr && sender->session && directory_.find(sender->id)->incarnation == start;
  return is_there ? sender : nullptr;
}

void PairOutlets::write(Ends ends, wire::PairFrame frame) {
  frame.sender = ends.sender;
  frame.receiver = ends.receiver.slot;
  frame.ring = ends.ring;
  links_.reply(directory_[ends.receiver.machine], frame);
}

}  // namespace orrery::core
