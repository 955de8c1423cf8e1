#include "mpi/coll/table.hpp"

#include <tuple>

#include "mpi/coll/adapters.hpp"
#include "mpi/coll/exchanges.hpp"
#include "mpi/coll/inherited.hpp"
#include "mpi/coll/predefined_operator.h"
#include "mpi/coll/reductions.hpp"
#include "mpi/coll/request.hpp"

namespace orrery::mpi::coll {
namespace {

/// The three entries of Open MPI's table for an algorithm that takes the arguments of MPI's call.
template <auto algorithm>
struct Entries;

template <typename... Arguments, void (*algorithm)(Schedule&, Arguments...)>
struct Entries<algorithm> {
  static int blocking(Arguments... arguments, MPI_Comm comm, mca_coll_base_module_t* /*module*/) {
    Schedule schedule(comm, Mode::blocking);
    algorithm(schedule, arguments...);
    return schedule.finish();
  }

  static int nonblocking(Arguments... arguments, MPI_Comm comm, MPI_Request* handle,
                         mca_coll_base_module_t* /*module*/) {
    make_request(arguments..., comm, Mode::nonblocking, handle).start();
    return MPI_SUCCESS;
  }

  static int persistent(Arguments... arguments, MPI_Comm comm, MPI_Info /*info*/,
                        MPI_Request* handle, mca_coll_base_module_t* /*module*/) {
    make_request(arguments..., comm, Mode::persistent, handle);
    return MPI_SUCCESS;
  }

  static CollectiveRequest& make_request(Arguments... arguments, MPI_Comm comm, Mode mode,
                                         MPI_Request* handle) {
    auto& request = *new CollectiveRequest(comm, mode);
    algorithm(request.schedule(), arguments...);
    *handle = request.handle();
    return request;
  }
};

// These turn the arguments of MPI's calls into blocks and layouts. `Shape` is the arguments that
// follow a buffer, as `Layout` takes them.

template <typename... Shape>
struct Calls {
  static void gather(Schedule& schedule, const void* part, int count, MPI_Datatype type, void* all,
                     Shape... shape, int root) {
    coll::gather(schedule, Block(part, count, type), Layout(all, shape...), root);
  }
  static void scatter(Schedule& schedule, const void* all, Shape... shape, void* part, int count,
                      MPI_Datatype type, int root) {
    coll::scatter(schedule, Layout(all, shape...), Block(part, count, type), root);
  }
  static void allgather(Schedule& schedule, const void* part, int count, MPI_Datatype type,
                        void* all, Shape... shape) {
    coll::allgather(schedule, Block(part, count, type), Layout(all, shape...));
  }
  static void alltoall(Schedule& schedule, const void* out, Shape... out_shape, void* in,
                       Shape... shape) {
    coll::alltoall(schedule, Layout(out, out_shape...), Layout(in, shape...));
  }
  static void neighbor_allgather(Schedule& schedule, const void* part, int count, MPI_Datatype type,
                                 void* all, Shape... shape) {
    exchange_with_neighbours(schedule, Layout::repeated(part, count, type), Layout(all, shape...));
  }
  static void neighbor_alltoall(Schedule& schedule, const void* out, Shape... out_shape, void* in,
                                Shape... shape) {
    exchange_with_neighbours(schedule, Layout(out, out_shape...), Layout(in, shape...));
  }
};

using Plain = Calls<int, MPI_Datatype>;
using Varying = Calls<const int*, const int*, MPI_Datatype>;
using Typed = Calls<const int*, const int*, const MPI_Datatype*>;
using TypedAtOffsets = Calls<const int*, const MPI_Aint*, const MPI_Datatype*>;

/// A predefined operator takes only predefined datatypes, which Open MPI's reductions get right.
template <auto entry, auto own, typename... Arguments>
int choose_by_operator(Arguments... arguments) {
  MPI_Op op = std::get<MPI_Op>(std::tuple(arguments...));
  return orrery_is_predefined_operator(op) ? call_inherited<entry>(arguments...)
                                           : own(arguments...);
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

void mend_within_group(Table& table) {
  table.coll_ibarrier = call_inherited<&Table::coll_ibarrier>;
  table.coll_barrier_init = call_inherited<&Table::coll_barrier_init>;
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
  table.coll_ibcast = Entries<broadcast>::nonblocking;
  ORRERY_TAKE_REQUESTS(reduce, reduce);
  ORRERY_TAKE_REQUESTS(allreduce, allreduce);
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
  OMPI_COMM_IS_INTER(comm) ? mend_between_groups(table) : mend_within_group(table);
  // Open MPI now enters the module beside this collective, which is where `Module::of` finds it.
  module.coll_ialltoall = table.coll_ialltoall;
}

}  // namespace orrery::mpi::coll
