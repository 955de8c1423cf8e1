#include "launch/mpi/servers.hpp"

#include <sys/stat.h>

#include "launch/mpi/pmix_port.hpp"
#include "launch/output.hpp"

namespace orrery::launch {
namespace {

/// The same command has had Orrery's promises and corrections until the upgrade. This waits for
/// MPI_Init, since a script may have no use for MPI.
std::optional<Failure> refuse_outdated_components(const JobPlan& plan) {
  if (plan.mpi_components || !plan.mpi_components.error().are_outdated ||
      plan.options.mpi_transport != MpiTransport::automatic || ranks_have_only_other_libraries()) {
    return std::nullopt;
  }
  return Failure{
      .reason = plan.mpi_components.error().reason +
                ". Build Orrery again, or do without its promises with --mpi-transport open-mpi"};
}

}  // namespace

void forbid_running_alone(const JobPlan& plan, bootstrap::Environment& environment) {
  for (const char* name : {"PMI_FD", "PMI_ID", "PMI_RANK", "PMI_SIZE", "PMI_SPAWNED", "PMIX_RANK"})
    environment.remove(name);
  environment.remove_prefixed("PMIX_SERVER_URI");
  // MPICH 5 refuses to choose between the two protocols by itself.
  environment.set_default("MPIR_CVAR_PMI_VERSION", "1");
  if (!plan.folder.empty()) return;
  // With neither of these, a library concludes that it was started by hand. A namespace without a
  // rank is an error to libpmix. A port without a colon is one to MPICH.
  environment.set("PMIX_NAMESPACE", no_server_namespace);
  environment.set("PMI_PORT", no_server_notice);
  // MPICH 5 prints the bad port only with this.
  environment.set_default("PMI_DEBUG", "1");
}

MpiServers::MpiServers(EventLoop& loop, const JobPlan& plan, const wire::JobTable& table,
                       wire::MachineId machine, const ServerHost& host)
    : loop_(loop),
      plan_(plan),
      machine_(machine),
      pmix_(loop, table, plan.secret, watch_protocols(host)),
      pmi_(loop, table, machine, watch_protocols(host)) {}

ServerHost MpiServers::watch_protocols(const ServerHost& host) {
  ServerHost watched = host;
  watched.fence = [this, host](MpiProtocol protocol, std::vector<std::byte> part) {
    fencing_ = protocol;
    host.fence(protocol, std::move(part));
  };
  // Each server would wait for the other's ranks.
  watched.connected = [this, host](MpiProtocol protocol, Rank rank) {
    if (protocol == MpiProtocol::pmix) {
      if (const auto refusal = refuse_outdated_components(plan_)) return host.abort(*refusal);
    }
    host.connected(protocol, rank);
    if (pmix_.has_clients() && pmi_.has_clients()) host.abort({.reason = mixed_libraries});
  };
  return watched;
}

Outcome<> MpiServers::start(const MachineCores& cores) {
  const std::filesystem::path folder = plan_.folder_of(machine_);
  if (::mkdir(folder.c_str(), S_IRWXU) != 0) return system_failure("create " + folder.string());
  const auto serve_pmi = [this](Descriptor caller) {
    loop_.post([this, socket = caller.release()] { pmi_.serve(Descriptor(socket)); });
  };
  guard_pmix_port(pmix_.job_name(), serve_pmi, [this] {
    loop_.post([] { report("refused another user's process at the port for MPI_Init"); });
  });
  return pmix_.start(machine_, cores, folder, plan_.machines_on_host() > 1);
}

Outcome<> MpiServers::introduce(Rank rank, bootstrap::Environment& environment) const {
  pmi_.introduce(rank, pmix_port_address(), environment);
  return pmix_.introduce(rank, environment);
}

void MpiServers::finish_fence(std::optional<std::vector<std::byte>> parts) {
  if (fencing_ == MpiProtocol::pmi) return pmi_.finish_fence(std::move(parts));
  pmix_.finish_fence(std::move(parts));
}

}  // namespace orrery::launch
