// The collectives that only move data.
//
// Open MPI skips some calls at a member whose count is zero. So where all blocks have one length,
// every member skips the call if that is zero, whatever its own count.
#include "mpi/coll/exchanges.hpp"
#include "mpi/coll/native.hpp"
#include "mpi/coll/packing.hpp"

namespace orrery::mpi::coll::native {
namespace {

/// This member's own block, where it may have been given in place.
Block own_block(const Schedule& schedule, const Block& part, const Layout& all) {
  return part.buffer == MPI_IN_PLACE ? all[schedule.comm()->c_my_rank] : part;
}

/// MPI forbids sending another length than is received, but Open MPI lets that pass. The collective
/// then has the length that is sent, so it fails unless all members agree on that.
void collect_unfitting(Schedule& schedule, const Block& own, const Layout& all, auto start) {
  const int size = ompi_comm_size(schedule.comm());
  const Block packed = schedule.scratch(size * own.bytes());
  const auto part = [&](int member) {
    return packed.items(static_cast<std::ptrdiff_t>(member * own.bytes()), own.bytes());
  };
  const Block mine = part(schedule.comm()->c_my_rank);
  schedule.copy(own, mine);
  schedule.run([=](const Group& group) {
    return start(group, Bytes(mine.buffer, mine.count), Blocks(Bytes(packed.buffer, packed.count)));
  });
  for (int member = 0; member < size; ++member) schedule.copy(part(member), all[member]);
}

/// The steps of a member that gets all blocks. `start` is given its own, which lies among those.
void collect(Schedule& schedule, const Block& own, const Layout& all, auto start) {
  if (own.bytes() != all[schedule.comm()->c_my_rank].bytes()) {
    return all.has_one_length() ? collect_unfitting(schedule, own, all, start)
                                : schedule.fail_for_good(MPI_ERR_ARG);
  }
  const PackedBlocks blocks(schedule, all);
  const Bytes mine = blocks.bytes_of(schedule.comm()->c_my_rank);
  schedule.copy(own, block_of(mine));
  schedule.run([=, view = blocks.view()](const Group& group) {
    return start(group, mine, view.writable());
  });
  blocks.unpack();
}

bool stays_in_shared_memory(MPI_Comm comm) {
  return ompi_comm_size(comm) <= most_linked_members &&
         !ompi_group_have_remote_peers(comm->c_local_group);
}

}  // namespace

void barrier(Schedule& schedule) {
  schedule.run(&Group::start_barrier);
}

void broadcast(Schedule& schedule, void* buffer, int count, MPI_Datatype type, int root) {
  const PackedBlock data(schedule, Block(buffer, count, type));
  if (data.bytes().empty()) return;
  const bool is_root = schedule.comm()->c_my_rank == root;
  if (is_root) data.pack();
  schedule.run([root, bytes = data.bytes()](const Group& group) {
    return group.start_broadcast(Rank{root}, bytes);
  });
  if (!is_root) data.unpack();
}

void gather(Schedule& schedule, const Block& part, const Layout& all, int root) {
  const Block own = own_block(schedule, part, all);
  if (all.has_one_length() && own.is_empty()) return;
  const auto start = [root](const Group& group, Bytes mine, Blocks blocks) {
    return group.start_gather(Rank{root}, mine, blocks);
  };
  if (schedule.comm()->c_my_rank == root) return collect(schedule, own, all, start);
  const PackedBlock mine(schedule, own);
  mine.pack();
  schedule.run([start, bytes = mine.bytes(), vary = !all.has_one_length()](const Group& group) {
    return start(group, bytes, PackedBlocks::View{.vary = vary}.writable());
  });
}

void scatter(Schedule& schedule, const Layout& all, const Block& part, int root) {
  const Block own = own_block(schedule, part, all);
  if (all.has_one_length() && own.is_empty()) return;
  PackedBlocks::View view{.vary = !all.has_one_length()};
  if (schedule.comm()->c_my_rank == root) {
    const PackedBlocks blocks(schedule, all);
    blocks.pack();
    view = blocks.view();
  }
  // In place, the root's blocks need not be writable.
  const bool is_in_place = part.buffer == MPI_IN_PLACE;
  const PackedBlock mine(schedule, is_in_place ? schedule.scratch(own.bytes()) : own);
  schedule.run([root, view, bytes = mine.bytes()](const Group& group) {
    return group.start_scatter(Rank{root}, view.readable(), bytes);
  });
  mine.unpack();
}

void allgather(Schedule& schedule, const Block& part, const Layout& all) {
  int member = 0;
  while (all[member].is_empty()) {
    if (++member == ompi_comm_size(schedule.comm())) return;
  }
  collect(schedule, own_block(schedule, part, all), all, std::mem_fn(&Group::start_allgather));
}

/// In place, Orrery's would copy all blocks, where a swap between pairs copies one at a time.
/// Where blocks vary, it would send the empty ones, which are often nearly all. That costs
/// less than a tally only in shared memory. A blocking call may offer more room than is sent.
void alltoall(Schedule& schedule, const Layout& out, const Layout& in) {
  if (out.is_in_place()) return coll::alltoall(schedule, out, in);
  if (in.has_one_length() && in[0].is_empty()) return;
  if (!in.has_one_length() && (schedule.is_blocking() || !stays_in_shared_memory(schedule.comm())))
    return tallied_alltoall(schedule, out, in);
  const PackedBlocks outgoing(schedule, out);
  const PackedBlocks incoming(schedule, in);
  outgoing.pack();
  schedule.run([from = outgoing.view(), to = incoming.view()](const Group& group) {
    return group.start_alltoall(from.readable(), to.writable());
  });
  incoming.unpack();
}

}  // namespace orrery::mpi::coll::native
