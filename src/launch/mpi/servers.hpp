// A machine's servers for MPI's start-up. Nothing is known of the program's library until it calls,
// so both protocols are served, on one port.
#pragma once

#include "launch/mpi/pmi_server.hpp"
#include "launch/mpi/pmix_server.hpp"

namespace orrery::launch {

/// Removes the variables by which a rank would find the launcher that has started this one. In
/// a job without servers it adds some that make any library's MPI_Init fail, where it would
/// otherwise run as a job of one rank. An inner launcher replaces those with its own.
void forbid_running_alone(const JobPlan& plan, bootstrap::Environment& environment);

/// A process has at most one, and keeps it until it exits.
class MpiServers {
 public:
  MpiServers(EventLoop& loop, const JobPlan& plan, const wire::JobTable& table,
             wire::MachineId machine, const ServerHost& host);

  Outcome<> start(const MachineCores& cores);
  /// Adds the variables by which the rank finds either server.
  Outcome<> introduce(Rank rank, bootstrap::Environment& environment) const;

  [[nodiscard]] const std::string& job_name() const { return pmix_.job_name(); }

  /// With every machine's part, or with nothing if the fence is broken. The hub joins only parts
  /// of one protocol.
  void finish_fence(std::optional<std::vector<std::byte>> parts);
  /// A rank of this machine will not run again. libpmix notices that by itself.
  void lose_rank() { pmi_.break_barriers(); }
  /// Whether the rank is between MPI_Init and MPI_Finalize, so that others may wait for it.
  [[nodiscard]] bool is_connected(wire::Slot slot) const {
    return pmix_.is_connected(slot) || pmi_.is_connected(slot);
  }

 private:
  /// The host as the two servers see it, which keeps track of the protocol in use.
  ServerHost watch_protocols(const ServerHost& host);

  EventLoop& loop_;
  const JobPlan& plan_;
  wire::MachineId machine_;
  PmixServer pmix_;
  PmiServer pmi_;
  MpiProtocol fencing_ = MpiProtocol::pmix;  ///< Whose fence is under way, or was the last.
};

}  // namespace orrery::launch
