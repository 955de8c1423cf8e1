// The request of MPI_Rput and its kind.
#pragma once

#include <atomic>
#include <vector>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::osc {

/// It lives until it has been both completed and freed, in either order.
class WindowRequest : public ompi_request_t {
 public:
  static WindowRequest* make(MPI_Win window);

  /// Only in a thread that is inside an MPI call, and not under the service's lock.
  void complete();

  int error = MPI_SUCCESS;

 private:
  void let_go();

  std::atomic<int> owners_ = 2;
};

using WindowRequests = std::vector<WindowRequest*>;

}  // namespace orrery::mpi::osc
