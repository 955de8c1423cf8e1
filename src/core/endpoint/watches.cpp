#include "core/endpoint/watches.hpp"

namespace orrery::core {
namespace {

/// Members of one context.
constexpr std::size_t member_limit = std::size_t{1} << 22;

}  // namespace

bool Watches::watch(Endpoint& endpoint, wire::PeerId peer) {
  const wire::PeerId name = directory_.name_of(peer);
  const Cause obstacle = endpoints_.obstacle(endpoint, peer);
  if (obstacle == Cause::bad_rank && endpoint.matcher.known.size() >= member_limit) return false;
  endpoint.matcher.known.insert(name.packed());
  if (obstacle != Cause::bad_rank) endpoints_.note_acquaintance(endpoint, peer);
  const bool may_wait = obstacle == Cause::none ||
                        (obstacle == Cause::self_stopped && endpoint.quarantine(peer) == nullptr);
  if (may_wait) {
    Machine& machine = directory_[peer.machine];
    machine.link.has_had_post = true;
    links_.want(machine);
  }
  // The matcher has been told of any quarantine.
  if (endpoint.quarantine(peer) == nullptr &&
      (!may_wait || name != peer || directory_.find(peer)->is_done_sending))
    standings_.tell(endpoint, peer);
  return true;
}

/// Whatever has changed since the question, the matcher has been told of.
void Watches::tell_of_leave(Endpoint& endpoint, wire::PeerId peer) {
  const Member* member = directory_.find(peer);
  if (member == nullptr || !member->is_done_sending || endpoint.quarantine(peer) != nullptr) return;
  endpoint.peers.set(peer, &PeerRecord::leaver,
                     KnownLeaver{.incarnation = member->incarnation,
                                 .was_held_back = endpoint.holds.contains(peer.machine)});
  standings_.tell(endpoint, peer);
}

bool Watches::enroll(Endpoint& endpoint, Context context, wire::PeerId peer) {
  const bool all_ranks = peer == wire::any_peer;
  if (!all_ranks && directory_.find(peer) == nullptr) return false;
  ContextMembers& members = endpoint.members[context];
  if (members.size() >= member_limit) return false;
  members.enroll(peer);
  endpoint.unenrolled.erase(peer.machine);
  if (all_ranks) return true;
  if (members.watched && !watch_by_news(peer)) links_.want(directory_[peer.machine]);
  // A new agent learns of a leaver whose slot has been used again only when it is named.
  if (directory_[peer.machine].alias && endpoints_.obstacle(endpoint, peer) == Cause::agent_lost &&
      directory_.find(peer)->state == wire::MemberState::left) {
    endpoint.peers.set(peer, &PeerRecord::is_bygone_leaver, true);
    standings_.tell(endpoint, peer);
  }
  return true;
}

void Watches::dismiss(Endpoint& endpoint, Context context, wire::PeerId peer) {
  const auto found = endpoint.members.find(context);
  if (found == endpoint.members.end()) return;
  found->second.dismiss(peer, 0);
  if (found->second.is_vacant()) endpoint.members.erase(found);
}

/// False if only a link would tell of the peer's failure or leave.
bool Watches::watch_by_news(wire::PeerId peer) {
  if (directory_.is_rank(peer)) return true;
  Member* member = directory_.is_announced(peer) ? directory_.find(peer) : nullptr;
  if (member == nullptr || !directory_.is_untroubled(peer, *member)) return false;
  member->watched_by_news = true;
  directory_[peer.machine].alike.reset();
  return true;
}

void Watches::watch_members(Endpoint& endpoint, Context context) {
  const auto found = endpoint.members.find(context);
  if (found == endpoint.members.end() || std::exchange(found->second.watched, true)) return;
  std::set<wire::MachineId> machines;
  found->second.for_each_named([&](wire::PeerId peer) {
    if (!watch_by_news(peer)) machines.insert(peer.machine);
  });
  for (const wire::MachineId machine : machines) links_.want(directory_[machine]);
}

}  // namespace orrery::core
