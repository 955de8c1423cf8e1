// The collectives with which the members of a communicator make a window.
//
// Over Orrery they are Orrery's. On Open MPI's own transports, its collectives wait for ever for a
// lost member. So there they are nonblocking, and are abandoned once the exchange or the lookout
// has lost one. Every member starts all of them in any case, so that one which has seen no loss
// finds the others' parts, and their error.
//
// Those are made of plain messages, which can be abandoned after a loss, and which keep out of the
// order in which Open MPI matches its own nonblocking collectives.
#pragma once

#include <chrono>
#include <vector>

#include "mpi/open_mpi.hpp"
#include "mpi/osc/lookout.hpp"
#include "mpi/osc/service.hpp"

namespace orrery::mpi::osc {

class Conference {
 public:
  /// Either may be null, and then sees no loss.
  Conference(Service* service, Lookout* lookout, MPI_Comm comm,
             std::chrono::steady_clock::time_point called_at);

  [[nodiscard]] const std::vector<ProcessName>& members() const { return members_; }
  [[nodiscard]] int own_rank() const { return ompi_comm_rank(comm_); }
  /// Whether that member is on this machine.
  [[nodiscard]] bool is_local(int rank) const {
    return OPAL_PROC_ON_LOCAL_NODE(ompi_comm_peer_lookup(comm_, rank)->super.proc_flags);
  }
  /// Comes first. On Open MPI's own transports, it fails if a member has been refused a collective
  /// call that another has made.
  [[nodiscard]] int enter() const;
  /// Waits until the agent can reach every member, and fails if one is lost first.
  [[nodiscard]] int await_returns() const;

  int gather(ConstBytes own, Bytes all) const;
  /// From rank 0.
  int broadcast(Bytes value) const;
  /// Returns the worst of the members' errors, once all have come this far.
  [[nodiscard]] int agree(int own_error) const;

 private:
  class Trade;

  [[nodiscard]] Lookout::Presence presence() const;
  [[nodiscard]] bool has_lost_one() const;
  /// Returns false if a member is lost first, or the communicator's collectives break.
  [[nodiscard]] bool await(MPI_Request request) const;

  Service* service_;
  Lookout* lookout_;
  MPI_Comm comm_;
  std::chrono::steady_clock::time_point patient_until_;
  std::vector<ProcessName> members_;
};

}  // namespace orrery::mpi::osc
