#include "team/protocol/balancer.hpp"

#include <algorithm>
#include <tuple>

namespace orrery::team {

Balancer::Balancer(const std::vector<Location>& processes, std::vector<std::vector<Rank>>& holders)
    : holders_(holders) {
  processes_.reserve(processes.size());
  for (const Location& location : processes) {
    if (location.rank.value >= std::ssize(by_rank_)) by_rank_.resize(location.rank.value + 1);
    by_rank_[location.rank.value] = &processes_.emplace_back(Process{location});
  }
  for (Slot slot = 0; slot < holders_.size(); ++slot) {
    for (const Rank holder : holders_[slot]) by_rank_[holder.value]->holds.push_back(slot);
  }
}

void Balancer::fill(std::size_t count) {
  for (Slot slot = 0; slot < holders_.size(); ++slot) {
    std::vector<Rank>& holders = holders_[slot];
    while (holders.size() < count) {
      Process& best = *std::ranges::min_element(processes_, {}, [&](const Process& process) {
        return std::pair(std::ranges::count(holders, process.location.rank), process.holds.size());
      });
      holders.push_back(best.location.rank);
      best.holds.push_back(slot);
    }
  }
}

void Balancer::level(std::size_t limit) {
  for (Process& process : processes_) {
    while (process.holds.size() > limit) limit = relieve(process, limit);
  }
}

std::size_t Balancer::relieve(Process& first, std::size_t limit) {
  struct Step {
    Process* taker = nullptr;
    std::size_t giver = 0;  ///< An earlier step.
    Slot slot = no_slot;
  };
  std::vector<Step> steps{{&first}};
  std::vector<Process*> roomy;
  std::vector<Process*> full;
  for (Process& process : processes_) {
    if (&process != &first) (process.holds.size() < limit ? roomy : full).push_back(&process);
  }

  std::size_t total_load = 0;
  for (std::size_t at = 0; at < steps.size(); ++at) {
    Process& from = *steps[at].taker;
    total_load += from.holds.size();
    // A copy stays in its copyset if it can, and the loss of an idle spare revokes nothing.
    const auto cost = [&](const Process* to) {
      return std::tuple(to->location.machine != from.location.machine, to->holds.empty(),
                        to->holds.size());
    };
    for (const Slot slot : from.holds) {
      if (holders_[slot].front() == from.location.rank) continue;
      Process* best = nullptr;
      for (Process* to : roomy) {
        if ((best == nullptr || cost(to) < cost(best)) && may_move(slot, from, *to)) best = to;
      }
      if (best != nullptr) {
        for (Step step{best, at, slot}; step.taker != &first; step = steps[step.giver]) {
          move(step.slot, *steps[step.giver].taker, *step.taker);
        }
        return limit;
      }
      std::erase_if(full, [&](Process* to) {
        if (!may_move(slot, from, *to)) return false;
        steps.push_back({to, at, slot});
        return true;
      });
    }
  }
  return (total_load + steps.size() - 1) / steps.size();
}

bool Balancer::may_move(Slot slot, const Process& from, const Process& to) const {
  const auto keeps_spread = [&](auto Location::*domain) {
    const auto has_other_copy = [&](const Process& process) {
      return std::ranges::any_of(holders_[slot], [&](Rank holder) {
        return holder != from.location.rank &&
               by_rank_[holder.value]->location.*domain == process.location.*domain;
      });
    };
    return !has_other_copy(to) || has_other_copy(from);
  };
  return keeps_spread(&Location::rack) && keeps_spread(&Location::machine) &&
         keeps_spread(&Location::rank);
}

void Balancer::move(Slot slot, Process& from, Process& to) {
  std::ranges::replace(holders_[slot], from.location.rank, to.location.rank);
  std::erase(from.holds, slot);
  to.holds.push_back(slot);
}

}  // namespace orrery::team
