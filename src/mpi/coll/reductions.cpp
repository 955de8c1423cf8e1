#include "mpi/coll/reductions.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <optional>
#include <utility>

#include "mpi/coll/exchanges.hpp"
#include "mpi/coll/planned.hpp"

namespace orrery::mpi::coll {
namespace {

using collective::Kind;

Block terms_of(const void* in, const Block& result) {
  return {in == MPI_IN_PLACE ? result.buffer : in, result.count, result.type};
}

/// A channel within this rank's own group.
Channel reserve_local_channel(Schedule& schedule) {
  MPI_Comm comm = schedule.comm();
  return schedule.reserve_channel(OMPI_COMM_IS_INTER(comm) ? comm->c_local_comm : comm);
}

void send_and_wait(Schedule& schedule, const Block& block, int to, Channel channel) {
  schedule.send(block, to, channel);
  schedule.wait();
}

void receive_and_wait(Schedule& schedule, const Block& block, int from, Channel channel) {
  schedule.receive(block, from, channel);
  schedule.wait();
}

/// A binomial tree towards `leader`, at which the returned block holds the result. If the caller
/// has a `destination` for that, apart from the terms, it serves as one of the two buffers. The
/// terms are combined in the order of the ranks, beginning with the leader's.
Block reduce_to_leader(Schedule& schedule, const Block& terms, MPI_Op op, Channel channel,
                       std::optional<Block> destination = {}, int leader = 0) {
  const int size = ompi_comm_size(channel.comm);
  const auto rank_at = [&](unsigned place) { return (leader + static_cast<int>(place)) % size; };
  const auto place = static_cast<unsigned>((channel.comm->c_my_rank - leader + size) % size);
  const auto followers = static_cast<unsigned>(size) - place - 1;
  const int children = std::min<int>(std::countr_zero(place), std::bit_width(followers));
  std::array<std::optional<Block>, 2> buffers{destination};
  Block partial = terms;
  for (int child = 0; child < children; ++child) {
    std::optional<Block>& next = buffers[(children - 1 - child) % 2];
    if (!next) next = schedule.scratch_like(terms);
    receive_and_wait(schedule, *next, rank_at(place + (1U << child)), channel);
    schedule.reduce(partial, *next, op);
    partial = *next;
  }
  if (place != 0) send_and_wait(schedule, partial, rank_at(place & (place - 1)), channel);
  return partial;
}

void swap_between_leaders(Schedule& schedule, const Block& own, const Block& remote,
                          Channel channel) {
  schedule.receive(remote, 0, channel);
  send_and_wait(schedule, own, 0, channel);
}

/// The root's fellows take no part, and Open MPI returns early at those whose count is zero. So the
/// tags are counted for each root.
void reduce_between_groups(Schedule& schedule, const Block& terms, const Block& result, MPI_Op op,
                           int root) {
  const Channel across = schedule.reserve_channel(schedule.comm(), root);
  if (root == MPI_ROOT) return schedule.receive(result, 0, across);
  const Block total = reduce_to_leader(schedule, terms, op, reserve_local_channel(schedule));
  if (across.comm->c_my_rank == 0) schedule.send(total, root, across);
}

void allreduce_between_groups(Schedule& schedule, const Block& terms, const Block& result,
                              MPI_Op op) {
  const Channel across = schedule.reserve_channel(schedule.comm());
  const Channel local = reserve_local_channel(schedule);
  const Block total = reduce_to_leader(schedule, terms, op, local);
  if (local.comm->c_my_rank == 0) swap_between_leaders(schedule, total, result, across);
  broadcast_by_tree(schedule, result, 0, local);
}

}  // namespace

void reduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
            int root) {
  const Block result(out, count, type);
  if (root == MPI_PROC_NULL || result.is_empty()) return;
  const Block terms = terms_of(in, result);
  MPI_Comm comm = schedule.comm();
  if (OMPI_COMM_IS_INTER(comm)) return reduce_between_groups(schedule, terms, result, op, root);
  const Channel channel = schedule.reserve_channel(comm);
  const bool has_room = comm->c_my_rank == root && in != MPI_IN_PLACE;
  int commutes = 0;
  PMPI_Op_commutative(op, &commutes);
  const int leader = commutes != 0 ? root : 0;
  const Block total = reduce_to_leader(schedule, terms, op, channel,
                                       has_room ? std::optional(result) : std::nullopt, leader);
  if (comm->c_my_rank == leader) {
    root == leader ? schedule.copy(total, result) : schedule.send(total, root, channel);
  } else if (comm->c_my_rank == root) {
    schedule.receive(result, leader, channel);
  }
}

void allreduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
               MPI_Op op) {
  const Block result(out, count, type);
  if (result.is_empty()) return;
  const Block terms = terms_of(in, result);
  if (OMPI_COMM_IS_INTER(schedule.comm()))
    return allreduce_between_groups(schedule, terms, result, op);
  add_planned_reduction(schedule, Kind::allreduce, terms, result, op);
}

/// Between groups, a leader gets the whole result and scatters it.
void reduce_scatter(Schedule& schedule, const void* in, void* out, const int* counts,
                    MPI_Datatype type, MPI_Op op) {
  MPI_Comm comm = schedule.comm();
  const int size = ompi_comm_size(comm);
  const Block terms =
      terms_of(in, Block(out, std::accumulate(counts, counts + size, std::size_t{0}), type));
  if (terms.is_empty()) return;
  const Block result(out, counts[comm->c_my_rank], type);
  if (OMPI_COMM_IS_INTRA(comm))
    return add_planned_reduction(schedule, Kind::reduce_scatter, terms, result, op, counts);
  const Channel local = reserve_local_channel(schedule);
  const Channel across = schedule.reserve_channel(comm);
  const Block own = reduce_to_leader(schedule, terms, op, local);
  if (comm->c_my_rank != 0) return schedule.receive(result, 0, local);
  const Block total = schedule.scratch_like(terms);
  swap_between_leaders(schedule, own, total, across);
  std::ptrdiff_t first = counts[0];
  for (int rank = 1; rank < size; first += counts[rank++]) {
    schedule.send(total.items(first, counts[rank]), rank, local);
  }
  schedule.copy(total.items(0, counts[0]), result);
}

void reduce_scatter_block(Schedule& schedule, const void* in, void* out, int count,
                          MPI_Datatype type, MPI_Op op) {
  const std::vector<int> counts(ompi_comm_size(schedule.comm()), count);
  reduce_scatter(schedule, in, out, counts.data(), type, op);
}

void scan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op) {
  const Block result(out, count, type);
  if (!result.is_empty())
    add_planned_reduction(schedule, Kind::scan, terms_of(in, result), result, op);
}

void exscan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
            MPI_Op op) {
  const Block result(out, count, type);
  if (!result.is_empty())
    add_planned_reduction(schedule, Kind::exclusive_scan, terms_of(in, result), result, op);
}

}  // namespace orrery::mpi::coll
