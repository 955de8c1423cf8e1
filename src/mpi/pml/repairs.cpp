#include "mpi/pml/repairs.hpp"

#include <dlfcn.h>

#include <cstring>

namespace orrery::mpi::pml {
namespace {

bool is_within_sendrecv(const void* code) {
  Dl_info found{};
  return ::dladdr(code, &found) != 0 && found.dli_sname != nullptr &&
         std::strstr(found.dli_sname, "MPI_Sendrecv") != nullptr;
}

/// The votes are the only receives of one int, with a program's tag, that Open MPI's own library
/// begins in a function that it doesn't export.
bool is_vote(const Call& call, const void* caller) {
  Dl_info found{};
  return call.count == 1 && call.type == MPI_INT && call.tag >= 0 &&
         ::dladdr(caller, &found) != 0 && found.dli_sname == nullptr &&
         std::strstr(found.dli_fname, "/libmpi.so") != nullptr;
}

}  // namespace

MPI_Request Repairs::after_send(int error) {
  MPI_Request receive = std::exchange(latest_receive_, nullptr);
  const bool forgotten =
      error != MPI_SUCCESS && receive != nullptr && is_within_sendrecv(its_caller_);
  return forgotten ? receive : nullptr;
}

/// A vote goes up the tree from the same buffer into which the result comes down. Where no result
/// comes, that branch's own vote must stand.
void Repairs::after_nonblocking_receive(Transfer& receive, const void* caller) {
  latest_receive_ = &receive;
  its_caller_ = caller;
  const Call& call = receive.call();
  const bool is_result = call.buffer == std::exchange(latest_sent_, nullptr);
  if (has_ended(&receive) && receive.failed_for_loss() && !is_result && is_vote(call, caller)) {
    *static_cast<int*>(const_cast<void*>(call.buffer)) = 1;
  }
}

void Repairs::forget(MPI_Request request) {
  if (latest_receive_ == request) latest_receive_ = nullptr;
}

}  // namespace orrery::mpi::pml
