#include "team/protocol/planner.hpp"

#include <algorithm>
#include <set>

#include "team/protocol/placement.hpp"

namespace orrery::team {
namespace {

using Machines = std::set<std::int32_t>;

/// For each machine, those that it can't reach or that can't reach it. Both ends have answered.
class Cuts {
 public:
  /// An unreliable path counts as cut if the age of its last failure is below `age_limit`.
  Cuts(const Promises& promises, std::uint64_t age_limit) {
    for (const auto& entry : promises) {
      const Promise& promise = entry.second;
      ++sizes_[promise.machine];
      const auto add = [&](Rank suspect) {
        const auto other = promises.find(suspect);
        if (other == promises.end() || other->second.machine == promise.machine) return;
        ends_[promise.machine].insert(other->second.machine);
        ends_[other->second.machine].insert(promise.machine);
      };
      std::ranges::for_each(promise.suspects, add);
      for (const Doubt& doubt : promise.unreliable) {
        if (doubt.age_milliseconds < age_limit) add(doubt.peer);
      }
    }
  }

  [[nodiscard]] bool separate(const Promise& one, const Promise& other) const {
    const auto found = ends_.find(one.machine);
    return found != ends_.end() && found->second.contains(other.machine);
  }

  /// A greedy vertex cover: machines without which no cut remains. It spares the `favoured`
  /// machines if it can, and then those with the fewest cuts for each of their processes.
  [[nodiscard]] Machines cover(const Machines& favoured) const {
    std::vector<std::int32_t> order;
    order.reserve(ends_.size());
    for (const auto& [machine, others] : ends_) order.push_back(machine);
    std::ranges::stable_sort(order, {}, [&](std::int32_t machine) {
      return std::pair(!favoured.contains(machine),
                       static_cast<double>(ends_.at(machine).size()) / sizes_.at(machine));
    });
    Machines covered;
    for (const std::int32_t machine : order) {
      if (covered.contains(machine)) continue;
      covered.insert(ends_.at(machine).begin(), ends_.at(machine).end());
    }
    return covered;
  }

 private:
  std::map<std::int32_t, Machines> ends_;
  std::map<std::int32_t, int> sizes_;
};

Slot slot_of(const View& view, const Promise& promise) {
  return view.names(promise.rank, promise.token) ? view.duties[promise.rank.value].slot : no_slot;
}

/// Nothing if no participant has answered, since only they know how far the work has come.
std::optional<Checkpoint> choose_base(const View& view, const Promises& promises) {
  if (view.participants.empty()) return view.base;
  const Promise* least = nullptr;
  bool labels_differ = false;
  for (const auto& [rank, promise] : promises) {
    if (!view.names(rank, promise.token) || !view.has_participant(rank)) continue;
    if (least == nullptr || promise.ready.id < least->ready.id) {
      least = &promise;
      labels_differ = false;
    } else if (promise.ready.id == least->ready.id) {
      labels_differ |= promise.ready.label != least->ready.label;
    }
  }
  if (least == nullptr) return std::nullopt;
  // A checkpoint to which the slots gave different steps can't have been confirmed.
  return labels_differ ? least->confirmed : least->ready;
}

/// If all the slots that answer have recorded an agreement, its call may have succeeded at a slot
/// that is lost. If one has not, the call has succeeded nowhere.
Agreement choose_agreement(const View& view, const Promises& promises) {
  std::optional<Agreement> least;
  for (const auto& [rank, promise] : promises) {
    if (slot_of(view, promise) == no_slot) continue;
    least = std::min(least.value_or(promise.agreed), promise.agreed);
  }
  return least.value_or(view.agreed);
}

using Sources = std::vector<std::vector<const Promise*>>;

/// For each shard of the base, the processes that have it.
Sources sources_of(const Checkpoint& base, const Promises& promises) {
  Sources sources(base.shard_count);
  for (const auto& [rank, promise] : promises) {
    for (const ShardId shard : promise.held) {
      if (shard.checkpoint != base.id || shard.slot >= sources.size()) continue;
      sources[shard.slot].push_back(&promise);
    }
  }
  return sources;
}

struct Assignment {
  std::vector<Location> owners;  ///< By slot.
  std::vector<Location> spares;
  std::vector<Rank> barred;
};

Assignment assign(const View& view, const Promises& promises, const Machines& barred,
                  std::size_t wanted) {
  Assignment assignment{.owners = std::vector<Location>(view.holders.size(), {no_rank})};
  assignment.owners.resize(std::max(wanted, view.holders.size()), {no_rank});
  for (const auto& [rank, promise] : promises) {
    if (barred.contains(promise.machine)) {
      assignment.barred.push_back(rank);
      continue;
    }
    const Slot slot = slot_of(view, promise);
    (slot == no_slot ? assignment.spares.emplace_back() : assignment.owners[slot]) = {
        rank, promise.machine, promise.rack};
  }
  auto spare = assignment.spares.begin();
  for (Location& owner : assignment.owners) {
    if (owner.rank == no_rank && spare != assignment.spares.end()) owner = *spare++;
  }
  assignment.spares.erase(assignment.spares.begin(), spare);
  std::erase_if(assignment.owners, [](const Location& owner) { return owner.rank == no_rank; });
  return assignment;
}

/// The sets of machines that a view may leave idle, best first. The first leaves the machines that
/// have slots in place, the second leaves the most processes, and the last bars the other ends.
std::vector<Machines> covers_of(const Cuts& cuts, const View& view, const Promises& promises) {
  Machines working;
  for (const auto& [rank, promise] : promises) {
    if (slot_of(view, promise) != no_slot) working.insert(promise.machine);
  }
  const Machines steady = cuts.cover(working);
  if (steady.empty()) return {steady};
  return {steady, cuts.cover({}), cuts.cover(steady)};
}

bool is_short(const View& next, const Promises& promises) {
  const auto lacks_copies = [&](const std::vector<Rank>& holders) {
    std::set<std::int32_t> racks;
    for (const Rank holder : holders) racks.insert(promises.at(holder).rack);
    return racks.size() < next.shape.copies;
  };
  return next.holders.size() < next.shape.slots || std::ranges::any_of(next.holders, lacks_copies);
}

/// Brings each shard of the base to the holders of the slot that inherits it. Returns false if one
/// of them is cut off from every process that has the shard.
bool plan_transfers(View& next, const Sources& sources, const Promises& promises,
                    const Cuts& cuts) {
  std::map<Rank, int> load;
  for (Slot shard = 0; shard < sources.size(); ++shard) {
    for (const Rank holder : next.holders[next.heir_of(shard)]) {
      const Promise& receiver = promises.at(holder);
      if (std::ranges::count(sources[shard], &receiver) > 0) continue;
      const Promise& source = *std::ranges::min(sources[shard], {}, [&](const Promise* candidate) {
        return std::pair(cuts.separate(*candidate, receiver), load[candidate->rank]);
      });
      if (cuts.separate(source, receiver)) return false;
      ++load[source.rank];
      next.transfers.push_back({shard, source.rank, holder});
    }
  }
  return true;
}

/// Fills in the fields of `next` that say how it differs from its predecessor.
void compare(const View& view, const Promises& promises, View& next) {
  std::set<Rank> lost;
  if (next.base.id == view.base.id) lost.insert(view.lost.begin(), view.lost.end());
  for (const auto& holders : view.holders) {
    const Rank owner = holders.front();
    const bool survives = next.names(owner, view.entries[owner.value].token);
    if (!survives || next.duties[owner.value].slot == no_slot) lost.insert(owner);
  }
  next.lost.assign(lost.begin(), lost.end());
  const bool unchanged =
      next.holders == view.holders &&
      std::ranges::equal(next.entries, view.entries, {}, &View::Entry::token, &View::Entry::token);
  if (!unchanged) return;
  // A repair that changes nothing, as under a lasting cut, is tried less and less often.
  next.repair_after = std::min(2 * view.repair_after, 1U << 20);
  const bool saw_fault =
      std::ranges::any_of(promises, [](const auto& entry) { return entry.second.saw_fault; });
  if (!saw_fault && next.base.id == view.base.id) next.futile_views = view.futile_views + 1;
  if (next.futile_views >= futile_view_limit) next.outcome = Ending::no_progress;
}

tl::expected<SharedView, Ending> plan_around(const Cuts& cuts, const View& view,
                                             const Promises& promises, const Shape& shape) {
  const std::optional<Checkpoint> base = choose_base(view, promises);
  if (!base) return tl::unexpected(Ending::checkpoint_lost);
  const Sources sources = sources_of(*base, promises);
  if (std::ranges::any_of(sources, [](const auto& holders) { return holders.empty(); })) {
    return tl::unexpected(Ending::checkpoint_lost);
  }

  auto next =
      std::make_shared<View>(View{.number = view.number + 1, .shape = shape, .base = *base});
  next->agreed = choose_agreement(view, promises);
  next->entries.resize(view.entries.size());
  for (const auto& [rank, promise] : promises) {
    next->entries[rank.value] = {promise.token, promise.address};
  }
  if (base->label.last) {
    next->outcome = Ending::finished;
    next->derive();
    return next;
  }

  std::shared_ptr<View> best;
  Ending obstacle = Ending::too_few_members;
  for (const Machines& barred : covers_of(cuts, view, promises)) {
    const Assignment assignment = assign(view, promises, barred, shape.slots);
    if (assignment.owners.size() < (best ? best->holders.size() + 1 : shape.fewest_slots)) continue;
    auto candidate = std::make_shared<View>(*next);
    candidate->holders = place_copies(assignment.owners, assignment.spares, shape.copies);
    if (!barred.empty() && is_short(*candidate, promises)) candidate->needed = assignment.barred;
    if (plan_transfers(*candidate, sources, promises, cuts)) best = std::move(candidate);
    obstacle = Ending::checkpoint_lost;
  }
  if (!best) return tl::unexpected(obstacle);
  best->derive();
  compare(view, promises, *best);
  return best;
}

}  // namespace

tl::expected<SharedView, Ending> plan_successor(const View& view, const Promises& promises,
                                                const Shape& shape) {
  std::uint64_t age_limit = 0;
  for (const auto& [rank, promise] : promises) {
    for (const Doubt& doubt : promise.unreliable) {
      age_limit = std::max(age_limit, doubt.age_milliseconds + std::uint64_t{1});
    }
  }
  // An unreliable path may have mended, so it is worth a try if there is no view without it. Those
  // that failed longest ago are tried first.
  for (;; age_limit /= 2) {
    auto planned = plan_around(Cuts(promises, age_limit), view, promises, shape);
    if (planned || age_limit == 0) return planned;
  }
}

}  // namespace orrery::team
