#include "mpi/coll/exchanges.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <span>

namespace orrery::mpi::coll {
namespace {

/// The size of the remote group, which in an intracommunicator is the only one.
int peer_count(MPI_Comm comm) {
  return comm->c_remote_group->grp_proc_count;
}

bool is_root(MPI_Comm comm, int root) {
  return root == (OMPI_COMM_IS_INTER(comm) ? MPI_ROOT : comm->c_my_rank);
}

/// Calls `visit` for each peer but this rank. Each rank begins with another, to spread the load.
void for_each_peer(MPI_Comm comm, auto visit) {
  const int peers = peer_count(comm);
  for (int step = OMPI_COMM_IS_INTER(comm) ? 0 : 1; step < peers; ++step) {
    visit((comm->c_my_rank + step) % peers);
  }
}

void send_block(Schedule& schedule, const Block& block, int to, Channel channel) {
  if (!schedule.leaves_out(block)) schedule.send(block, to, channel);
}

void receive_block(Schedule& schedule, const Block& block, int from, Channel channel) {
  if (!schedule.leaves_out(block)) schedule.receive(block, from, channel);
}

void send_to_all(Schedule& schedule, const Layout& out, Channel channel) {
  for_each_peer(channel.comm, [&](int peer) { send_block(schedule, out[peer], peer, channel); });
}

void receive_from_all(Schedule& schedule, const Layout& in, Channel channel) {
  for_each_peer(channel.comm, [&](int peer) { receive_block(schedule, in[peer], peer, channel); });
}

/// Each group's leader collects the other group's blocks without their gaps, and broadcasts them.
void allgather_between_groups(Schedule& schedule, const Block& part, const Layout& all) {
  MPI_Comm comm = schedule.comm();
  const Channel channel = schedule.ordered_channel();
  send_block(schedule, part, 0, channel);
  std::vector<std::size_t> starts{0};
  for (int peer = 0; peer < peer_count(comm); ++peer) {
    starts.push_back(starts.back() + all[peer].bytes());
  }
  const Block packed = schedule.scratch(starts.back());
  const auto packed_part = [&](int peer) { return packed.items(starts[peer], all[peer].bytes()); };
  if (comm->c_my_rank == 0) {
    for_each_peer(comm,
                  [&](int peer) { receive_block(schedule, packed_part(peer), peer, channel); });
    schedule.wait();
  }
  broadcast_by_tree(schedule, packed, 0, schedule.reserve_channel(schedule.local_comm()));
  for_each_peer(comm, [&](int peer) { schedule.copy(packed_part(peer), all[peer]); });
}

void broadcast_through_leader(Schedule& schedule, const Block& data, int root) {
  MPI_Comm comm = schedule.comm();
  const Channel across = schedule.ordered_channel();
  if (root == MPI_PROC_NULL) return;
  if (root == MPI_ROOT) return schedule.send(data, 0, across);
  if (comm->c_my_rank == 0) {
    schedule.receive(data, root, across);
    schedule.wait();
  }
  broadcast_by_tree(schedule, data, 0, schedule.reserve_channel(schedule.local_comm()));
}

/// No two blocks have the same mark, and several almost never cancel out.
std::uint64_t mark_of_block(std::uint64_t from, std::uint64_t to, std::uint64_t length) {
  std::uint64_t mark = (from << 32 | to) + 1 + length * 0xbf58476d1ce4e5b9;
  for (int round = 0; round < 3; ++round) mark = (mark ^ mark >> 31) * 0x9e3779b97f4a7c15;
  return mark;
}

/// Both ends of a block mark it, with its length if they must agree on that.
std::uint64_t tally_of(MPI_Comm comm, const Layout& out, const Layout& in, bool with_lengths) {
  std::uint64_t tally = 0;
  const auto mark = [&](const Block& block, int from, int to) {
    if (!block.is_empty()) tally ^= mark_of_block(from, to, with_lengths ? block.bytes() : 0);
  };
  for (int peer = 0; peer < peer_count(comm); ++peer) {
    mark(out[peer], comm->c_my_rank, peer);
    mark(in[peer], peer, comm->c_my_rank);
  }
  return tally;
}

/// In an all-to-all with a request, nothing else would end the wait for a block that was wrongly
/// left out. Among a few members an empty block is therefore a message. Among many that would link
/// every two machines, so each gets a tally to settle.
std::optional<std::uint64_t> guard_empty_blocks(Schedule& schedule, const Layout& out,
                                                const Layout& in) {
  if (schedule.is_blocking() || in.has_one_length()) return std::nullopt;
  if (peer_count(schedule.comm()) > most_linked_members && schedule.can_run())
    return tally_of(schedule.comm(), out, in, false);
  schedule.keep_empty_blocks();
  return std::nullopt;
}

void post_blocks(Schedule& schedule, const Layout& out, const Layout& in) {
  // The messages of a request have no stamp, so its tag keeps them apart.
  const Channel channel = schedule.reserve_channel(schedule.comm());
  receive_from_all(schedule, in, channel);
  send_to_all(schedule, out, channel);
  const int rank = channel.comm->c_my_rank;
  if (OMPI_COMM_IS_INTRA(channel.comm)) schedule.copy(out[rank], in[rank]);
}

/// In round r, the ranks whose numbers add up to r swap their blocks. So a member needs a copy of
/// only one block. One that has copies of all waits for nobody, and so needs no further call.
void alltoall_in_place(Schedule& schedule, const Layout& blocks) {
  constexpr std::size_t most_copied_at_once = 4 << 20;
  MPI_Comm comm = schedule.comm();
  const Channel channel = schedule.reserve_channel(comm);
  std::size_t longest = 0;
  std::size_t total = 0;
  for_each_peer(comm, [&](int peer) {
    longest = std::max(longest, blocks[peer].bytes());
    total += blocks[peer].bytes();
  });
  const bool copies_all = total <= most_copied_at_once;
  const auto tally = guard_empty_blocks(schedule, blocks, blocks);
  if (tally && !copies_all) schedule.settle_tally(*tally);
  Block room = schedule.scratch(copies_all ? total : longest);
  const int size = peer_count(comm);
  for (int round = 0; round < size; ++round) {
    const int peer = (round + size - comm->c_my_rank) % size;
    const Block block = blocks[peer];
    if (peer == comm->c_my_rank || schedule.leaves_out(block)) continue;
    const Block packed = room.items(0, block.bytes());
    schedule.copy(block, packed);
    schedule.receive(block, peer, channel);
    schedule.send(packed, peer, channel);
    if (copies_all) {
      room.buffer = place(room.buffer, static_cast<std::ptrdiff_t>(block.bytes()));
    } else {
      schedule.wait();
    }
  }
  if (tally && copies_all) schedule.settle_tally(*tally);
}

/// Calls `visit` with the index and the rank of each source, or of each destination. Two ranks may
/// be neighbours more than once, and then the order of the calls pairs their blocks. In a grid the
/// block for the upper neighbour is what that one gets from below, so it is sent first.
void for_each_neighbour(MPI_Comm comm, bool destinations, auto visit) {
  const mca_topo_base_module_t& topology = *comm->c_topo;
  if (OMPI_COMM_IS_CART(comm)) {
    for (int axis = 0; axis < topology.mtc.cart->ndims; ++axis) {
      int lower = MPI_PROC_NULL;
      int upper = MPI_PROC_NULL;
      topology.topo.cart.cart_shift(comm, axis, 1, &lower, &upper);
      if (!destinations) visit(2 * axis, lower);
      visit(2 * axis + 1, upper);
      if (destinations) visit(2 * axis, lower);
    }
    return;
  }
  std::span<const int> ranks;
  if (OMPI_COMM_IS_GRAPH(comm)) {
    const auto& graph = *topology.mtc.graph;
    const int first = comm->c_my_rank == 0 ? 0 : graph.index[comm->c_my_rank - 1];
    ranks = {graph.edges + first, graph.edges + graph.index[comm->c_my_rank]};
  } else {
    const auto& graph = *topology.mtc.dist_graph;
    ranks =
        destinations ? std::span(graph.out, graph.outdegree) : std::span(graph.in, graph.indegree);
  }
  for (int index = 0; const int rank : ranks) visit(index++, rank);
}

}  // namespace

/// The tag of a blocking gather says that a part which is too long breaks nothing.
void gather(Schedule& schedule, const Block& part, const Layout& all, int root) {
  const Channel channel = schedule.is_blocking()
                              ? Channel{schedule.comm(), MCA_COLL_BASE_TAG_GATHER}
                              : schedule.ordered_channel();
  if (root == MPI_PROC_NULL) return;
  if (!is_root(channel.comm, root)) return send_block(schedule, part, root, channel);
  receive_from_all(schedule, all, channel);
  if (root != MPI_ROOT && part.buffer != MPI_IN_PLACE) schedule.copy(part, all[root]);
}

void scatter(Schedule& schedule, const Layout& all, const Block& part, int root) {
  const Channel channel = schedule.ordered_channel();
  if (root == MPI_PROC_NULL) return;
  if (!is_root(channel.comm, root)) return receive_block(schedule, part, root, channel);
  send_to_all(schedule, all, channel);
  if (root != MPI_ROOT && part.buffer != MPI_IN_PLACE) schedule.copy(all[root], part);
}

void allgather(Schedule& schedule, const Block& part, const Layout& all) {
  MPI_Comm comm = schedule.comm();
  if (OMPI_COMM_IS_INTER(comm)) return allgather_between_groups(schedule, part, all);
  const Channel channel = schedule.ordered_channel();
  const Block own = all[comm->c_my_rank];
  const Block source = part.buffer == MPI_IN_PLACE ? own : part;
  receive_from_all(schedule, all, channel);
  for_each_peer(comm, [&](int peer) { send_block(schedule, source, peer, channel); });
  schedule.copy(source, own);
}

void alltoall(Schedule& schedule, const Layout& out, const Layout& in) {
  if (out.is_in_place()) return alltoall_in_place(schedule, in);
  const auto tally = guard_empty_blocks(schedule, out, in);
  post_blocks(schedule, out, in);
  if (tally) schedule.settle_tally(*tally);
}

void tallied_alltoall(Schedule& schedule, const Layout& out, const Layout& in) {
  post_blocks(schedule, out, in);
  schedule.settle_tally(tally_of(schedule.comm(), out, in, !schedule.is_blocking()));
}

/// Even an empty block is a message. Where the blocks vary, a receiver may offer more than is sent,
/// as in Open MPI.
void exchange_with_neighbours(Schedule& schedule, const Layout& out, const Layout& in) {
  const Channel channel = schedule.ordered_channel();
  const auto receive = in.has_one_length() ? &Schedule::receive : &Schedule::receive_at_most;
  for_each_neighbour(channel.comm, false, [&](int index, int rank) {
    if (rank != MPI_PROC_NULL) (schedule.*receive)(in[index], rank, channel);
  });
  for_each_neighbour(channel.comm, true, [&](int index, int rank) {
    if (rank != MPI_PROC_NULL) schedule.send(out[index], rank, channel);
  });
}

void broadcast_by_tree(Schedule& schedule, const Block& data, int root, Channel channel) {
  const int size = peer_count(channel.comm);
  const int distance = (channel.comm->c_my_rank - root + size) % size;
  const auto top_bit = static_cast<int>(std::bit_floor(static_cast<unsigned>(distance)));
  if (distance != 0) {
    schedule.receive(data, (root + distance - top_bit) % size, channel);
    schedule.wait();
  }
  for (int bit = std::max(2 * top_bit, 1); distance + bit < size; bit *= 2) {
    schedule.send(data, (root + distance + bit) % size, channel);
  }
}

void broadcast(Schedule& schedule, void* buffer, int count, MPI_Datatype type, int root) {
  const Block data(buffer, count, type);
  MPI_Comm comm = schedule.comm();
  if (OMPI_COMM_IS_INTRA(comm)) {
    if (!schedule.leaves_out_call(data))
      broadcast_by_tree(schedule, data, root, schedule.reserve_channel(comm));
  } else if (schedule.is_blocking()) {
    broadcast_through_leader(schedule, data, root);
  } else {
    scatter(schedule, Layout::repeated(buffer, count, type), data, root);
  }
}

/// By dissemination.
void barrier_within_group(Schedule& schedule) {
  const Channel channel = schedule.reserve_channel(schedule.comm());
  const int size = peer_count(channel.comm);
  const int rank = channel.comm->c_my_rank;
  for (int distance = 1; distance < size; distance *= 2) {
    schedule.send({}, (rank + distance) % size, channel);
    schedule.receive({}, (rank + size - distance) % size, channel);
    schedule.wait();
  }
}

/// Each group's leader hears from all of the other group, and then tells its own.
void barrier_between_groups(Schedule& schedule) {
  MPI_Comm comm = schedule.comm();
  const Channel channel = schedule.ordered_channel();
  schedule.send({}, 0, channel);
  if (comm->c_my_rank == 0) {
    for_each_peer(comm, [&](int peer) { schedule.receive({}, peer, channel); });
    schedule.wait();
  }
  broadcast_by_tree(schedule, {}, 0, schedule.reserve_channel(schedule.local_comm()));
}

}  // namespace orrery::mpi::coll
