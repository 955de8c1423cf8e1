#include "launch/rank_environment.hpp"

#include "launch/mpi/open_mpi.hpp"
#include "launch/mpi/servers.hpp"
#include "launch/rerun/roles.hpp"

namespace orrery::launch {

bootstrap::Environment rank_environment(const JobPlan& plan, const LocalMachine& machine,
                                        const Seat& seat, Rank rank) {
  namespace variable = bootstrap::variable;
  const std::size_t slot = seat.table.ranks[rank.value].slot.value;
  const Cores own = slot < machine.cores.own.size() ? machine.cores.own[slot] : Cores{};

  const wire::EngineMap engines = seat.table.engines;
  const wire::MachineId engine = engines.by_engine(seat.table.ranks[rank.value]).machine;

  auto environment =
      plan.environment_of_stewards.value_or(bootstrap::Environment::of_this_process());
  environment.set(variable::rank, std::to_string(rank.value));
  environment.set(variable::size, std::to_string(seat.table.ranks.size()));
  environment.set(variable::machine, std::to_string(machine.id.value));
  environment.set(variable::slot, std::to_string(slot));
  environment.set(variable::agent_name, seat.post.of_engine(engines.index_of(engine)).name);
  environment.set(variable::rank_cores, fmt::to_string(fmt::join(own, ",")));
  environment.set(variable::spare_cores, fmt::to_string(fmt::join(machine.cores.spare, ",")));
  environment.set(Secret::variable, plan.phrase);
  if (plan.runs_stewards()) {
    std::string hosts = os::to_string({.host = seat.table.machines[machine.id.value].address.host});
    for (const os::AgentSockets& card : seat.post.network.further)
      hosts += ',' + os::to_string({.host = card.address.host});
    environment.set(rerun_variable::host, hosts);
    return environment;
  }
  forbid_running_alone(plan, environment);
  configure_open_mpi(plan, machine, seat.table, environment);
  if (!plan.folder.empty()) tell_place_as_mpirun_does(seat.table, rank, environment);
  return environment;
}

}  // namespace orrery::launch
