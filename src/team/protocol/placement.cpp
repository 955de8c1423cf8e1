#include "team/protocol/placement.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "team/protocol/balancer.hpp"

namespace orrery::team {
namespace {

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
