#include "rank/collective/farewell_relay.hpp"

#include <algorithm>

#include "core/collective/topology.hpp"
#include "rank/collective/whereabouts.hpp"

namespace orrery::rank {
namespace {

bool has_digest(const Members& members, std::uint64_t job, wire::Digest digest) {
  for (Rank rank{0}; members.has(rank); ++rank.value) {
    const Whereabouts member = whereabouts_of(members, job, rank);
    if (wire::digest_of(member.job, member.place) == digest) return true;
  }
  return false;
}

}  // namespace

bool needs_relays(const Members& members) {
  return members.table.size() > collective::Topology::small_group && members.self != no_rank;
}

std::vector<wire::PeerId> next_to_hear(std::span<const Members* const> groups, std::uint64_t job,
                                       wire::Digest witness) {
  const Members* failed = nullptr;
  for (const Members* group : groups) {
    if (!needs_relays(*group) || (failed != nullptr && failed->size <= group->size)) continue;
    if (has_digest(*group, job, witness)) failed = group;
  }
  std::vector<wire::PeerId> peers;
  for (const Members* group : groups) {
    if ((failed != nullptr && group != failed) || !needs_relays(*group)) continue;
    for (const int rank : collective::Topology::relays(group->size, group->self.load().value))
      peers.push_back(group->table.peer_of(Rank{rank}));
  }
  std::ranges::sort(peers);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  return peers;
}

}  // namespace orrery::rank
