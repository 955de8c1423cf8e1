// Makes Open MPI's collectives tell of a loss, and of a member that has failed by itself.
//
// Some of them, such as MPI_Allgatherv, ignore the failure of their messages and report success.
// And a new communicator's number is sought again for ever unless a collective refuses to start.
#include "mpi/coll/component.hpp"

#include <tuple>

#include "mpi/coll/holds.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/pml/messenger.hpp"
#include "mpi/pml/reports.hpp"

namespace orrery::mpi {
namespace {

using Table = mca_coll_base_comm_coll_t;

template <auto>
struct Name {};

template <auto entry, auto... others>
constexpr bool is_among = (std::is_same_v<Name<entry>, Name<others>> || ...);

/// These take all their steps even if a block is too long, which then harms only its receiver.
template <auto entry>
constexpr bool outlasts_truncation =
    is_among<entry, &Table::coll_gather, &Table::coll_gatherv, &Table::coll_allgather>;

/// Open MPI makes communicators with these, and doesn't look at their requests. Other calls with a
/// request leave a failure to that.
template <auto entry>
constexpr bool fails_at_once =
    is_among<entry, &Table::coll_iallreduce, &Table::coll_ibcast, &Table::coll_ireduce>;

// The table's fields for the three forms of a collective differ only in their affixes.
#define ORRERY_FORMS(name) &Table::coll_##name, &Table::coll_i##name, &Table::coll_##name##_init

template <auto entry>
constexpr bool is_landmark = is_among<entry, ORRERY_FORMS(barrier), ORRERY_FORMS(allreduce)>;

template <typename Argument>
constexpr bool names_types =
    std::is_same_v<Argument, MPI_Datatype> || std::is_convertible_v<Argument, const MPI_Datatype*>;

/// For a call that has datatypes for what it sends, and others for what it receives. MPI lets a
/// member pass anything for those that it doesn't use.
template <auto entry, typename... Arguments>
void hold_types(coll::Holds& holds, MPI_Comm comm, Arguments... arguments) {
  const std::tuple all(arguments...);
  constexpr std::array is_type{names_types<Arguments>...};
  constexpr std::size_t out = std::ranges::find(is_type, true) - is_type.begin();
  constexpr std::size_t in =
      std::find(is_type.begin() + out + 1, is_type.end(), true) - is_type.begin();
  bool sends = std::get<0>(all) != MPI_IN_PLACE;
  bool receives = std::get<out + 1>(all) != MPI_IN_PLACE;
  constexpr bool gathers = is_among<entry, &Table::coll_gather, &Table::coll_gatherv>;
  if constexpr (gathers || is_among<entry, &Table::coll_scatter, &Table::coll_scatterv>) {
    const int root = std::get<in + 1>(all);
    (gathers ? receives : sends) &= root == (OMPI_COMM_IS_INTER(comm) ? MPI_ROOT : comm->c_my_rank);
    (gathers ? sends : receives) &= root >= 0;
  }
  int sources = ompi_group_size(comm->c_remote_group);
  int destinations = sources;
  if (is_among<entry, &Table::coll_neighbor_alltoallw>)
    mca_topo_base_neighbor_count(comm, &sources, &destinations);
  if (sends) holds.add(std::get<out>(all), destinations);
  if (receives) holds.add(std::get<in>(all), sources);
}

/// A call with a request returns without waiting, and its request keeps what it needs.
template <auto entry, typename... Arguments>
void hold_objects(coll::Holds& holds, Arguments... arguments) {
  if constexpr (!(std::is_same_v<Arguments, MPI_Request*> || ...)) {
    if (!coll::Holds::are_needed()) return;
    const std::tuple all(arguments...);
    holds.add(std::get<MPI_Comm>(all));
    if constexpr ((std::is_same_v<Arguments, MPI_Op> || ...)) holds.add(std::get<MPI_Op>(all));
    constexpr int type_count = (int{names_types<Arguments>} + ...);
    if constexpr (type_count == 1) holds.add(std::get<MPI_Datatype>(all));
    if constexpr (type_count == 2) hold_types<entry>(holds, std::get<MPI_Comm>(all), arguments...);
  }
}

/// A nonblocking collective that has started must give its request to the caller.
template <auto entry, typename... Arguments>
int checked(Arguments... arguments) {
  constexpr bool blocking = !(std::is_same_v<Arguments, MPI_Request*> || ...);
  constexpr bool persistent = (std::is_same_v<Arguments, MPI_Info> || ...);
  MPI_Comm comm = std::get<MPI_Comm>(std::tuple(arguments...));
  coll::Holds holds;
  hold_objects<entry>(holds, arguments...);
  ++coll::Module::of(comm).entries;
  pml::Messenger& messenger = *pml::Messenger::instance;
  pml::Communicator& home = *pml::Communicator::of(comm);
  if (!messenger.enter_collective(comm, blocking || persistent, is_landmark<entry>) &&
      (blocking || fails_at_once<entry>)&&messenger.would_fail(comm, MPI_PROC_NULL,
                                                               pml::some_collective_tag)) {
    return pml::error_of_loss;
  }
  const std::uint64_t failures = messenger.failures();
  const int error = (coll::Module::of(comm).unchecked.*entry)(arguments...);
  const bool harmed = blocking && messenger.failures() != failures && home.broken();
  if (error == MPI_SUCCESS && !harmed) return error;
  if (!harmed && error == MPI_ERR_TRUNCATE && outlasts_truncation<entry>) {
    pml::note_finished_collective();
    return error;
  }
  messenger.revoke_collectives(comm, error);
  if (const int own = home.own_error.exchange(MPI_SUCCESS); own != MPI_SUCCESS) return own;
  return harmed ? pml::error_of_loss : error;
}

template <auto entry, typename... Arguments>
int supervised(Arguments... arguments) {
  constexpr bool blocking = !(std::is_same_v<Arguments, MPI_Request*> || ...);
  MPI_Comm comm = std::get<MPI_Comm>(std::tuple(arguments...));
  coll::Holds holds;
  hold_objects<entry>(holds, arguments...);
  ++coll::Module::of(comm).entries;
  const auto call = coll::Module::of(comm).unchecked.*entry;
  coll::Supervisor* supervisor = coll::Supervisor::instance;
  if (supervisor == nullptr) return call(arguments...);
  if (!supervisor->enter(comm, blocking, is_landmark<entry>)) return MPI_ERR_OTHER;
  const int error = call(arguments...);
  if (blocking && !supervisor->leave(comm)) return MPI_ERR_OTHER;
  if (error != MPI_SUCCESS) pml::note_finished_collective();
  return error;
}

template <auto entry, typename... Arguments>
void replace(int (*&function)(Arguments...)) {
  if (function == nullptr) return;
  function = pml::Messenger::instance != nullptr ? checked<entry, Arguments...>
                                                 : supervised<entry, Arguments...>;
}

template <auto... entries>
void check(Table& table) {
  (replace<entries>(table.*entries), ...);
}

}  // namespace

void check_collectives(MPI_Comm comm, coll::Module& module) {
  module.unchecked = *comm->c_coll;
  check<ORRERY_FORMS(allgather), ORRERY_FORMS(allgatherv), ORRERY_FORMS(allreduce),
        ORRERY_FORMS(alltoall), ORRERY_FORMS(alltoallv), ORRERY_FORMS(alltoallw),
        ORRERY_FORMS(barrier), ORRERY_FORMS(bcast), ORRERY_FORMS(exscan), ORRERY_FORMS(gather),
        ORRERY_FORMS(gatherv), ORRERY_FORMS(reduce), ORRERY_FORMS(reduce_scatter),
        ORRERY_FORMS(reduce_scatter_block), ORRERY_FORMS(scan), ORRERY_FORMS(scatter),
        ORRERY_FORMS(scatterv), ORRERY_FORMS(neighbor_allgather), ORRERY_FORMS(neighbor_allgatherv),
        ORRERY_FORMS(neighbor_alltoall), ORRERY_FORMS(neighbor_alltoallv),
        ORRERY_FORMS(neighbor_alltoallw)>(*comm->c_coll);
  // Another thread's progress may run this, and Open MPI orders that where no sanitizer sees it.
  module.entries.fetch_add(0, std::memory_order_release);
}

}  // namespace orrery::mpi
