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
  const Ends ends{sender.id.slot, command.peer};
  Outlet& outlet = outlets_[ends];
  if (sender_of(ends, outlet) != &sender) outlet = {directory_.find(sender.id)->incarnation};
  if (std::exchange(outlet.has_asked, true)) return false;
  outlet.sends = command.number;
  write(ends, {.step = PairStep::ask, .bytes = command.bytes, .of_sender = outlet.sender});
  return true;
}

void PairOutlets::note_send(const Endpoint& sender, wire::PeerId receiver) {
  const auto found = outlets_.find({sender.id.slot, receiver});
  if (found == outlets_.end()) return;
  ++found->second.sends;
  to_admit_.insert(found->first);
}

void PairOutlets::receive(const Machine& machine, const wire::PairFrame& frame) {
  const Ends ends{frame.sender, {machine.id, frame.receiver}};
  const auto found = outlets_.find(ends);
  if (found == outlets_.end() || found->second.sender != frame.of_sender) return;
  Outlet& outlet = found->second;
  Endpoint* sender = sender_of(ends, outlet);
  if (sender == nullptr) return;
  wire::PairNotice notice{.event = PairEvent::granted,
                          .peer = ends.second,
                          .capacity = static_cast<std::uint32_t>(frame.bytes),
                          .number = frame.number,
                          .incarnation = frame.of_receiver};
  if (frame.step == PairStep::closed) {
    notice.event = PairEvent::closed;
    outlet.has_ring = false;
  } else if (frame.step == PairStep::granted && may_pair(*sender, ends.second) &&
             directory_.find(ends.second)->incarnation == frame.of_receiver &&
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
    if (ends.second.machine != machine.id) return false;
    if (Endpoint* sender = sender_of(ends, outlet)) {
      for (const PairEvent event : {PairEvent::closed, PairEvent::refused})
        endpoints_.notify(*sender, wire::PairNotice{.event = event, .peer = ends.second}, {},
                          false);
    }
    return true;
  });
}

void PairOutlets::flush() {
  absl::erase_if(to_admit_, [&](Ends ends) {
    const auto found = outlets_.find(ends);
    if (found == outlets_.end() || !found->second.has_ring) return true;
    if (!sender_.is_clear(ends.second)) return false;
    const Outlet& outlet = found->second;
    Endpoint* sender = sender_of(ends, outlet);
    if (sender != nullptr && may_pair(*sender, ends.second))
      write(ends, {.step = PairStep::admit, .number = outlet.sends, .of_sender = outlet.sender});
    return true;
  });
  absl::erase_if(to_wake_, [&](Ends ends) {
    if (directory_[ends.second.machine].link.stream.unsent().size() > backlog_for_wake_ups)
      return false;
    write(ends, {.step = PairStep::wake});
    return true;
  });
}

void PairOutlets::tick() {
  absl::erase_if(
      outlets_, [&](const auto& entry) { return sender_of(entry.first, entry.second) == nullptr; });
}

Endpoint* PairOutlets::sender_of(Ends ends, const Outlet& outlet) {
  Endpoint* sender = endpoints_.in(ends.first);
  const bool is_there = sender != nullptr && sender->session &&
                        directory_.find(sender->id)->incarnation == outlet.sender;
  return is_there ? sender : nullptr;
}

void PairOutlets::write(Ends ends, wire::PairFrame frame) {
  frame.sender = ends.first;
  frame.receiver = ends.second.slot;
  links_.reply(directory_[ends.second.machine], frame);
}

}  // namespace orrery::core
