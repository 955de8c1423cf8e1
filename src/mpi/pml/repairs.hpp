// Makes up for a place where Open MPI mishandles the failure of a message, in one thread.
//
// Its interface doesn't tell a component who calls, so after a failure this looks up the caller's
// address. That is one reason why the components are tied to one version.
#pragma once

#include "mpi/pml/transfer.hpp"

namespace orrery::mpi::pml {

class Repairs {
 public:
  /// If the send of MPI_Sendrecv fails, Open MPI 4 returns at once and forgets the receive, which
  /// would later take a message and write to the program's buffer. This returns that receive.
  MPI_Request after_send(int error);

  [[nodiscard]] bool may_be_in_sendrecv() const { return latest_receive_ != nullptr; }
  /// For a blocking send: the other half of its MPI_Sendrecv, or null. This takes long.
  [[nodiscard]] MPI_Request find_other_half() const;

  void after_nonblocking_receive(MPI_Request receive, const void* caller);
  void forget(MPI_Request request);

 private:
  MPI_Request latest_receive_ = nullptr;  ///< Until the next blocking send.
  const void* its_caller_ = nullptr;
};

}  // namespace orrery::mpi::pml
