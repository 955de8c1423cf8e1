// Decides who does each collective of a communicator: Orrery's own algorithms, or Open MPI's.
//
// The members must choose alike without a message, and each knows only its own datatypes. So the
// choice rests on the call, the kind of communicator, the length of a reduction,
// and whether the operator is predefined.
// journal/mpi-collectives.md has the reasons.
#include "mpi/coll/table.hpp"

#include <tuple>

#include "mpi/coll/entries.hpp"
#include "mpi/coll/reductions.hpp"
#include "mpi/op/operators.h"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::coll {
namespace {

/// A predefined operator takes only predefined datatypes, which Open MPI's reductions get right.
/// Its persistent collectives never end, though, if Orrery refuses their first message for a loss.
/// And they don't notice a member whose count is wrongly 0, unless a roll call does.
template <auto entry, auto own, typename... Arguments>
int choose_by_operator(Arguments... arguments) {
  const std::tuple all(arguments...);
  constexpr bool is_blocking = !(std::is_same_v<Arguments, MPI_Request*> || ...);
  const bool may_hang =
      (std::is_same_v<Arguments, MPI_Info> || ...) && pml::Messenger::instance != nullptr;
  const bool is_sound = orrery_is_predefined_operator(std::get<MPI_Op>(all)) && !may_hang &&
                        has_roll_call(std::get<MPI_Comm>(all), is_blocking);
  return is_sound ? call_inherited<entry>(arguments...) : own(arguments...);
}

template <auto entry, auto own>
void share(Table& table) {
  table.*entry = choose_by_operator<entry, own>;
}

// The table's fields for the three forms of a collective differ only in their affixes.
#define ORRERY_TAKE_REQUESTS(name, algorithm)             \
  table.coll_i##name = Entries<(algorithm)>::nonblocking; \
  table.coll_##name##_init = Entries<(algorithm)>::persistent
#define ORRERY_TAKE_ALL(name, algorithm)              \
  table.coll_##name = Entries<(algorithm)>::blocking; \
  ORRERY_TAKE_REQUESTS(name, algorithm)
#define ORRERY_SHARE(name)                                          \
  share<&Table::coll_##name, Entries<(name)>::blocking>(table);     \
  share<&Table::coll_i##name, Entries<(name)>::nonblocking>(table); \
  share<&Table::coll_##name##_init, Entries<(name)>::persistent>(table)

/// Open MPI too sends each of these blocks straight to its receiver, so nothing is lost by taking
/// the call. The blocking forms that are left out have better algorithms there.
void take_exchanges(Table& table) {
  ORRERY_TAKE_REQUESTS(gather, Plain::gather);
  ORRERY_TAKE_REQUESTS(scatter, Plain::scatter);
  ORRERY_TAKE_REQUESTS(allgather, Plain::allgather);
  ORRERY_TAKE_REQUESTS(allgatherv, Varying::allgather);
  ORRERY_TAKE_REQUESTS(alltoall, Plain::alltoall);
  ORRERY_TAKE_REQUESTS(alltoallv, Varying::alltoall);
  // Open MPI's persistent collectives go on using a datatype that the program has freed.
  table.coll_bcast_init = Entries<broadcast>::persistent;
  ORRERY_TAKE_ALL(gatherv, Varying::gather);
  ORRERY_TAKE_REQUESTS(scatterv, Varying::scatter);
  ORRERY_TAKE_ALL(alltoallw, Typed::alltoall);
}

void share_reductions(Table& table) {
  ORRERY_SHARE(reduce);
  ORRERY_SHARE(allreduce);
  ORRERY_SHARE(reduce_scatter);
  ORRERY_SHARE(reduce_scatter_block);
}

void mend_within_group(Table& table, MPI_Comm comm) {
  table.coll_ibarrier = call_inherited<&Table::coll_ibarrier>;
  table.coll_barrier_init = call_inherited<&Table::coll_barrier_init>;
  if (pml::Messenger::instance != nullptr)
    table.coll_barrier_init = Entries<barrier_within_group>::persistent;
  if (!has_roll_call(comm, false)) {
    // Open MPI leaves out the empty blocks of these, and its messages have no stamp.
    table.coll_ibcast = Entries<broadcast>::nonblocking;
    table.coll_scatterv = Entries<Varying::scatter>::blocking;
    table.coll_alltoallv = Entries<Varying::alltoall>::blocking;
  }
  ORRERY_SHARE(scan);
  ORRERY_SHARE(exscan);
  ORRERY_TAKE_ALL(neighbor_allgather, Plain::neighbor_allgather);
  ORRERY_TAKE_ALL(neighbor_allgatherv, Varying::neighbor_allgather);
  ORRERY_TAKE_ALL(neighbor_alltoall, Plain::neighbor_alltoall);
  ORRERY_TAKE_ALL(neighbor_alltoallv, Varying::neighbor_alltoall);
  ORRERY_TAKE_ALL(neighbor_alltoallw, TypedAtOffsets::neighbor_alltoall);
}

/// Open MPI's blocking exchanges between groups take one member's datatype for everybody's. Its
/// nonblocking calls fall out of step where a member that takes no part passes a count of zero.
void mend_between_groups(Table& table) {
  table.coll_gather = Entries<Plain::gather>::blocking;
  table.coll_scatter = Entries<Plain::scatter>::blocking;
  table.coll_scatterv = Entries<Varying::scatter>::blocking;
  table.coll_allgather = Entries<Plain::allgather>::blocking;
  table.coll_allgatherv = Entries<Varying::allgather>::blocking;
  table.coll_alltoall = Entries<Plain::alltoall>::blocking;
  table.coll_alltoallv = Entries<Varying::alltoall>::blocking;
  ORRERY_TAKE_REQUESTS(barrier, barrier_between_groups);
  ORRERY_TAKE_ALL(bcast, broadcast);
  ORRERY_TAKE_ALL(reduce, reduce);
  ORRERY_TAKE_ALL(allreduce, allreduce);
  ORRERY_TAKE_ALL(reduce_scatter, reduce_scatter);
  ORRERY_TAKE_ALL(reduce_scatter_block, reduce_scatter_block);
}

}  // namespace

void mend_collectives(MPI_Comm comm, Module& module) {
  Table& table = *comm->c_coll;
  module.inherited = table;
  install_adapters(comm);
  take_exchanges(table);
  share_reductions(table);
  OMPI_COMM_IS_INTER(comm) ? mend_between_groups(table) : mend_within_group(table, comm);
  if (pml::Messenger::instance != nullptr && OMPI_COMM_IS_INTRA(comm) && ompi_comm_size(comm) > 1)
    route_to_orrery(table, module);
}

}  // namespace orrery::mpi::coll
