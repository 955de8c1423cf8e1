#include "team/protocol/view.hpp"

#include <map>

namespace orrery::team {

SharedView View::founding(std::vector<int> machine_by_rank) {
  auto view = std::make_shared<View>();
  view->layout = std::make_shared<Layout>(std::move(machine_by_rank));
  view->entries.assign(view->layout->rank_count(), {.token = first_start});
  view->derive();
  return view;
}

void View::derive() {
  duties.assign(entries.size(), {});
  slots_on.assign(layout->machine_count(), 0);
  for (Slot slot = 0; slot < holders.size(); ++slot) {
    ++slots_on[layout->machine_of(holders[slot].front())];
    duties[holders[slot].front().value].slot = slot;
    for (const Rank holder : holders[slot]) duties[holder.value].holds.push_back(slot);
  }
  members.clear();
  participants.clear();
  for (Rank rank; rank.value < std::ssize(entries); ++rank.value) {
    if (has_member(rank)) members.push_back(rank);
    if (has_participant(rank)) participants.push_back(rank);
  }
  has_idle_machine = std::ranges::any_of(
      members, [this](Rank rank) { return slots_on[layout->machine_of(rank)] == 0; });
  std::map<Layout::Block, Rank> speakers;
  for (const Rank rank : participants) {
    for (int level = 1; level <= layout->top_level(); ++level) {
      const auto [speaker, speaks] = speakers.try_emplace(layout->block_of(rank, level), rank);
      if (speaks) continue;
      duties[rank.value].parent = speaker->second;
      duties[speaker->second.value].children.push_back(rank);
      break;
    }
  }
}

bool View::is_quorum(std::size_t count, bool includes_first) const {
  return 2 * count > members.size() || (2 * count == members.size() && includes_first);
}

Slot View::heir_of(Slot shard) const {
  return std::uint64_t{shard} * holders.size() / base.shard_count;
}

std::vector<ShardId> View::dealt_to(Slot slot, const Checkpoint& checkpoint) const {
  const auto first_of = [&](std::uint64_t heir) -> Slot {
    return (heir * checkpoint.shard_count + holders.size() - 1) / holders.size();
  };
  std::vector<ShardId> shards;
  for (Slot shard = first_of(slot); shard < first_of(slot + 1); ++shard) {
    shards.push_back({checkpoint.id, shard});
  }
  return shards;
}

}  // namespace orrery::team
