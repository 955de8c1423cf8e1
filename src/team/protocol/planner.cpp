#include "team/protocol/planner.hpp"

#include <algorithm>
#include <set>

#include "team/protocol/deaths.hpp"
#include "team/protocol/relief.hpp"

namespace orrery::team {
namespace {

using Machines = std::set<std::int32_t>;

/// An unreliable path counts as cut if the age of its last failure is below the limit for its kind.
struct AgeLimits {
  std::uint64_t failing_probes = 0;
  std::uint64_t passing_probes = 0;

  [[nodiscard]] bool cover(const Doubt& doubt) const {
    return doubt.age_milliseconds < (doubt.passes_probes ? passing_probes : failing_probes);
  }
};

/// For each machine, those that it can't reach or that can't reach it. Both ends have answered.
class Cuts {
 public:
  Cuts(const Promises& promises, AgeLimits limits) {
    for (const auto& entry : promises) {
      const Promise& promise = entry.second;
      ++sizes_[promise.machine];
      const auto add = [&](Rank suspect) {
        const auto other = promises.find(suspect);
        if (other == promises.end() || other->second.machine == promise.machine) return;
        ends_[promise.machine].insert(other->second.machine);
        ends_[other->second.machine].insert(promise.machine);
      };
      for (const Rank suspect : promise.suspects) {
        // The suspicion may be of a newcomer's predecessor. If it is not, the next view shows that.
        if (promises.contains(suspect) && !promises.at(suspect).is_newcomer) add(suspect);
      }
      for (const Doubt& doubt : promise.unreliable) {
        if (limits.cover(doubt)) add(doubt.peer);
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
  std::vector<Rank> barred;  ///< Kept from slots by a cut or by crashes, in ascending order.
};

Assignment assign(const View& view, const Promises& promises, const Machines& barred,
                  const std::set<Rank>& excused, const View& next) {
  Assignment assignment{.owners = std::vector<Location>(view.holders.size(), {no_rank})};
  assignment.owners.resize(std::max<std::size_t>(next.shape.slots, view.holders.size()), {no_rank});
  for (const auto& [rank, promise] : promises) {
    if (barred.contains(promise.machine)) {
      assignment.barred.push_back(rank);
      continue;
    }
    if (excused.contains(rank)) continue;
    const Slot slot = slot_of(view, promise);
    (slot == no_slot ? assignment.spares.emplace_back() : assignment.owners[slot]) = {
        rank, promise.machine, promise.rack};
  }
  const std::map<Rank, Blame> blame = blame_among(promises, next.deaths);
  std::vector<std::size_t> slowness(view.entries.size());
  for (std::size_t place = 0; const Rank rank : next.slow) slowness[rank.value] = ++place;
  std::ranges::stable_sort(assignment.spares, {}, [&](const Location& spare) {
    return std::pair(blame.at(spare.rank), slowness[spare.rank.value]);
  });
  std::size_t filled =
      assignment.owners.size() - std::ranges::count(assignment.owners, no_rank, &Location::rank);
  auto spare = assignment.spares.begin();
  for (Location& owner : assignment.owners) {
    if (owner.rank != no_rank || spare == assignment.spares.end()) continue;
    if (filled >= next.shape.fewest_slots &&
        blame.at(spare->rank).machine.crashes >= machine_crash_limit) {
      std::ranges::transform(spare, assignment.spares.end(), std::back_inserter(assignment.barred),
                             &Location::rank);
      std::ranges::sort(assignment.barred);
      break;
    }
    owner = *spare++;
    ++filled;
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

/// What a view has that does without some processes. Greater is better.
struct Worth {
  Spread spread;
  std::size_t slots = 0;
  friend auto operator<=>(Worth, Worth) = default;
};

Worth worth_without(const Machines& barred, const std::set<Rank>& excused, const Promises& promises,
                    const Shape& shape) {
  std::vector<Location> usable;
  for (const auto& [rank, promise] : promises) {
    if (barred.contains(promise.machine) || excused.contains(rank)) continue;
    usable.push_back({rank, promise.machine, promise.rack});
  }
  return {spread_among(usable, shape.copies), std::min<std::size_t>(usable.size(), shape.slots)};
}

/// Those with the least room come first.
std::vector<Rank> cramped_among(const View& view, const Promises& promises) {
  std::set<Rank> named(view.cramped.begin(), view.cramped.end());
  for (const auto& [rank, promise] : promises)
    named.insert(promise.cramped.begin(), promise.cramped.end());
  std::vector<Rank> cramped;
  std::ranges::copy_if(named, std::back_inserter(cramped), [&](Rank rank) {
    return promises.contains(rank) && !promises.at(rank).is_newcomer;
  });
  std::ranges::stable_sort(cramped, {},
                           [&](Rank rank) { return promises.at(rank).checkpoint_bytes; });
  return cramped;
}

/// As many of the cramped members as others can stand in for.
std::set<Rank> excuse(const View& next, const Machines& barred, const Promises& promises,
                      Worth worth) {
  std::set<Rank> excused;
  for (const Rank rank : next.cramped) {
    excused.insert(rank);
    if (worth_without(barred, excused, promises, next.shape) != worth) excused.erase(rank);
  }
  return excused;
}

/// Brings each shard of the base to the holders of the slot that inherits it. Returns false if one
/// of them is cut off from every process that has the shard.
bool plan_transfers(View& next, const Sources& sources, const Promises& promises,
                    const Cuts& cuts) {
  std::map<Rank, int> load;
  std::set<Rank> relieved;
  for (const Relief& relief : next.reliefs) relieved.insert(relief.from);
  for (Slot shard = 0; shard < sources.size(); ++shard) {
    for (const Rank holder : next.holders[next.heir_of(shard)]) {
      const Promise& receiver = promises.at(holder);
      if (std::ranges::count(sources[shard], &receiver) > 0) continue;
      const Promise& source = *std::ranges::min(sources[shard], {}, [&](const Promise* candidate) {
        return std::tuple(cuts.separate(*candidate, receiver), relieved.contains(candidate->rank),
                          load[candidate->rank]);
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
  for (const Relief& relief : next.reliefs) {
    lost.erase(relief.from);
    next.slow.push_back(relief.from);
  }
  std::erase_if(next.slow, [&](Rank rank) { return next.duties[rank.value].slot != no_slot; });
  next.lost.assign(lost.begin(), lost.end());
  if (keeps_crashing(next.deaths)) next.outcome = Ending::keeps_crashing;

  const bool unchanged =
      next.holders == view.holders &&
      std::ranges::equal(next.entries, view.entries, {}, &View::Entry::token, &View::Entry::token);
  if (!unchanged) return;
  const auto any_says = [&](bool Promise::*claim) {
    return std::ranges::any_of(promises, [&](const auto& entry) { return entry.second.*claim; });
  };
  // A repair that changes nothing, as under a lasting cut, is tried less and less often.
  next.repair_after = std::min((any_says(&Promise::repairs) ? 2 : 1) * view.repair_after, 1U << 20);
  if (!any_says(&Promise::saw_fault) && next.base.id == view.base.id) {
    next.futile_views = view.futile_views + 1;
  }
  if (next.futile_views >= futile_view_limit) next.outcome = Ending::no_progress;
}

tl::expected<SharedView, Ending> plan_around(const Cuts& cuts, const View& view,
                                             const Promises& promises, const Shape& shape) {
  std::optional<Checkpoint> base = choose_base(view, promises);
  if (!base) return tl::unexpected(Ending::checkpoint_lost);
  if (shape.storage == Storage::disk) base->shard_count = 0;
  const Sources sources = sources_of(*base, promises);
  if (std::ranges::any_of(sources, [](const auto& holders) { return holders.empty(); })) {
    return tl::unexpected(Ending::checkpoint_lost);
  }

  auto next = std::make_shared<View>(
      View{.number = view.number + 1, .shape = shape, .base = *base, .layout = view.layout});
  next->agreed = choose_agreement(view, promises);
  next->cramped = cramped_among(view, promises);
  next->slow = slow_among(view, promises, shape);
  next->deaths = record_deaths(view, promises, base->id);
  next->entries.resize(view.entries.size());
  for (const auto& [rank, promise] : promises) {
    next->entries[rank.value] = {promise.token, promise.address, promise.checkpoint_bytes};
  }
  if (base->label.last) {
    next->outcome = Ending::finished;
    next->derive();
    return next;
  }

  std::shared_ptr<View> best;
  Worth best_worth;
  const Spread widest = worth_without({}, {}, promises, shape).spread;
  Ending obstacle = Ending::too_few_members;
  for (const Machines& barred : covers_of(cuts, view, promises)) {
    const Worth worth = worth_without(barred, {}, promises, shape);
    if (worth.slots < shape.fewest_slots || worth <= best_worth) continue;
    Assignment assignment =
        assign(view, promises, barred, excuse(*next, barred, promises, worth), *next);
    auto candidate = std::make_shared<View>(*next);
    auto& [owners, spares, kept_out] = assignment;
    candidate->reliefs = relieve(view, owners, spares, promises);
    auto exchanged = exchange_holders(view, candidate->reliefs, owners, spares, worth.spread);
    candidate->holders =
        exchanged ? std::move(*exchanged) : place_copies(owners, spares, shape.copies);
    candidate->lacks_copies = worth.spread < widest;
    if (candidate->lacks_copies || owners.size() < shape.slots) candidate->needed = kept_out;
    obstacle = Ending::checkpoint_lost;
    if (!plan_transfers(*candidate, sources, promises, cuts)) continue;
    best = std::move(candidate);
    best_worth = worth;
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
  const auto plan = [&](AgeLimits limits) {
    return plan_around(Cuts(promises, limits), view, promises, shape);
  };
  // An unreliable path may have mended, so it is worth a try if there is no view without it. Those
  // that failed longest ago are tried first.
  auto planned = plan({age_limit, age_limit});
  while (!planned && age_limit > 0) {
    age_limit /= 2;
    planned = plan({age_limit, age_limit});
  }
  // One that passes probes works for now, so no copy is given up to avoid it.
  for (std::uint64_t limit = age_limit; planned && (*planned)->lacks_copies && limit > 0;) {
    limit /= 2;
    const auto wider = plan({age_limit, limit});
    if (wider && (!(*wider)->lacks_copies || (*wider)->needed.size() < (*planned)->needed.size())) {
      planned = wider;
    }
  }
  return planned;
}

}  // namespace orrery::team
