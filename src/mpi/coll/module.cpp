#include "mpi/coll/module.hpp"

#include <memory>

#include "mpi/coll/supervisor.hpp"
#include "mpi/completion.hpp"

namespace orrery::mpi::coll {
namespace {

void construct(Module* module) {
  std::construct_at(&module->reserved_tags);
  std::construct_at(&module->standing);
  std::construct_at(&module->entries, 0);
}

void destruct(Module* module) {
  Supervisor::remove(*module);
  std::destroy_at(&module->standing);
  std::destroy_at(&module->reserved_tags);
}

OBJ_CLASS_INSTANCE(Module, mca_coll_base_module_t, construct, destruct);

/// Open MPI's `libnbc` makes these requests, all with the same function. Any that has another, from
/// a component that the user has chosen, is left alone.
std::atomic<ompi_request_free_fn_t> free_as_open_mpi_does = nullptr;

/// Open MPI's free list passes a request from thread to thread. This shows the thread sanitizer
/// that order.
std::atomic<unsigned> hand_overs = 0;

/// Open MPI uses a request again, so it gets its own function back.
int free_with_communicator(MPI_Request* handle) {
  MPI_Request request = *handle;
  if (!has_ended(request)) return MPI_ERR_REQUEST;
  MPI_Comm comm = request->req_mpi_object.comm;
  const ompi_request_free_fn_t own_free = request->req_free = free_as_open_mpi_does;
  hand_overs.fetch_add(1, std::memory_order_release);
  const int error = own_free(handle);
  OBJ_RELEASE(comm);
  return error;
}

}  // namespace

bool Module::is_in(MPI_Comm comm) {
  return comm->c_coll->coll_ialltoall_module->super.obj_class == OBJ_CLASS(Module);
}

Module* Module::make() {
  return OBJ_NEW(Module);
}

/// A collective that has nothing to do gives a request of another type.
void keep_communicator(MPI_Request request) {
  static_cast<void>(hand_overs.load(std::memory_order_acquire));
  if (request->req_type != OMPI_REQUEST_COLL) return;
  ompi_request_free_fn_t known = nullptr;
  const bool is_first = free_as_open_mpi_does.compare_exchange_strong(known, request->req_free);
  if (!is_first && known != request->req_free) return;
  OBJ_RETAIN(request->req_mpi_object.comm);
  request->req_free = free_with_communicator;
}

}  // namespace orrery::mpi::coll
