#include "mpi/coll/unseen_calls.hpp"

// These need the configuration that the header above has brought in.
#include <ompi/errhandler/errhandler.h>
#if OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#endif

#include <algorithm>
#include <tuple>

#include "mpi/coll/request.hpp"
#include "mpi/coll/roll_call.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/exports.hpp"

namespace orrery::mpi::coll {
namespace {

// Each of these says whether a call on an intracommunicator has nothing to move at any member. It
// is given arguments that Open MPI has accepted.

bool is_empty(int count, MPI_Datatype type) {
  return count == 0 || type->super.size == 0;
}

bool are_empty(const int* counts, MPI_Datatype type, MPI_Comm comm) {
  return std::all_of(counts, counts + ompi_comm_size(comm),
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

int stand_in(MPI_Comm comm) {
  // If the communicator is broken, the roll call says so.
  pml::Messenger::instance->enter_collective(comm, true);
  const pml::AtFork fork(comm, pml::Route::empty);
  const int error = call_roll(comm);
  if (error == MPI_SUCCESS) return error;
  pml::Communicator::of(comm)->own_error = MPI_SUCCESS;
  return OMPI_ERRHANDLER_INVOKE(comm, error, "a collective with a count of 0");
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

/// On Open MPI's own transports, an empty call is only counted.
int count_success(MPI_Comm comm, bool is_landmark, const auto& call) {
  if (ompi_comm_invalid(comm)) return call();
  const pml::SkippedCalls& counts = Module::of(comm).standing.skipped_calls;
  const std::uint64_t calls = counts.calls();
  const int error = call();
  if (error == MPI_SUCCESS && counts.calls() == calls)
    Supervisor::instance->enter(comm, false, is_landmark);
  return error;
}

template <auto has_nothing, bool is_landmark = false>
constexpr auto watch = []<typename... Arguments>(auto original, Arguments... arguments) {
  const std::tuple all(arguments...);
  MPI_Comm comm = std::get<MPI_Comm>(all);
  if (Supervisor::instance != nullptr)
    return count_success(comm, is_landmark, [&] { return original(arguments...); });
  constexpr bool has_request = (std::is_same_v<Arguments, MPI_Request*> || ...);
  if (!has_request && pml::Messenger::instance != nullptr && !ompi_comm_invalid(comm))
    ++pml::Communicator::of(comm)->blocking_calls;
  const int error = count_call(comm, is_landmark, [&] { return original(arguments...); });
  if (error != MPI_SUCCESS || pml::Messenger::instance == nullptr || OMPI_COMM_IS_INTER(comm) ||
      !has_nothing(arguments...) || ompi_comm_size(comm) == 1) {
    return error;
  }
  if constexpr (has_request) {
    constexpr bool is_persistent = (std::is_same_v<Arguments, MPI_Info> || ...);
    return stand_in(comm, is_persistent ? Mode::persistent : Mode::nonblocking,
                    std::get<MPI_Request*>(all));
  } else {
    return stand_in(comm);
  }
};

#if OMPI_MAJOR_VERSION < 5
#define ORRERY_WATCH_PERSISTENT(Name, ...) ORRERY_WRAPPER(PMPIX_##Name##_init, watch<__VA_ARGS__>)
#else
#define ORRERY_WATCH_PERSISTENT(Name, ...) ORRERY_WRAPPER(PMPI_##Name##_init, watch<__VA_ARGS__>)
#endif
#define ORRERY_WATCH_REQUESTS(Name, name, ...) \
  ORRERY_WRAPPER(PMPI_I##name, watch<__VA_ARGS__>), ORRERY_WATCH_PERSISTENT(Name, __VA_ARGS__)
#define ORRERY_WATCH(Name, name, ...) \
  ORRERY_WRAPPER(PMPI_##Name, watch<__VA_ARGS__>), ORRERY_WATCH_REQUESTS(Name, name, __VA_ARGS__)

}  // namespace

bool watch_unseen_calls() {
  return wrap_exports({
      ORRERY_WATCH(Bcast, bcast, no_data),
      ORRERY_WATCH(Gather, gather, nothing_sent),
      ORRERY_WATCH(Scatter, scatter, nothing_received),
      ORRERY_WRAPPER(PMPI_Allgather, watch<nothing_at_one_end>),
      ORRERY_WATCH_REQUESTS(Allgather, allgather, nothing_received),
      ORRERY_WATCH(Allgatherv, allgatherv, no_blocks),
      ORRERY_WATCH(Alltoall, alltoall, nothing_received),
      ORRERY_WATCH(Reduce, reduce, no_terms),
      ORRERY_WATCH(Allreduce, allreduce, no_terms, true),
      ORRERY_WATCH(Reduce_scatter, reduce_scatter, no_shares),
      ORRERY_WATCH(Reduce_scatter_block, reduce_scatter_block, no_terms),
      ORRERY_WATCH(Scan, scan, no_terms),
      ORRERY_WATCH(Exscan, exscan, no_terms),
      ORRERY_WRAPPER(PMPI_Gatherv, watch<unknown>),
      ORRERY_WRAPPER(PMPI_Scatterv, watch<unknown>),
      ORRERY_WRAPPER(PMPI_Alltoallv, watch<unknown>),
      ORRERY_WRAPPER(PMPI_Alltoallw, watch<unknown>),
      ORRERY_WRAPPER(PMPI_Neighbor_allgather, watch<unknown>),
      ORRERY_WRAPPER(PMPI_Neighbor_alltoall, watch<unknown>),
  });
}

}  // namespace orrery::mpi::coll
