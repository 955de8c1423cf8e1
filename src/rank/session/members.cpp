#include "rank/session/members.hpp"

#include <bit>
#include <utility>

namespace orrery::rank {

void RankTable::append(wire::PeerId peer) {
  reserve(peers_.size() + 1);
  peers_.push_back(peer);
  enter(Rank{static_cast<std::int32_t>(peers_.size() - 1)});
}

void RankTable::reserve(std::size_t size) {
  if (size > peers_.capacity()) peers_.reserve(std::bit_ceil(size));
  if (2 * size <= index_.size()) return;
  index_ = std::vector(std::bit_ceil(2 * size), no_rank);
  for (Rank rank{0}; std::cmp_less(rank.value, peers_.size()); ++rank.value) enter(rank);
}

void RankTable::enter(Rank rank) {
  if (peer_of(rank) != wire::any_peer) index_[place_of(peer_of(rank))] = rank;
}

}  // namespace orrery::rank
