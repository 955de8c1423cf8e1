#include "team/sim/speeds.hpp"

#include <ranges>

#include "team/sim/world.hpp"

namespace orrery::team::sim {
namespace {

constexpr double loss = 0.6;
constexpr double heavy_work = 2;
/// Each waits for up to a `poll_interval`, and the checker allows a save only a few seconds.
constexpr Slot slots_in_turn = 6;
/// Beside two steps.
constexpr Duration time_to_replace = 15s;
/// In a job of 150 s. One change every 10 s would be possible.
constexpr int most_changes_for_one_fault = 4;

wire::Share as_share(double share) {
  return static_cast<wire::Share>(1000 * share);
}

}  // namespace

void Speeds::plan(bool has_other_faults) {
  auto& random = world_.random;
  has_other_faults_ = has_other_faults;
  if (random.one_in(2)) heavy_slot_ = random.below(world_.shape.slots);
  if (!has_other_faults && random.one_in(4)) {
    cursed_slot_ = random.below(world_.shape.slots);
    world_.last_step = 150s / world_.step_time;
    return;
  }
  saves_in_turn_ = !has_other_faults && random.one_in(10);
  const Instant together = Instant{} + random.one_of<Duration>({0s, 3s, 8s});
  for (int left = random.between(0, 3); left > 0; --left) {
    slow_down(
        static_cast<int>(random.below(world_.machine_count)),
        random.one_in(4) ? Instant{} + random.between(Duration{1s}, Duration{20s}) : together);
  }
}

wire::Pace Speeds::pace_of(int machine, const View& view) const {
  const auto time_of = [&](Slot slot) {
    const bool is_robbed = is_slow(machine_of(view.holders[slot].front()), view);
    return (slot == heavy_slot_ ? heavy_work : 1) / (is_robbed ? 1 - loss : 1);
  };
  double step = 0;
  for (Slot slot = 0; slot < view.holders.size(); ++slot) step = std::max(step, time_of(slot));
  wire::Pace pace;
  for (const Rank rank : view.layout->ranks_on(machine)) {
    const Slot slot = view.duties[rank.value].slot;
    if (slot == no_slot) continue;
    pace.ranks.push_back({.waiting = as_share(1 - time_of(slot) / step),
                          .stolen = as_share(is_slow(machine, view) ? loss : 0)});
  }
  // As for a step with halos in three dimensions.
  for (int peer = 0; peer < std::min(world_.machine_count, 26); ++peer) {
    const auto other = static_cast<std::uint16_t>((machine + peer + 1) % world_.machine_count);
    pace.links.push_back({.peer = {other},
                          .busy = static_cast<wire::Share>(50 + world_.random.below(20)),
                          .round_trip_microseconds = 100 + world_.random.below(100),
                          .bytes_per_second = 10'000'000 + world_.random.below(1'000'000)});
  }
  return pace;
}

wire::Share Speeds::trial_on(int machine) const {
  return as_share(is_slow(machine, *world_.founding) ? loss : 0);
}

bool Speeds::holds_back(const Process& process, std::uint64_t step) const {
  const View& view = *process.member().view();
  const Slot slot = view.duties[process.rank().value].slot;
  if (!saves_in_turn_ || slot == 0 || slot >= slots_in_turn) return false;
  const auto before = steps_of_slots_.find({view.number, slot - 1});
  return before == steps_of_slots_.end() || before->second <= step;
}

void Speeds::began_step(const Process& process, std::uint64_t step) {
  const View& view = *process.member().view();
  last_steps_[view.number] = std::max(last_steps_[view.number], step);
  steps_of_slots_[{view.number, view.duties[process.rank().value].slot}] = step;
  if (view.duties[process.rank().value].slot == 0) check_is_timely(view);
}

void Speeds::entered(const SharedView& view) {
  if (!view->reliefs.empty()) check_change(*view);
  last_view_ = view;
  if (view->number > 1 || has_other_faults_) return;
  std::size_t sound = 0;
  std::set<int> slow;
  for (const Rank rank : view->members) {
    const auto since = slow_since_.find(machine_of(rank));
    if (since == slow_since_.end() || since->second > Instant{}) {
      ++sound;
    } else {
      slow.insert(since->first);
    }
  }
  if (sound < world_.shape.slots || 2 * std::ssize(slow) > world_.machine_count) return;
  for (const int machine : slow) {
    world_.timeline.require(view->slots_on[machine] == 0, "the team starts on a slow machine");
  }
}

bool Speeds::is_slow(int machine, const View& view) const {
  if (cursed_slot_ && *cursed_slot_ < view.holders.size()) {
    return machine_of(view.holders[*cursed_slot_].front()) == machine;
  }
  const auto since = slow_since_.find(machine);
  return since != slow_since_.end() && since->second <= world_.timeline.now();
}

int Speeds::machine_of(Rank rank) const {
  return world_.places[rank.value].machine;
}

void Speeds::check_change(const View& view) {
  auto& timeline = world_.timeline;
  timeline.require(last_steps_[view.number - 1] <= view.base.label.step, "a change repeats a step");
  std::set<Rank> changed;
  bool keeps_racks = true;
  for (const auto& [from, to] : view.reliefs) {
    timeline.trace("rank {} gives its slot to rank {}", from.value, to.value);
    timeline.require(is_slow(machine_of(from), *last_view_), "a sound machine is replaced");
    changed.insert({from, to});
    keeps_racks &= world_.places[from.value].rack == world_.places[to.value].rack ||
                   world_.has_a_rack_for_each_machine;
  }
  if (has_other_faults_) {
    const Relief& relief = view.reliefs[world_.random.below(view.reliefs.size())];
    return world_.faults.strike_amid_change(world_.random.one_in(2) ? relief.from : relief.to);
  }
  timeline.require(view.lost.empty(), "a change counts as a loss");
  for (const Transfer& transfer : view.transfers) {
    timeline.require(changed.contains(transfer.to) || !keeps_racks, "a change moves other shards");
  }
  timeline.require(++changes_ <= std::max<int>(most_changes_for_one_fault, slow_since_.size()),
                   "the team flaps");
}

void Speeds::check_is_timely(const View& view) const {
  if (has_other_faults_ || saves_in_turn_ || slow_since_.empty()) return;
  const Duration limit = time_to_replace + 2 * world_.step_time;
  const auto latest = std::ranges::max(slow_since_ | std::views::values);
  // A machine that has taken another's work gets twice as long.
  if (world_.timeline.now() < latest + (1 + changes_) * limit) return;
  std::array<std::array<int, 2>, 2> counts{};
  for (int machine = 0; machine < world_.machine_count; ++machine) {
    ++counts[view.slots_on[machine] > 0 ? 1 : 0][slow_since_.contains(machine) ? 1 : 0];
  }
  const auto [sound_idle, slow_idle] = counts[0];
  const auto [sound_at_work, slow_at_work] = counts[1];
  world_.timeline.require(slow_at_work == 0 || sound_idle == 0 || slow_at_work >= sound_at_work,
                          "a slow machine stays at work");
}

}  // namespace orrery::team::sim
