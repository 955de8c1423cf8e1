#include "team/protocol/placement.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace orrery::team {
namespace {

/// Shares the copies of a placement out evenly among processes, and never narrows a slot's spread.
class Balancer {
 public:
  /// It changes `holders`, who are all among the processes. A slot's first holder stays.
  Balancer(const std::vector<Location>& processes, std::vector<std::vector<Rank>>& holders)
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

  /// Adds the least loaded processes to each slot that has fewer than `count` holders.
  void fill(std::size_t count) {
    for (Slot slot = 0; slot < holders_.size(); ++slot) {
      std::vector<Rank>& holders = holders_[slot];
      while (holders.size() < count) {
        Process& best = *std::ranges::min_element(processes_, {}, [&](const Process& process) {
          return std::pair(std::ranges::count(holders, process.location.rank),
                           process.holds.size());
        });
        holders.push_back(best.location.rank);
        best.holds.push_back(slot);
      }
    }
  }

  /// Moves copies until no process holds more than `limit`, or the greatest load can't be less.
  void level(std::size_t limit) {
    for (Process& process : processes_) {
      while (process.holds.size() > limit) limit = relieve(process, limit);
    }
  }

 private:
  struct Process {
    Location location;
    std::vector<Slot> holds;
  };

  /// Passes one copy on along the shortest chain of moves that ends below `limit`, which is an
  /// augmenting path, and returns `limit`. If there is none, it returns the least load that the
  /// processes within reach could all keep to, which is greater.
  std::size_t relieve(Process& first, std::size_t limit) {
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

  [[nodiscard]] bool may_move(Slot slot, const Process& from, const Process& to) const {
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

  void move(Slot slot, Process& from, Process& to) {
    std::ranges::replace(holders_[slot], from.location.rank, to.location.rank);
    std::erase(from.holds, slot);
    to.holds.push_back(slot);
  }

  std::vector<Process> processes_;
  std::vector<Process*> by_rank_;
  std::vector<std::vector<Rank>>& holders_;
};

struct Machine {
  std::int32_t rack = 0;
  std::vector<Slot> slots;
  std::vector<Rank> ranks;   ///< Those with slots come first.
  std::size_t turn = 0;      ///< How many machines of its rack come before it.
  std::size_t borrowed = 0;  ///< By how many machines outside its set.
  std::size_t next_holder = 0;
};

/// The machines with slots come first, and take turns by rack. Otherwise they are in the order of
/// their slots, so a machine that replaces another takes its place, and no other set changes.
std::vector<Machine> machines_of(std::span<const Location> owners,
                                 std::span<const Location> spares) {
  std::vector<Machine> machines;
  std::map<std::int32_t, std::size_t> index_of;
  std::map<std::int32_t, std::size_t> rack_sizes;
  const auto add = [&](const Location& location) -> Machine& {
    const auto [found, is_new] = index_of.try_emplace(location.machine, machines.size());
    if (is_new) machines.push_back({.rack = location.rack, .turn = rack_sizes[location.rack]++});
    machines[found->second].ranks.push_back(location.rank);
    return machines[found->second];
  };
  for (Slot slot = 0; slot < owners.size(); ++slot) add(owners[slot]).slots.push_back(slot);
  std::ranges::for_each(spares, add);
  std::ranges::stable_sort(machines, {}, [](const Machine& machine) {
    return std::pair(machine.slots.empty(), machine.turn);
  });
  return machines;
}

/// The machines that keep the shards of the one at `index`, itself first.
std::vector<Machine*> keepers_of(std::size_t index, std::span<Machine> set,
                                 std::span<Machine> machines, std::size_t copies) {
  std::vector<Machine*> keepers{&set[index]};
  const auto shares_rack = [&](const Machine& machine) {
    return std::ranges::count(keepers, machine.rack, &Machine::rack) > 0;
  };
  for (std::size_t step = 1; step < set.size() && keepers.size() < copies; ++step) {
    Machine& next = set[(index + step) % set.size()];
    if (!shares_rack(next)) keepers.push_back(&next);
  }
  while (keepers.size() < std::min(copies, machines.size())) {
    Machine& best = *std::ranges::min_element(machines, {}, [&](const Machine& machine) {
      return std::tuple(std::ranges::count(keepers, &machine), shares_rack(machine),
                        machine.slots.empty(), machine.borrowed);
    });
    ++best.borrowed;
    keepers.push_back(&best);
  }
  return keepers;
}

/// A machine whose processes name different racks is in that of the first.
std::vector<Location> processes_of(std::span<const Machine> machines) {
  std::vector<Location> processes;
  for (std::int32_t index = 0; const Machine& machine : machines) {
    for (const Rank rank : machine.ranks) processes.push_back({rank, index, machine.rack});
    ++index;
  }
  return processes;
}

}  // namespace

Spread spread_among(std::span<const Location> processes, std::uint32_t copies) {
  std::set<std::int32_t> racks;
  std::set<std::int32_t> machines;
  for (const Location& process : processes) {
    if (machines.insert(process.machine).second) racks.insert(process.rack);
  }
  const auto limited = [&](std::size_t count) { return std::min<std::size_t>(count, copies); };
  return {limited(racks.size()), limited(machines.size()), limited(processes.size())};
}

std::vector<std::vector<Rank>> place_copies(std::span<const Location> owners,
                                            std::span<const Location> spares,
                                            std::uint32_t copies) {
  std::vector<Machine> machines = machines_of(owners, spares);
  std::vector<std::vector<Rank>> holders(owners.size());
  std::span<Machine> rest(machines.begin(), std::ranges::find_if(machines, [](const auto& machine) {
                            return machine.slots.empty();
                          }));
  while (!rest.empty()) {
    // The last set takes the machines that are too few for a set of their own.
    const auto set = rest.size() / copies < 2 ? rest : rest.first(copies);
    rest = rest.subspan(set.size());
    for (std::size_t index = 0; index < set.size(); ++index) {
      const std::vector<Machine*> keepers = keepers_of(index, set, machines, copies);
      for (const Slot slot : set[index].slots) {
        holders[slot].push_back(owners[slot].rank);
        for (Machine* keeper : std::span(keepers).subspan(1)) {
          holders[slot].push_back(keeper->ranks[keeper->next_holder++ % keeper->ranks.size()]);
        }
      }
    }
  }
  Balancer balancer(processes_of(machines), holders);
  balancer.fill(std::min<std::size_t>(copies, owners.size() + spares.size()));
  balancer.level(copies);
  return holders;
}

}  // namespace orrery::team
