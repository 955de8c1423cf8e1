// The request of MPI_Rput and its kind.
#pragma once

#include <atomic>
#include <utility>
#include <vector>

#include "mpi/completion.hpp"
#include "mpi/open_mpi.hpp"
#include "mpi/osc/roster.hpp"
#include "mpi/told_loss.hpp"

namespace orrery::mpi::osc {

/// It lives until it has been both completed and freed, in either order.
class WindowRequest : public ompi_request_t {
 public:
  static WindowRequest* make(MPI_Win window) {
    auto* request = new WindowRequest();
    OBJ_CONSTRUCT(static_cast<ompi_request_t*>(request), ompi_request_t);
    OMPI_REQUEST_INIT(request, false);
    request->req_type = OMPI_REQUEST_WIN;
    request->req_state = OMPI_REQUEST_ACTIVE;
    request->req_status = ompi_status_empty;
    request->req_mpi_object.win = window;
    request->req_free = [](ompi_request_t** handle) -> int {
      static_cast<WindowRequest*>(std::exchange(*handle, MPI_REQUEST_NULL))->let_go();
      return OMPI_SUCCESS;
    };
    return request;
  }

  /// Only in a thread that is inside an MPI call, and not under the service's lock.
  void complete() {
    const bool is_freed = owners_ == 1;
    if (error == error_of_loss && !is_freed) window_has_told_of_loss = true;
    req_status.MPI_ERROR = error;
    mark_ended(this);
    let_go();
  }

  int error = MPI_SUCCESS;

 private:
  void let_go() {
    if (--owners_ > 0) return;
    OMPI_REQUEST_FINI(this);
    OBJ_DESTRUCT(static_cast<ompi_request_t*>(this));
    delete this;
  }

  std::atomic<int> owners_ = 2;
};

using WindowRequests = std::vector<WindowRequest*>;

}  // namespace orrery::mpi::osc
