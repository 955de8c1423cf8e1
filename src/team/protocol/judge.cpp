#include "team/protocol/judge.hpp"

#include <numeric>
#include <ranges>

#include "core/laggards/laggards.hpp"
#include "team/protocol/relief.hpp"

namespace orrery::team {

void Judge::reset() {
  const std::vector<Relief>& reliefs = environment_.view->reliefs;
  std::map<int, int> changes;
  // A change that the leader could not make has cost a pause too.
  if (std::exchange(has_asked_, false)) {
    for (const int machine : slow_) changes[machine] = machine;
  }
  for (const auto& [from, to] : reliefs) {
    changes[environment_.machine_of(from)] = environment_.machine_of(to);
  }
  for (const auto& [from, to] : changes) strike(from, to);
  paces_.clear();
  trials_.clear();
  evidence_.clear();
  slow_.clear();
  reviewed_at_ = environment_.now;
}

void Judge::note(Paces paces) {
  for (auto& [speaker, pace] : paces.machines) {
    paces_[environment_.machine_of(speaker)] = {std::move(pace), environment_.now};
  }
  for (const auto& [rank, lost] : paces.trials) {
    const double share = lost / 1000.0;
    Dated<double>& known = trials_.try_emplace(rank, share).first->second;
    known = {std::midpoint(known.value, share), environment_.now};
  }
}

Concern Judge::review() {
  const Instant now = environment_.now;
  const Duration span = std::min(now - std::exchange(reviewed_at_, now), 2 * report_interval);
  const auto has_lapsed = [&](const auto& entry) { return now - entry.second.at > report_life; };
  std::erase_if(paces_, has_lapsed);
  std::erase_if(trials_, has_lapsed);
  std::map<int, Duration> before = evidence_;
  for (auto& [machine, evidence] : evidence_) evidence = std::max(evidence - span, Duration{});

  const std::map<int, double> losses = find_losses();
  std::multimap<double, int, std::greater<>> worst_first;
  for (const auto& [machine, loss] : losses) worst_first.emplace(loss, machine);
  slow_.clear();
  for (const auto& [loss, machine] : worst_first) {
    auto better = stand_ins(environment_.view->slots_on[machine], loss / better_by_factor);
    if (better.empty()) continue;
    const Duration needed = lasting_fault * (1 << strikes_of(machine));
    evidence_[machine] = std::min(before[machine] + span, 2 * needed);
    if (evidence_[machine] < needed) continue;
    slow_.push_back(machine);
    sound_ = std::move(better);  // Those of the least loss are better than all.
  }
  if (!slow_.empty()) return Concern::change;
  return losses.empty() ? Concern::none : Concern::suspicion;
}

void Judge::describe(Promise& promise) {
  has_asked_ = true;
  promise.slow = slow_;
  promise.sound = sound_;
}

std::map<int, double> Judge::find_losses() const {
  const std::vector<std::uint32_t>& slots_on = environment_.view->slots_on;
  std::vector<wire::Pace> paces(slots_on.size());
  std::map<int, double> losses;
  for (const auto& [machine, pace] : paces_) {
    if (slots_on[machine] == 0) continue;
    paces[machine] = pace.value;
    losses[machine] = 0;
  }
  for (const core::Laggard& laggard : core::find_laggards(paces).laggards) {
    const auto loss = losses.find(static_cast<int>(laggard.machine));
    // Interrupts come with the traffic, which would follow the work to any machine.
    if (loss == losses.end() || laggard.cause == core::Laggard::Cause::interrupts) continue;
    // A link's share is that of just one of the machine's links, which may be used in turn.
    const double least = laggard.cause == core::Laggard::Cause::link ? loss_worth_a_change : 0;
    if (laggard.is_fault_of_machine())
      loss->second = std::max({loss->second, laggard.share, least});
  }
  return much_above_typical(std::move(losses));
}

std::vector<int> Judge::stand_ins(std::size_t processes, double loss) const {
  std::map<int, std::vector<double>> tried;
  for (const auto& [rank, trial] : trials_) {
    tried[environment_.machine_of(rank)].push_back(trial.value);
  }
  std::multimap<double, int> best_first;
  for (const auto& [machine, losses] : tried) {
    const int strikes = strikes_of(machine);
    if (strikes > 0 && environment_.now - strikes_.at(machine).at < rest * (1 << strikes)) continue;
    const double worst = std::ranges::max(losses);
    if (losses.size() >= processes && worst <= loss) best_first.emplace(worst, machine);
  }
  const auto machines = std::views::values(best_first);
  return {machines.begin(), machines.end()};
}

int Judge::strikes_of(int machine) const {
  const auto found = strikes_.find(machine);
  if (found == strikes_.end()) return 0;
  const auto& [strikes, at] = found->second;
  return environment_.now - at < strike_memory * (1 << strikes) ? strikes : 0;
}

/// A fault may follow the work, so the machine that takes it over takes the strikes too.
void Judge::strike(int one, int other) {
  constexpr int most_strikes = 10;
  const int strikes = std::min(std::max(strikes_of(one), strikes_of(other)) + 1, most_strikes);
  strikes_[one] = strikes_[other] = {strikes, environment_.now};
}

}  // namespace orrery::team
