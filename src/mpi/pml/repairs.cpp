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

}  // namespace

MPI_Request Repairs::after_send(int error) {
  MPI_Request forgotten =
      OMPI_MAJOR_VERSION < 5 && error != MPI_SUCCESS ? find_other_half() : nullptr;
  latest_receive_ = nullptr;
  return forgotten;
}

MPI_Request Repairs::find_other_half() const {
  return latest_receive_ != nullptr && is_within_sendrecv(its_caller_) ? latest_receive_ : nullptr;
}

void Repairs::after_nonblocking_receive(MPI_Request receive, const void* caller) {
  latest_receive_ = receive;
  its_caller_ = caller;
}

void Repairs::forget(MPI_Request request) {
  if (latest_receive_ == request) latest_receive_ = nullptr;
}

}  // namespace orrery::mpi::pml
