#include "team/sim/checker.hpp"

#include "team/protocol/codec.hpp"
#include "team/sim/world.hpp"

namespace orrery::team::sim {
namespace {

/// From the end of the passing faults to the finish, beside the time for the steps.
constexpr Duration time_to_recover = 60s;
/// From then until every process has asked for its place again, if no path has kept failing.
constexpr Duration time_to_return = 12s;
/// Beside one for each process, whose late news of a loss may end a view.
constexpr std::size_t most_views_in_a_second = 50;

}  // namespace

void Checker::entered(const Process& process, const SharedView& view) {
  const auto [known, is_new] = views_.emplace(view->number, view);
  if (!is_new) {
    return world_.timeline.require(known->second == view || *pack(*view) == *pack(*known->second),
                                   "view {} has two successors", view->number - 1);
  }
  if (world_.speeds) world_.speeds->entered(view);
  entry_times_.push_back(world_.timeline.now());
  const std::size_t most = most_views_in_a_second + world_.size();
  world_.timeline.require(
      entry_times_.size() <= most ||
          entry_times_[entry_times_.size() - 1 - most] + 1s < world_.timeline.now(),
      "views come in a storm");
  world_.timeline.trace("rank {} enters view {}: {} members, {} slots, from step {}",
                        process.rank().value, view->number, view->members.size(),
                        view->holders.size(), view->base.label.step);
  for (Rank rank; rank.value < world_.size() && view->outcome == Ending::running; ++rank.value) {
    world_.timeline.require(view->has_member(rank) || !world_.faults.spares(rank) || finished_at_,
                            "view {} leaves out rank {} for a speaker's fault", view->number,
                            rank.value);
  }
  for (const auto& [number, step] : confirmed_steps_) note_confirmed(number, step);
  check_agreements();
}

void Checker::restored(const Process& process) {
  const View& view = *process.member().view();
  const Slot slot = view.duties[process.rank().value].slot;
  for (const ShardId shard : view.inherited_by(slot)) {
    world_.timeline.require(process.label_of(shard) == view.base.label || !process.alive(),
                            "slot {} starts without its shard {}", slot, shard.slot);
  }
}

void Checker::saved(const Process& process, Label label) {
  finished_slots_[process.member().view()->number] += label.last ? 1 : 0;
}

void Checker::recorded(const Process& process, Agreement agreement) {
  std::set<Rank>& recorders = recorders_[agreement];
  recorders.insert(process.rank());
  if (recorders.size() == process.member().view()->holders.size()) check_agreements();
}

void Checker::check_agreements() {
  for (const auto& [agreement, recorders] : recorders_) {
    if (!views_.contains(agreement.view + 1)) continue;
    const View& view = *views_.at(agreement.view);
    const View& next = *views_.at(agreement.view + 1);
    for (const std::vector<Rank>& holders : view.holders) {
      const Rank owner = holders.front();
      if (!next.names(owner, view.entries[owner.value].token)) continue;
      world_.timeline.require(next.agreed >= agreement ? recorders.contains(owner)
                                                       : recorders.size() < view.holders.size(),
                              "the slots of view {} differ on an agreement", view.number);
    }
  }
}

void Checker::inspect(const Process& process, const std::map<ShardId, Label>& shards) {
  const Member& member = process.member();
  if (!process.alive()) return;
  if (member.view()->outcome != Ending::running) entered(process, member.view());
  if (member.checkpoints().confirmed_sequence() > 0) {
    const std::uint64_t step = member.checkpoints().confirmed().label.step;
    const auto [known, is_new] = confirmed_steps_.emplace(member.view()->number, step);
    if (!is_new && step > known->second) {
      check_copies(*member.view());
      check_is_whole(*member.view());
    }
    if (is_new || step > known->second) note_confirmed(known->first, known->second = step);
  }
  std::set<CheckpointId> checkpoints;
  for (const auto& [shard, label] : shards) checkpoints.insert(shard.checkpoint);
  world_.timeline.require(checkpoints.size() <= 2, "a process holds three checkpoints");

  if (member.outcome() != Ending::finished) return;
  const auto last = views_.find(member.finished_in());
  world_.timeline.require(
      last != views_.end() && finished_slots_[last->first] == last->second->holders.size(),
      "the team finishes before one of its slots");
  if (finished_at_) {
    return world_.timeline.require(member.finished_in() == finished_in_, "two views finish");
  }
  finished_in_ = member.finished_in();
  finished_at_ = world_.timeline.now();
  world_.timeline.trace("the team has finished");
}

void Checker::note_confirmed(std::uint32_t view, std::uint64_t step) {
  for (const auto& [number, later] : views_) {
    world_.timeline.require(number <= view || later->base.label.step >= step,
                            "view {} starts at step {}, before the confirmed step {} of view {}",
                            number, later->base.label.step, step, view);
  }
}

/// The view has just confirmed a checkpoint. A request for a repair rides on the next one.
void Checker::check_is_whole(const View& view) {
  const Faults& faults = world_.faults;
  const Instant due = faults.calm_from() + time_to_return + faults.time_spent_flapping();
  if (!faults.lasting_ends().empty() || world_.timeline.now() < due) return;
  if (++calm_checkpoints_ <= 3) return;
  std::size_t alive = 0;
  for (Rank rank; rank.value < world_.size(); ++rank.value) {
    if (world_.process(rank).killed()) continue;
    ++alive;
    world_.timeline.require(is_there(view, rank, -1), "rank {} is not taken back", rank.value);
  }
  if (faults.has_run_of_outages()) return;
  world_.timeline.require(view.holders.size() == std::min<std::size_t>(alive, world_.shape.slots),
                          "the team stays shrunk");
}

/// The view has just confirmed a checkpoint. Only a cut that may not have healed excuses a member
/// from holding copies.
void Checker::check_copies(const View& view) {
  const Faults& faults = world_.faults;
  const auto spread = [&](const std::vector<Rank>& ranks) {
    std::set<int> machines;
    std::set<int> racks;
    for (const Rank rank : ranks) {
      machines.insert(world_.places[rank.value].machine);
      racks.insert(world_.places[rank.value].rack);
    }
    const std::size_t copies = world_.shape.copies;
    return std::array{std::min(racks.size(), copies), std::min(machines.size(), copies),
                      std::min(std::set(ranks.begin(), ranks.end()).size(), copies)};
  };
  std::vector<Rank> usable = view.members;
  const Instant due = faults.calm_from() + time_to_return + faults.time_spent_flapping();
  if (!faults.lasting_ends().empty() || world_.timeline.now() < due) {
    std::erase_if(usable, [&](Rank rank) { return std::ranges::binary_search(view.needed, rank); });
  }
  const auto widest = spread(usable);
  for (const std::vector<Rank>& holders : view.holders) {
    world_.timeline.require(spread(holders) == widest, "view {} confirms with too few copies",
                            view.number);
  }
}

void Checker::judge_the_end() {
  auto& timeline = world_.timeline;
  const Faults& faults = world_.faults;
  const std::vector<int>& ends = faults.lasting_ends();
  // A cut between two machines excuses a stop only if the team can do without neither.
  const bool has_cause = ends.empty()
                             ? may_stop(-1)
                             : std::ranges::all_of(ends, [&](int end) { return may_stop(end); });
  if (!finished_at_) return timeline.require(has_cause, "the team gave up without cause");
  const Duration work = world_.last_step * (2 * world_.step_time + 3s);
  timeline.require(*finished_at_ < faults.calm_from() + time_to_recover + work,
                   "the team took too long to recover{}",
                   faults.has_lasting_flaps() ? " from a path that keeps failing" : "");
  if (*finished_at_ < faults.calm_from()) return;
  // A machine that is cut off from all the others may hold the quorum, and finish by itself.
  for (const Process& process : world_.processes) {
    const bool is_cut = std::ranges::count(ends, world_.places[process.rank().value].machine) > 0;
    timeline.require(process.killed() || is_cut || process.member().outcome() == Ending::finished ||
                         (ends.size() == 1 && may_stop(ends.front())),
                     "rank {} never hears that the team has finished", process.rank().value);
  }
}

bool Checker::is_there(const View& view, Rank rank, int absent) const {
  const Process& process = world_.process(rank);
  return !process.killed() && view.names(rank, process.token()) &&
         world_.places[rank.value].machine != absent;
}

bool Checker::may_stop(int absent) const {
  // A view that no survivor has learnt must be chosen again, by a quorum of the one before it.
  SharedView last = world_.founding;
  for (const Process& process : world_.processes) {
    if (process.killed() || world_.places[process.rank().value].machine == absent) continue;
    if (process.member().view()->number > last->number) last = process.member().view();
  }
  // The simulated program never crashes.
  if (last->outcome == Ending::keeps_crashing) return false;
  if (last->outcome == Ending::no_progress) {
    return world_.faults.revocations() >= static_cast<int>(futile_view_limit);
  }
  const auto votes = std::ranges::count_if(
      last->members, [&](Rank rank) { return is_there(*last, rank, absent); });
  const bool has_quorum = 2 * votes + (is_there(*last, last->members.front(), absent) ? 1 : 0) >
                          std::ssize(last->members);
  std::size_t usable = 0;
  for (Rank rank; rank.value < world_.size(); ++rank.value) {
    usable += !world_.process(rank).killed() && world_.places[rank.value].machine != absent ? 1 : 0;
  }
  return !has_quorum || usable < world_.shape.fewest_slots || may_have_lost_a_shard(absent);
}

/// A holder is lost if it is dead, or if a view since the last confirmation has left it out.
bool Checker::may_have_lost_a_shard(int absent) const {
  const auto first =
      views_.lower_bound(confirmed_steps_.empty() ? 0 : confirmed_steps_.rbegin()->first);
  std::set<int> lost_machines;
  std::set<int> lost_racks;
  std::size_t fewest_machines = world_.shape.copies;
  std::size_t fewest_racks = world_.shape.copies;
  for (auto entry = first; entry != views_.end(); ++entry) {
    const View& view = *entry->second;
    for (const std::vector<Rank>& holders : view.holders) {
      std::set<int> racks;
      for (const Rank rank : holders) {
        const auto [machine, rack] = world_.places[rank.value];
        racks.insert(rack);
        const auto keeps = [&](const auto& later) { return is_there(*later.second, rank, absent); };
        if (std::all_of(entry, views_.end(), keeps)) continue;
        lost_machines.insert(machine);
        lost_racks.insert(rack);
      }
      // The placement's own test shows that these are fewer only where the job has no more.
      fewest_machines = std::min(fewest_machines, holders.size());
      fewest_racks = std::min(fewest_racks, racks.size());
    }
  }
  return lost_machines.size() >= fewest_machines && lost_racks.size() >= fewest_racks;
}

}  // namespace orrery::team::sim
