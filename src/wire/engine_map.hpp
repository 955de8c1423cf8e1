// How the ranks of a job's machines are divided among several engines of each agent.
//
// To the core, each engine is a machine of its own. Engine E of machine M has the number
// `E * machines + M`. So a first engine has its machine's number, and those that watch an engine,
// which have the next numbers, run on other machines.
#pragma once

#include <algorithm>

#include "wire/identity.hpp"

namespace orrery::wire {

/// All is 0 if each agent has one engine.
struct EngineMap {
  static constexpr std::size_t most_per_machine = 32;

  /// At most `wanted` engines, of which none is without ranks.
  static constexpr EngineMap dividing(std::size_t machines, std::size_t ranks_per_machine,
                                      std::size_t wanted) {
    wanted = std::min({wanted, most_per_machine, machine_limit / 2 / machines});
    if (wanted < 2 || ranks_per_machine < 2) return {};
    const std::size_t each = (ranks_per_machine + wanted - 1) / wanted;
    if (each > UINT8_MAX) return {};
    return {static_cast<std::uint16_t>(machines),
            static_cast<std::uint8_t>((ranks_per_machine - 1) / each),
            static_cast<std::uint8_t>(each)};
  }

  [[nodiscard]] constexpr std::size_t per_machine() const { return 1 + further; }
  [[nodiscard]] constexpr bool covers(MachineId engine) const {
    return engine.value < machines * per_machine();
  }
  [[nodiscard]] constexpr MachineId engine(MachineId machine, std::size_t index) const {
    return {static_cast<std::uint16_t>(index * machines + machine.value)};
  }
  /// A number from outside the job is left as it is.
  [[nodiscard]] constexpr MachineId machine_of(MachineId engine) const {
    return covers(engine) ? MachineId{static_cast<std::uint16_t>(engine.value % machines)} : engine;
  }
  [[nodiscard]] constexpr std::size_t index_of(MachineId engine) const {
    return covers(engine) ? engine.value / machines : 0;
  }
  /// Whether they are two engines of one agent.
  [[nodiscard]] constexpr bool are_siblings(MachineId one, MachineId other) const {
    return further > 0 && one != other && machine_of(one) == machine_of(other);
  }

  /// A rank's engine and its slot there, from its machine and its slot on that, and back.
  [[nodiscard]] constexpr PeerId by_engine(PeerId rank) const {
    if (further == 0 || rank.slot == no_slot) return rank;
    const int index = std::min<int>(rank.slot.value / ranks_each, further);
    return {engine(rank.machine, index), rank.slot + -(index * ranks_each)};
  }
  [[nodiscard]] constexpr PeerId by_machine(PeerId rank) const {
    return {machine_of(rank.machine),
            rank.slot + static_cast<int>(index_of(rank.machine) * ranks_each)};
  }

  std::uint16_t machines = 0;
  std::uint8_t further = 0;     ///< Engines of each agent, beside its first.
  std::uint8_t ranks_each = 0;  ///< The last engine may have fewer.

  friend constexpr bool operator==(EngineMap, EngineMap) = default;
};

}  // namespace orrery::wire
