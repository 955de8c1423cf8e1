#include "mpi/coll/checks.hpp"

#include <tuple>

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi {
namespace {

using Table = mca_coll_base_comm_coll_t;

/// A nonblocking collective that has started must give its request to the caller.
template <auto entry, typename... Arguments>
int checked(Arguments... arguments) {
  constexpr bool blocking = !(std::is_same_v<Arguments, MPI_Request*> || ...);
  MPI_Comm comm = std::get<MPI_Comm>(std::tuple(arguments...));
  pml::Messenger& messenger = *pml::Messenger::instance;
  const pml::Communicator& home = *pml::Communicator::of(comm);
  if (messenger.would_fail(comm, MPI_PROC_NULL, pml::some_collective_tag))
    return pml::error_of_loss;
  const std::uint64_t failures = messenger.failures();
  const int error = (home.unchecked_collectives.*entry)(arguments...);
  const bool harmed = blocking && messenger.failures() != failures && home.broken();
  return harmed ? pml::error_of_loss : error;
}

template <auto entry, typename... Arguments>
void replace(int (*&function)(Arguments...)) {
  if (function != nullptr) function = checked<entry, Arguments...>;
}

template <auto... entries>
void check(Table& table) {
  (replace<entries>(table.*entries), ...);
}

}  // namespace

/// Other nonblocking collectives than these, with which communicators are made, miss no failure.
void check_collectives(MPI_Comm comm) {
  pml::Communicator::of(comm)->unchecked_collectives = *comm->c_coll;
  check<&Table::coll_allgather, &Table::coll_allgatherv, &Table::coll_allreduce,
        &Table::coll_alltoall, &Table::coll_alltoallv, &Table::coll_alltoallw, &Table::coll_barrier,
        &Table::coll_bcast, &Table::coll_exscan, &Table::coll_gather, &Table::coll_gatherv,
        &Table::coll_reduce, &Table::coll_reduce_scatter, &Table::coll_reduce_scatter_block,
        &Table::coll_scan, &Table::coll_scatter, &Table::coll_scatterv,
        &Table::coll_neighbor_allgather, &Table::coll_neighbor_allgatherv,
        &Table::coll_neighbor_alltoall, &Table::coll_neighbor_alltoallv,
        &Table::coll_neighbor_alltoallw>(*comm->c_coll);
  check<&Table::coll_iallreduce, &Table::coll_ibcast, &Table::coll_ireduce>(*comm->c_coll);
}

}  // namespace orrery::mpi
