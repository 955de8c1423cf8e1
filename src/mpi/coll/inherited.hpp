// Passes a call on to the collective that Open MPI had chosen for the communicator.
#pragma once

#include <tuple>
#include <type_traits>

#include "mpi/coll/module.hpp"

namespace orrery::mpi::coll {

/// Keeps the communicator of one of Open MPI's requests until the request is freed. MPI lets the
/// program free the communicator first, and Open MPI's next step would then crash.
void keep_communicator(MPI_Request request);

template <auto entry, typename... Arguments>
int call_inherited(Arguments... arguments) {
  const std::tuple all(arguments...);
  const int error = (Module::of(std::get<MPI_Comm>(all)).inherited.*entry)(arguments...);
  if constexpr ((std::is_same_v<Arguments, MPI_Request*> || ...)) {
    if (error == MPI_SUCCESS) keep_communicator(*std::get<MPI_Request*>(all));
  }
  return error;
}

}  // namespace orrery::mpi::coll
