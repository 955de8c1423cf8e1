// Makes up for a place where Open MPI mishandles the failure of a message, in one thread.
//
// Its interface doesn't tell a component who calls, so after a failure this looks up the caller's
// address. That is one reason why the components are tied to one version.
#pragma once

#include <dlfcn.h>

#include <cstring>

#include "mpi/pml/transfer.hpp"

namespace orrery::mpi::pml {

class Repairs {
 public:
  /// If the send of MPI_Sendrecv fails, Open MPI 4 returns at once and forgets the receive, which
  /// would later take a message and write to the program's buffer. This returns that receive.
  MPI_Request after_send(int error) {
    MPI_Request forgotten =
        OMPI_MAJOR_VERSION < 5 && error != MPI_SUCCESS ? find_other_half() : nullptr;
    latest_receive_ = nullptr;
    return forgotten;
  }

  [[nodiscard]] bool may_be_in_sendrecv() const { return latest_receive_ != nullptr; }
  /// For a blocking send: the other half of its MPI_Sendrecv, or null. This takes long.
  [[nodiscard]] MPI_Request find_other_half() const {
    Dl_info found{};
    const bool is_in_sendrecv = latest_receive_ != nullptr && ::dladdr(its_caller_, &found) != 0 &&
                                found.dli_sname != nullptr &&
                                std::strstr(found.dli_sname, "MPI_Sendrecv") != nullptr;
    return is_in_sendrecv ? latest_receive_ : nullptr;
  }

  void after_nonblocking_receive(MPI_Request receive, const void* caller) {
    latest_receive_ = receive;
    its_caller_ = caller;
  }
  void forget(MPI_Request request) {
    if (latest_receive_ == request) latest_receive_ = nullptr;
  }

 private:
  MPI_Request latest_receive_ = nullptr;  ///< Until the next blocking send.
  const void* its_caller_ = nullptr;
};

}  // namespace orrery::mpi::pml
