#include "launch/rank_environment.hpp"

#include "launch/mpi/open_mpi.hpp"

namespace orrery::launch {

bootstrap::Environment rank_environment(const JobPlan& plan, const LocalMachine& machine,
                                        const Seat& seat, Rank rank) {
  namespace variable = bootstrap::variable;
  const std::size_t slot = seat.table.ranks[rank.value].slot.value;
  const Cores own = slot < machine.cores.own.size() ? machine.cores.own[slot] : Cores{};

  auto environment = bootstrap::Environment::of_this_process();
  environment.set(variable::rank, std::to_string(rank.value));
  environment.set(variable::size, std::to_string(seat.table.ranks.size()));
  environment.set(variable::machine, std::to_string(machine.id.value));
  environment.set(variable::slot, std::to_string(slot));
  environment.set(variable::agent_name, seat.post.name);
  environment.set(variable::rank_cores, fmt::to_string(fmt::join(own, ",")));
  environment.set(variable::spare_cores, fmt::to_string(fmt::join(machine.cores.spare, ",")));
  environment.set(Secret::variable, plan.phrase);
  // A PMIx server that started this launcher knows nothing of its ranks.
  for (const char* prefix : {"PMIX_NAMESPACE", "PMIX_RANK", "PMIX_SERVER_URI"}) {
    environment.remove_prefixed(prefix);
  }
  configure_open_mpi(plan, machine, seat.table.machines[machine.id.value].address, environment);
  if (!plan.folder.empty()) tell_place_as_mpirun_does(seat.table, rank, environment);
  return environment;
}

}  // namespace orrery::launch
