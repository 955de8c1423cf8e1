#include "mpi/osc/conference.hpp"

#include <algorithm>
#include <bit>
#include <list>

#include "mpi/osc/roster.hpp"

namespace orrery::mpi::osc {
namespace {

/// An abandoned collective may still use its buffer and its communicator, so both stay for good.
void abandon(std::vector<std::byte> buffer, MPI_Comm comm) {
  static std::mutex mutex;
  static auto& buffers = *new std::list<std::vector<std::byte>>;
  const std::scoped_lock held(mutex);
  buffers.push_back(std::move(buffer));
  OBJ_RETAIN(comm);
}

bool has_ended(MPI_Request request) {
  return __atomic_load_n(&request->req_complete, __ATOMIC_ACQUIRE) == REQUEST_COMPLETED;
}

}  // namespace

Conference::Conference(Service* service, MPI_Comm comm) : service_(service), comm_(comm) {
  for (int rank = 0; rank < ompi_comm_size(comm); ++rank) {
    members_.push_back(
        std::bit_cast<ProcessName>(ompi_group_get_proc_name(comm->c_local_group, rank)));
  }
}

bool Conference::has_lost_one() const {
  if (service_ == nullptr) return false;
  const Service::Lock held = service_->lock();
  return service_->has_lost_any(members_);
}

int Conference::run(Bytes bytes, const auto& start) const {
  std::vector<std::byte> buffer(bytes.begin(), bytes.end());
  MPI_Request request = nullptr;
  if (const int error = start(*comm_->c_coll, buffer.data(), &request)) return error;
  for (opal_progress(); !has_ended(request); opal_progress()) {
    if (!has_lost_one()) continue;
    abandon(std::move(buffer), comm_);
    return error_of_loss;
  }
  const int error = request->req_status.MPI_ERROR;
  ompi_request_free(&request);
  if (error == MPI_SUCCESS) std::ranges::copy(buffer, bytes.begin());
  return error;
}

int Conference::gather(ConstBytes own, Bytes all) const {
  const int length = static_cast<int>(own.size());
  return run(all, [&](const auto& calls, std::byte* buffer, MPI_Request* request) {
    std::ranges::copy(own, buffer + own.size() * own_rank());
    return calls.coll_iallgather(MPI_IN_PLACE, length, MPI_BYTE, buffer, length, MPI_BYTE, comm_,
                                 request, calls.coll_iallgather_module);
  });
}

int Conference::broadcast(Bytes value) const {
  return run(value, [&](const auto& calls, std::byte* buffer, MPI_Request* request) {
    return calls.coll_ibcast(buffer, static_cast<int>(value.size()), MPI_BYTE, 0, comm_, request,
                             calls.coll_ibcast_module);
  });
}

int Conference::agree(int own_error) const {
  // Open MPI's own codes are negative.
  int worst = own_error < 0 ? MPI_ERR_OTHER : own_error;
  const int error =
      run(std::span(&worst, 1), [&](const auto& calls, std::byte* buffer, MPI_Request* request) {
        return calls.coll_iallreduce(MPI_IN_PLACE, buffer, 1, MPI_INT, MPI_MAX, comm_, request,
                                     calls.coll_iallreduce_module);
      });
  return error != MPI_SUCCESS ? error : worst;
}

}  // namespace orrery::mpi::osc
