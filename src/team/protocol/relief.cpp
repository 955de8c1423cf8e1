#include "team/protocol/relief.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace orrery::team {
namespace {

/// The default budgets of like machines differ a little.
bool has_room_of(const Promise& spare, const Promise& owner) {
  return spare.checkpoint_bytes >= owner.checkpoint_bytes - owner.checkpoint_bytes / 64;
}

/// The racks of the other holders of the shards that these hold, without their own.
std::set<int> racks_beside(std::span<Location* const> holders, const View& view,
                           std::map<Rank, int>& racks) {
  std::set<int> found;
  for (const Location* holder : holders) {
    for (const Slot slot : view.duties[holder->rank.value].holds) {
      for (const Rank other : view.holders[slot]) found.insert(racks[other]);
    }
  }
  found.erase(holders.front()->rack);
  return found;
}

}  // namespace

std::map<int, double> much_above_typical(std::map<int, double> losses) {
  if (losses.empty()) return {};
  std::vector<double> sorted;
  sorted.reserve(losses.size());
  for (const auto& [machine, loss] : losses) sorted.push_back(loss);
  std::ranges::sort(sorted);
  const double least = sorted[(sorted.size() - 1) / 2] + loss_worth_a_change;
  std::erase_if(losses, [&](const auto& entry) { return entry.second < least; });
  return losses;
}

std::vector<Rank> slow_among(const View& view, const Promises& promises, const Shape& shape) {
  if (view.number > 0 || promises.empty()) return view.slow;
  std::map<int, double> losses;
  for (std::uint32_t index = 0; const auto& [rank, promise] : promises) {
    // Spares that are short of room must not work for that reason.
    if (index++ >= shape.slots && !has_room_of(promise, promises.begin()->second)) return {};
    losses[promise.machine] = std::max(losses[promise.machine], promise.lost_at_start / 1000.0);
  }
  losses = much_above_typical(std::move(losses));
  std::vector<Rank> slow;
  for (const auto& [rank, promise] : promises) {
    if (losses.contains(promise.machine)) slow.push_back(rank);
  }
  std::ranges::stable_sort(slow, {}, [&](Rank rank) { return losses[promises.at(rank).machine]; });
  return slow;
}

std::vector<Relief> relieve(const View& view, std::span<Location> owners,
                            std::span<Location> spares, const Promises& promises) {
  const auto asker =
      std::ranges::find_if(promises, [](const auto& entry) { return !entry.second.slow.empty(); });
  if (asker == promises.end()) return {};
  std::map<int, std::vector<Location*>> working;
  std::map<int, std::vector<Location*>> idle;
  std::map<Rank, int> racks;
  for (const auto& [rank, promise] : promises) racks[rank] = promise.rack;
  for (Location& owner : owners) working[owner.machine].push_back(&owner);
  for (Location& spare : spares) {
    if (!working.contains(spare.machine)) idle[spare.machine].push_back(&spare);
  }
  std::vector<Relief> reliefs;
  for (const int machine : asker->second.slow) {
    const std::vector<Location*> slots = std::exchange(working[machine], {});
    if (slots.empty()) continue;
    const auto fits = [&](const Location* owner, const Location* spare) {
      return has_room_of(promises.at(spare->rank), promises.at(owner->rank));
    };
    const std::set<int> taken = racks_beside(slots, view, racks);
    std::vector<Location*>* best = nullptr;
    for (const int sound : asker->second.sound) {
      std::vector<Location*>& others = idle[sound];
      if (!std::ranges::equal(slots, others | std::views::take(slots.size()), fits)) continue;
      const bool keeps_apart = !taken.contains(others.front()->rack);
      if (best == nullptr || keeps_apart) best = &others;
      if (keeps_apart) break;
    }
    if (best == nullptr) continue;
    for (auto spare = best->begin(); Location * owner : slots) {
      reliefs.push_back({owner->rank, (*spare)->rank});
      racks[owner->rank] = (*spare)->rack;
      std::swap(*owner, **spare++);
    }
    best->clear();
  }
  return reliefs;
}

std::optional<std::vector<std::vector<Rank>>> exchange_holders(const View& view,
                                                               std::span<const Relief> reliefs,
                                                               std::span<const Location> owners,
                                                               std::span<const Location> spares,
                                                               Spread spread) {
  if (reliefs.empty() || view.holders.size() != owners.size()) return std::nullopt;
  std::map<Rank, Location> successors;
  for (const auto locations : {owners, spares}) {
    for (const Location& location : locations) successors[location.rank] = location;
  }
  for (const auto& [from, to] : reliefs) std::swap(successors[from], successors[to]);
  std::vector<std::vector<Rank>> holders(owners.size());
  for (Slot slot = 0; slot < owners.size(); ++slot) {
    std::vector<Location> places;
    for (const Rank holder : view.holders[slot]) {
      if (!successors.contains(holder)) return std::nullopt;
      holders[slot].push_back(places.emplace_back(successors[holder]).rank);
    }
    if (places.front().rank != owners[slot].rank) return std::nullopt;
    if (spread_among(places, view.shape.copies) != spread) return std::nullopt;
  }
  return holders;
}

}  // namespace orrery::team
