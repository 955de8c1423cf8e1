#include "mpi/coll/unseen_calls.hpp"

// This needs the configuration that the header above has brought in.
#if OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#endif

#include <algorithm>
#include <tuple>

#include "mpi/coll/request.hpp"
#include "mpi/coll/roll_call.hpp"
#include "mpi/exports.hpp"

namespace orrery::mpi::coll {
namespace {

// Each of these says whether a call on an intracommunicator has nothing to move at any member. It
// may be given arguments that Open MPI is about to refuse.

bool is_empty(int count, MPI_Datatype type) {
  return count == 0 || (type != nullptr && type->super.size == 0);
}

bool are_empty(const int* counts, MPI_Datatype type, MPI_Comm comm) {
  return counts != nullptr && std::all_of(counts, counts + ompi_comm_size(comm),
                                          [&](int count) { return is_empty(count, type); });
}

constexpr auto no_data = [](void*, int count, MPI_Datatype type, auto...) {
  return is_empty(count, type);
};
constexpr auto no_terms = [](const void*, void*, int count, MPI_Datatype type, auto...) {
  return is_empty(count, type);
};
constexpr auto no_shares = [](const void*, void*, const int* counts, MPI_Datatype type, MPI_Op,
                              MPI_Comm comm, auto...) { return are_empty(counts, type, comm); };
constexpr auto nothing_sent = [](const void* out, int out_count, MPI_Datatype out_type, void*,
                                 int count, MPI_Datatype type, auto...) {
  return out == MPI_IN_PLACE ? is_empty(count, type) : is_empty(out_count, out_type);
};
constexpr auto nothing_received = [](const void*, int out_count, MPI_Datatype out_type, void* in,
                                     int count, MPI_Datatype type, auto...) {
  return in == MPI_IN_PLACE ? is_empty(out_count, out_type) : is_empty(count, type);
};
constexpr auto nothing_at_one_end = [](auto... arguments) {
  return nothing_sent(arguments...) || nothing_received(arguments...);
};
constexpr auto no_blocks = [](const void*, int, MPI_Datatype, void*, const int* counts, const int*,
                              MPI_Datatype type, MPI_Comm comm,
                              auto...) { return are_empty(counts, type, comm); };

/// For a call in which no member knows all the counts.
constexpr auto unknown = [](auto...) { return false; };

/// For a failure of what has taken the place of an empty call.
int report(MPI_Comm comm, int error) {
  if (error == MPI_SUCCESS) return error;
  if (pml::Messenger::instance != nullptr) pml::Communicator::of(comm)->own_error = MPI_SUCCESS;
  return OMPI_ERRHANDLER_INVOKE(comm, error, "a collective with a count of 0");
}

int stand_in(MPI_Comm comm) {
  if (Supervisor::instance != nullptr)
    return report(comm, Supervisor::instance->call_roll(comm) ? MPI_SUCCESS : MPI_ERR_OTHER);
  // If the communicator is broken, the roll call says so.
  pml::Messenger::instance->enter_collective(comm, true);
  const pml::AtFork fork(comm, pml::Route::empty);
  return report(comm, call_roll(comm));
}

/// The request that the call has made has nothing to do.
int stand_in(MPI_Comm comm, Mode mode, MPI_Request* request) {
  const bool is_persistent = mode == Mode::persistent;
  if (is_persistent && !pml::Communicator::of(comm)->has_spare_context()) return stand_in(comm);
  CollectiveRequest::discard(*request);
  pml::Messenger::instance->enter_collective(comm, is_persistent);
  *request = make_roll_call(comm, mode);
  return MPI_SUCCESS;
}

/// Makes a call that has no roll call. If Open MPI returns from it without asking the component,
/// the component is asked all the same.
template <auto entry, auto module, typename... Arguments>
int insist(MPI_Comm comm, auto original, Arguments... arguments) {
  if (!Module::is_in(comm)) return original(arguments...);
  const std::uint64_t entries = Module::of(comm).entries;
  if (const int error = original(arguments...)) return error;
  if (Module::of(comm).entries != entries) return MPI_SUCCESS;
  if constexpr ((std::is_same_v<Arguments, MPI_Request*> || ...))
    ompi_request_free(std::get<MPI_Request*>(std::tuple(arguments...)));
  return report(comm, (comm->c_coll->*entry)(arguments..., comm->c_coll->*module));
}

template <auto entry, auto module, auto has_nothing, bool is_landmark = false>
constexpr auto watch = []<typename... Arguments>(auto original, Arguments... arguments) {
  const std::tuple all(arguments...);
  MPI_Comm comm = std::get<MPI_Comm>(all);
  if (ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT || ompi_comm_invalid(comm))
    return original(arguments...);
  const Holds holds(comm);
  constexpr bool is_blocking = !(std::is_same_v<Arguments, MPI_Request*> || ...);
  constexpr bool knows_all_counts = !std::is_same_v<const decltype(has_nothing), decltype(unknown)>;
  if (is_blocking && pml::Messenger::instance != nullptr)
    ++pml::Communicator::of(comm)->blocking_calls;
  if (!knows_all_counts || !has_roll_call(comm, is_blocking)) {
    return count_call(comm, is_landmark, is_blocking,
                      [&] { return insist<entry, module>(comm, original, arguments...); });
  }
  const bool is_empty =
      are_calls_counted() && has_nothing(arguments...) && ompi_comm_size(comm) > 1;
  if (Supervisor::instance != nullptr) Supervisor::instance->count(comm, is_empty);
  const int error =
      count_call(comm, is_landmark, is_blocking, [&] { return original(arguments...); });
  if (error != MPI_SUCCESS || !is_empty) return error;
  if constexpr (is_blocking) {
    return stand_in(comm);
  } else {
    constexpr bool is_persistent = (std::is_same_v<Arguments, MPI_Info> || ...);
    return stand_in(comm, is_persistent ? Mode::persistent : Mode::nonblocking,
                    std::get<MPI_Request*>(all));
  }
};

#define ORRERY_WATCH_ONE(function, name, ...) \
  ORRERY_WRAPPER(function, watch<&Table::coll_##name, &Table::coll_##name##_module, __VA_ARGS__>)
#if OMPI_MAJOR_VERSION < 5
#define ORRERY_WATCH_PERSISTENT(Name, ...) ORRERY_WATCH_ONE(PMPIX_##Name##_init, __VA_ARGS__)
#else
#define ORRERY_WATCH_PERSISTENT(Name, ...) ORRERY_WATCH_ONE(PMPI_##Name##_init, __VA_ARGS__)
#endif
#define ORRERY_WATCH_REQUESTS(Name, name, ...)          \
  ORRERY_WATCH_ONE(PMPI_I##name, i##name, __VA_ARGS__), \
      ORRERY_WATCH_PERSISTENT(Name, name##_init, __VA_ARGS__)
#define ORRERY_WATCH(Name, name, ...) \
  ORRERY_WATCH_ONE(PMPI_##Name, name, __VA_ARGS__), ORRERY_WATCH_REQUESTS(Name, name, __VA_ARGS__)

}  // namespace

bool watch_unseen_calls() {
  return wrap_exports({
      ORRERY_WATCH(Bcast, bcast, no_data),
      ORRERY_WATCH(Gather, gather, nothing_sent),
      ORRERY_WATCH(Scatter, scatter, nothing_received),
      ORRERY_WATCH_ONE(PMPI_Allgather, allgather, nothing_at_one_end),
      ORRERY_WATCH_REQUESTS(Allgather, allgather, nothing_received),
      ORRERY_WATCH(Allgatherv, allgatherv, no_blocks),
      ORRERY_WATCH(Alltoall, alltoall, nothing_received),
      ORRERY_WATCH(Reduce, reduce, no_terms),
      ORRERY_WATCH(Allreduce, allreduce, no_terms, true),
      ORRERY_WATCH(Reduce_scatter, reduce_scatter, no_shares),
      ORRERY_WATCH(Reduce_scatter_block, reduce_scatter_block, no_terms),
      ORRERY_WATCH(Scan, scan, no_terms),
      ORRERY_WATCH(Exscan, exscan, no_terms),
      ORRERY_WATCH_ONE(PMPI_Gatherv, gatherv, unknown),
      ORRERY_WATCH_ONE(PMPI_Scatterv, scatterv, unknown),
      ORRERY_WATCH_ONE(PMPI_Alltoallv, alltoallv, unknown),
      ORRERY_WATCH_ONE(PMPI_Alltoallw, alltoallw, unknown),
      ORRERY_WATCH_ONE(PMPI_Neighbor_allgather, neighbor_allgather, unknown),
      ORRERY_WATCH_ONE(PMPI_Neighbor_alltoall, neighbor_alltoall, unknown),
  });
}

}  // namespace orrery::mpi::coll
