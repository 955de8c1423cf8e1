// Chooses the calls of MPI's that become Orrery's collectives.
//
// A blocking call is routed where Orrery's collective is at least as fast. Short calls with a root,
// and scans, are not: made of messages, they let a rank go on before all have entered. A call with
// a request is routed wherever it can be, so that it advances without further calls.
//
// The members choose without a message, so a condition may use only what all of them agree on.
// journal/mpi-collectives.md has the figures behind the lengths.
#include "mpi/coll/table.hpp"

#include <numeric>
#include <tuple>

#include "mpi/coll/entries.hpp"
#include "mpi/coll/reductions.hpp"
#include "mpi/coll/roll_call.hpp"
#include "mpi/op/operators.h"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::coll {
namespace {

constexpr std::size_t long_broadcast = 16 << 10;
constexpr std::size_t long_reduction = 64 << 10;
constexpr std::size_t long_scatter = 512 << 10;
constexpr std::size_t long_scan = 512 << 10;
/// From here on, an all-to-all between machines is quicker as messages.
constexpr std::size_t long_alltoall = 8 << 10;
/// With a program's operator, an allreduce of this length is quicker in shares.
constexpr std::size_t long_allreduce = 128 << 10;
/// With such an operator and a request, a member gathers all terms if they have at most this
/// length.
constexpr std::size_t most_gathered = 1 << 20;
constexpr int most_in_turns = 16;

template <typename Wanted>
Wanted find(auto... arguments) {
  return std::get<Wanted>(std::tuple(arguments...));
}

// A condition is given the arguments of MPI's call.

constexpr auto always = [](auto...) { return true; };

/// Open MPI takes a turn with each member, even for an empty block. Among few, a tally costs more.
constexpr auto if_among_many = [](const void* out, auto... rest) {
  return out != MPI_IN_PLACE && ompi_comm_size(find<MPI_Comm>(rest...)) > most_in_turns;
};

constexpr auto has_predefined_operator = [](auto... arguments) {
  return orrery_is_predefined_operator(find<MPI_Op>(arguments...));
};

// A fork is a blocking call whose route depends on its length. These return that route.

using pml::Route;

Route route_for(const Block& block, bool is_native) {
  return block.is_empty() ? Route::empty : is_native ? Route::native : Route::messages;
}

template <std::size_t shortest>
constexpr auto if_long_reduction =
    [](const void* in, void*, int count, MPI_Datatype type, auto... rest) {
      const Block terms(in, count, type);
      return route_for(terms, has_predefined_operator(rest...) && terms.bytes() >= shortest);
    };

constexpr auto if_long_broadcast = [](void* buffer, int count, MPI_Datatype type, auto...) {
  const Block data(buffer, count, type);
  return route_for(data, data.bytes() >= long_broadcast);
};

constexpr auto if_long_scatter = [](const void* all, int count, MPI_Datatype type, void* part,
                                    int part_count, MPI_Datatype part_type, auto...) {
  const Block own =
      part == MPI_IN_PLACE ? Block(all, count, type) : Block(part, part_count, part_type);
  return route_for(own, own.bytes() >= long_scatter);
};

constexpr auto for_no_gather = [](const void* part, int part_count, MPI_Datatype part_type,
                                  void* all, int count, MPI_Datatype type, auto...) {
  return route_for(
      part == MPI_IN_PLACE ? Block(all, count, type) : Block(part, part_count, part_type), false);
};

constexpr auto if_alltoall_suits = [](const void*, int, MPI_Datatype, void* in, int count,
                                      MPI_Datatype type, MPI_Comm comm, auto...) {
  const Block block(in, count, type);
  return route_for(
      block, block.bytes() < long_alltoall || !ompi_group_have_remote_peers(comm->c_local_group));
};

constexpr auto if_allreduce_suits = [](const void* in, void*, int count, MPI_Datatype type,
                                       MPI_Op op, MPI_Comm comm, auto...) {
  const Block terms(in, count, type);
  return route_for(terms, has_predefined_operator(op) ||
                              (count >= ompi_comm_size(comm) && terms.bytes() >= long_allreduce));
};

// These are the conditions for calls with a request.

bool suits_request(std::size_t terms, MPI_Datatype type, auto... rest) {
  const int size = ompi_comm_size(find<MPI_Comm>(rest...));
  return has_predefined_operator(rest...) || terms * type->super.size <= most_gathered / size;
}

constexpr auto suits_reduction = [](const void*, void*, int count, auto... rest) {
  return suits_request(count, rest...);
};

constexpr auto suits_equal_shares = [](const void*, void*, std::size_t count, auto... rest) {
  return suits_request(count * ompi_comm_size(find<MPI_Comm>(rest...)), rest...);
};

constexpr auto suits_shares = [](const void*, void*, const int* counts, auto... rest) {
  const int size = ompi_comm_size(find<MPI_Comm>(rest...));
  return suits_request(std::accumulate(counts, counts + size, std::size_t{0}), rest...);
};

template <auto entry, auto routed, auto condition, typename... Arguments>
int choose(Arguments... arguments) {
  constexpr bool is_persistent = (std::is_same_v<Arguments, MPI_Info> || ...);
  auto* comm = find<MPI_Comm>(arguments...);
  const bool has_group = !is_persistent || pml::Communicator::of(comm)->has_spare_context();
  return (has_group && condition(arguments...) ? routed
                                               : Module::of(comm).of_messages.*entry)(arguments...);
}

template <auto entry, auto routed, auto condition>
void route(Table& table) {
  table.*entry = choose<entry, routed, condition>;
}

/// A reduction that is made of messages, and has a request. It takes its place among Orrery's
/// collectives all the same, where it meets a member that has chosen one of those.
template <auto algorithm>
struct Announced;

template <typename... Arguments, void (*algorithm)(Schedule&, Arguments...)>
struct Announced<algorithm> {
  static void plan(Schedule& schedule, Arguments... arguments) {
    schedule.run_beside(&Group::start_barrier);
    algorithm(schedule, arguments...);
  }
};

template <auto routed, auto announced, auto condition, typename... Arguments>
int choose_by_length(Arguments... arguments) {
  return (condition(arguments...) ? routed : announced)(arguments...);
}

template <auto entry, auto routed, auto announced, auto condition, typename... Arguments>
void route_by_length(Table& table, int (* /*signature*/)(Arguments...)) {
  route<entry, choose_by_length<routed, announced, condition, Arguments...>, always>(table);
}

/// Whether a member may leave a call that is made of messages before all have entered it.
enum class Pace { own, common };

/// If it may, it might have left others in one of Orrery's collectives, which its next such call
/// would complete. So a roll call comes first. That of an empty call comes afterwards, since Open
/// MPI lets only some members get here.
template <auto entry, auto routed, auto find_route, Pace pace, typename... Arguments>
int take_fork(Arguments... arguments) {
  auto* comm = find<MPI_Comm>(arguments...);
  const Route route = find_route(arguments...);
  if (route == Route::empty) return MPI_SUCCESS;
  const pml::AtFork fork(comm, route);
  if (route == Route::messages) return (Module::of(comm).of_messages.*entry)(arguments...);
  const bool is_in_doubt = pace == Pace::own && fork.former_route == Route::messages;
  const int error = is_in_doubt ? call_roll(comm) : MPI_SUCCESS;
  return error != MPI_SUCCESS ? error : routed(arguments...);
}

// The table's fields for the three forms of a collective differ only in their affixes.
#define ORRERY_ROUTE_BLOCKING(name, algorithm, condition) \
  route<&Table::coll_##name, Entries<(algorithm)>::blocking, (condition)>(table)
#define ORRERY_FORK(name, algorithm, find_route, pace) \
  table.coll_##name =                                  \
      take_fork<&Table::coll_##name, Entries<(algorithm)>::blocking, (find_route), (pace)>
#define ORRERY_ROUTE_FORM(field, form, name, condition)       \
  route_by_length<&Table::field, Entries<native::name>::form, \
                  Entries<Announced<name>::plan>::form, (condition)>(table, table.field)
#define ORRERY_ROUTE_REDUCTION(name, condition)                  \
  ORRERY_ROUTE_FORM(coll_i##name, nonblocking, name, condition); \
  ORRERY_ROUTE_FORM(coll_##name##_init, persistent, name, condition)
#define ORRERY_ROUTE_REQUESTS(name, algorithm, condition)                             \
  route<&Table::coll_i##name, Entries<(algorithm)>::nonblocking, (condition)>(table); \
  route<&Table::coll_##name##_init, Entries<(algorithm)>::persistent, (condition)>(table)

void route_blocking_calls(Table& table) {
  ORRERY_ROUTE_BLOCKING(barrier, native::barrier, always);
  ORRERY_ROUTE_BLOCKING(allgather, NativePlain::allgather, always);
  ORRERY_ROUTE_BLOCKING(allgatherv, NativeVarying::allgather, always);
  ORRERY_ROUTE_BLOCKING(alltoallv, NativeVarying::alltoall, if_among_many);
  ORRERY_ROUTE_BLOCKING(reduce_scatter, native::reduce_scatter, has_predefined_operator);
  ORRERY_ROUTE_BLOCKING(reduce_scatter_block, native::reduce_scatter_block,
                        has_predefined_operator);
  ORRERY_FORK(bcast, native::broadcast, if_long_broadcast, Pace::own);
  ORRERY_FORK(gather, NativePlain::gather, for_no_gather, Pace::own);
  ORRERY_FORK(scatter, NativePlain::scatter, if_long_scatter, Pace::own);
  ORRERY_FORK(reduce, native::reduce, if_long_reduction<long_reduction>, Pace::own);
  ORRERY_FORK(scan, native::scan, if_long_reduction<long_scan>, Pace::own);
  ORRERY_FORK(exscan, native::exscan, if_long_reduction<long_scan>, Pace::own);
  ORRERY_FORK(alltoall, NativePlain::alltoall, if_alltoall_suits, Pace::common);
  ORRERY_FORK(allreduce, native::allreduce, if_allreduce_suits, Pace::common);
}

void route_requests(Table& table) {
  ORRERY_ROUTE_REQUESTS(barrier, native::barrier, always);
  ORRERY_ROUTE_REQUESTS(bcast, native::broadcast, always);
  ORRERY_ROUTE_REQUESTS(gather, NativePlain::gather, always);
  ORRERY_ROUTE_REQUESTS(gatherv, NativeVarying::gather, always);
  ORRERY_ROUTE_REQUESTS(scatter, NativePlain::scatter, always);
  ORRERY_ROUTE_REQUESTS(scatterv, NativeVarying::scatter, always);
  ORRERY_ROUTE_REQUESTS(allgather, NativePlain::allgather, always);
  ORRERY_ROUTE_REQUESTS(allgatherv, NativeVarying::allgather, always);
  ORRERY_ROUTE_REQUESTS(alltoall, NativePlain::alltoall, always);
  ORRERY_ROUTE_REQUESTS(alltoallv, NativeVarying::alltoall, always);
  ORRERY_ROUTE_REDUCTION(reduce, suits_reduction);
  ORRERY_ROUTE_REDUCTION(allreduce, suits_reduction);
  ORRERY_ROUTE_REDUCTION(reduce_scatter, suits_shares);
  ORRERY_ROUTE_REDUCTION(reduce_scatter_block, suits_equal_shares);
  ORRERY_ROUTE_REDUCTION(scan, suits_reduction);
  ORRERY_ROUTE_REDUCTION(exscan, suits_reduction);
}

}  // namespace

void route_to_orrery(Table& table, Module& module) {
  module.of_messages = table;
  route_blocking_calls(table);
  route_requests(table);
}

}  // namespace orrery::mpi::coll
