#include "team/protocol/view.hpp"

namespace orrery::team {

SharedView View::founding(int rank_count) {
  auto view = std::make_shared<View>();
  view->entries.assign(rank_count, {.token = first_start});
  view->derive();
  return view;
}

void View::derive() {
  duties.assign(entries.size(), {});
  for (Slot slot = 0; slot < holders.size(); ++slot) {
    duties[holders[slot].front().value].slot = slot;
    for (const Rank holder : holders[slot]) duties[holder.value].holds.push_back(slot);
  }
  members.clear();
  participants.clear();
  for (Rank rank; rank.value < std::ssize(entries); ++rank.value) {
    if (has_member(rank)) members.push_back(rank);
    if (has_participant(rank)) participants.push_back(rank);
  }
}

bool View::is_quorum(std::size_t count, bool includes_first) const {
  return 2 * count > members.size() || (2 * count == members.size() && includes_first);
}

Slot View::heir_of(Slot shard) const {
  return std::uint64_t{shard} * holders.size() / base.shard_count;
}

std::vector<ShardId> View::inherited_by(Slot slot) const {
  const auto first_of = [&](std::uint64_t heir) -> Slot {
    return (heir * base.shard_count + holders.size() - 1) / holders.size();
  };
  std::vector<ShardId> shards;
  for (Slot shard = first_of(slot); shard < first_of(slot + 1); ++shard) {
    shards.push_back({base.id, shard});
  }
  return shards;
}

}  // namespace orrery::team
