#include "mpi/coll/reductions.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <optional>
#include <utility>

#include "mpi/coll/exchanges.hpp"

namespace orrery::mpi::coll {
namespace {

// A message between every two ranks pays if they are this few, or its bytes this many.
constexpr int few_ranks = 4;
constexpr std::size_t long_share = 1024;

Block terms_of(const void* in, const Block& result) {
  return {in == MPI_IN_PLACE ? result.buffer : in, result.count, result.type};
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

/// The root's fellows take no part, so the tags are counted for each root.
void reduce_between_groups(Schedule& schedule, const Block& terms, const Block& result, MPI_Op op,
                           int root) {
  const Channel across = schedule.reserve_channel(schedule.comm(), root);
  if (root == MPI_ROOT) return schedule.receive(result, 0, across);
  const Block total =
      reduce_to_leader(schedule, terms, op, schedule.reserve_channel(schedule.local_comm()));
  if (across.comm->c_my_rank == 0) schedule.send(total, root, across);
}

void allreduce_between_groups(Schedule& schedule, const Block& terms, const Block& result,
                              MPI_Op op) {
  const Channel across = schedule.reserve_channel(schedule.comm());
  const Channel local = schedule.reserve_channel(schedule.local_comm());
  const Block total = reduce_to_leader(schedule, terms, op, local);
  if (local.comm->c_my_rank == 0) swap_between_leaders(schedule, total, result, across);
  broadcast_by_tree(schedule, result, 0, local);
}

/// The first ranks pair up until a power of two is left, and the odd one of a pair stands for both.
void allreduce_by_recursive_doubling(Schedule& schedule, const Block& terms, const Block& result,
                                     MPI_Op op) {
  const Channel channel = schedule.reserve_channel(schedule.comm());
  const int rank = channel.comm->c_my_rank;
  const int size = ompi_comm_size(channel.comm);
  const auto doublers = static_cast<int>(std::bit_floor(static_cast<unsigned>(size)));
  const int pairs = size - doublers;
  const bool is_paired = rank < 2 * pairs;
  if (is_paired && rank % 2 == 0) {
    send_and_wait(schedule, terms, rank + 1, channel);
    return schedule.receive(result, rank + 1, channel);
  }
  schedule.copy(terms, result);
  if (size == 1) return;
  Block partial = result;
  Block spare = schedule.scratch_like(result);
  if (is_paired) {
    receive_and_wait(schedule, spare, rank - 1, channel);
    schedule.reduce(spare, partial, op);
  }
  const int index = is_paired ? rank / 2 : rank - pairs;
  for (int bit = 1; bit < doublers; bit *= 2) {
    const int other = index ^ bit;
    const int peer = other < pairs ? 2 * other + 1 : other + pairs;
    schedule.receive(spare, peer, channel);
    send_and_wait(schedule, partial, peer, channel);
    if (peer > rank) std::swap(partial, spare);
    schedule.reduce(spare, partial, op);
  }
  if (is_paired) schedule.send(partial, rank - 1, channel);
  schedule.copy(partial, result);
}

/// Each rank gets everybody's terms for its own share, and combines those.
void reduce_scatter_directly(Schedule& schedule, const Block& terms, const Block& result,
                             const int* counts, MPI_Op op) {
  const Channel channel = schedule.ordered_channel();
  const int rank = channel.comm->c_my_rank;
  const int size = ompi_comm_size(channel.comm);
  std::vector<Block> shares =
      schedule.scratches_like(result, schedule.leaves_out(result) ? 0 : size);
  for (int peer = 0; peer < std::ssize(shares); ++peer) {
    if (peer != rank) schedule.receive(shares[peer], peer, channel);
  }
  Block own;
  std::ptrdiff_t first = 0;
  for (int peer = 0; peer < size; first += counts[peer++]) {
    const Block share = terms.items(first, counts[peer]);
    if (peer == rank) own = share;
    if (peer != rank && !schedule.leaves_out(share)) schedule.send(share, peer, channel);
  }
  if (result.is_empty()) return;
  // The last share is overwritten, so it can't be the program's own terms.
  if (rank == size - 1) {
    schedule.copy(own, shares[rank]);
  } else {
    shares[rank] = own;
  }
  schedule.wait();
  for (int peer = size - 2; peer >= 0; --peer) schedule.reduce(shares[peer], shares.back(), op);
  schedule.copy(shares.back(), result);
}

}  // namespace

void reduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
            int root) {
  const Block result(out, count, type);
  if (root == MPI_PROC_NULL || schedule.leaves_out_call(result)) return;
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
  if (schedule.leaves_out_call(result)) return;
  const auto algorithm = OMPI_COMM_IS_INTER(schedule.comm()) ? allreduce_between_groups
                                                             : allreduce_by_recursive_doubling;
  algorithm(schedule, terms_of(in, result), result, op);
}

/// Between groups, and for short shares among many ranks, a leader gets the whole result and
/// scatters it.
void reduce_scatter(Schedule& schedule, const void* in, void* out, const int* counts,
                    MPI_Datatype type, MPI_Op op) {
  MPI_Comm comm = schedule.comm();
  const int size = ompi_comm_size(comm);
  const Block terms =
      terms_of(in, Block(out, std::accumulate(counts, counts + size, std::size_t{0}), type));
  if (schedule.leaves_out_call(terms)) return;
  const Block result(out, counts[comm->c_my_rank], type);
  // Without a roll call, a member whose counts are wrongly 0 must still go the others' way.
  const bool has_long_shares =
      has_roll_call(comm, schedule.is_blocking()) && terms.bytes() / size >= long_share;
  if (OMPI_COMM_IS_INTRA(comm) && (size <= few_ranks || has_long_shares)) {
    return reduce_scatter_directly(schedule, terms, result, counts, op);
  }
  const Channel local = schedule.reserve_channel(schedule.local_comm());
  const Channel across = OMPI_COMM_IS_INTER(comm) ? schedule.reserve_channel(comm) : Channel{};
  Block total = reduce_to_leader(schedule, terms, op, local);
  if (comm->c_my_rank != 0) return schedule.receive(result, 0, local);
  if (OMPI_COMM_IS_INTER(comm)) {
    const Block own = std::exchange(total, schedule.scratch_like(terms));
    swap_between_leaders(schedule, own, total, across);
  }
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

/// The partial result passes along the ranks.
void scan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op) {
  const Block result(out, count, type);
  if (schedule.leaves_out_call(result)) return;
  const Channel channel = schedule.reserve_channel(schedule.comm());
  const int rank = channel.comm->c_my_rank;
  schedule.copy(terms_of(in, result), result);
  if (rank > 0) {
    const Block earlier = schedule.scratch_like(result);
    receive_and_wait(schedule, earlier, rank - 1, channel);
    schedule.reduce(earlier, result, op);
  }
  if (rank + 1 < ompi_comm_size(channel.comm)) schedule.send(result, rank + 1, channel);
}

void exscan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
            MPI_Op op) {
  const Block result(out, count, type);
  if (schedule.leaves_out_call(result)) return;
  const Channel channel = schedule.reserve_channel(schedule.comm());
  const int rank = channel.comm->c_my_rank;
  const bool is_last = rank + 1 == ompi_comm_size(channel.comm);
  if (rank == 0) {
    if (!is_last) schedule.send(terms_of(in, result), 1, channel);
    return;
  }
  if (is_last) return schedule.receive(result, rank - 1, channel);
  const Block partial = schedule.scratch_like(result);
  schedule.copy(terms_of(in, result), partial);
  receive_and_wait(schedule, result, rank - 1, channel);
  schedule.reduce(result, partial, op);
  schedule.send(partial, rank + 1, channel);
}

}  // namespace orrery::mpi::coll
