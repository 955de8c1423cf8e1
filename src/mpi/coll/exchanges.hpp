// Algorithms for the collectives that only move data.
//
// Each block goes straight to its receiver, in the datatypes that the two ends have named. Whether
// a block is sent at all may depend on its length in bytes, which both ends know.
#pragma once

#include "mpi/coll/block.hpp"
#include "mpi/coll/schedule.hpp"

namespace orrery::mpi::coll {

/// Messages between all of more members would link too many machines.
inline constexpr int most_linked_members = 64;

void gather(Schedule& schedule, const Block& part, const Layout& all, int root);
void scatter(Schedule& schedule, const Layout& all, const Block& part, int root);
void allgather(Schedule& schedule, const Block& part, const Layout& all);
void alltoall(Schedule& schedule, const Layout& out, const Layout& in);
/// Only for a schedule that `can_run`. It sends no empty block, and fails at every member if the
/// two ends of any block disagree. In a blocking call they need only agree on whether it is empty.
void tallied_alltoall(Schedule& schedule, const Layout& out, const Layout& in);
void exchange_with_neighbours(Schedule& schedule, const Layout& out, const Layout& in);
void broadcast(Schedule& schedule, void* buffer, int count, MPI_Datatype type, int root);
void barrier_between_groups(Schedule& schedule);
void barrier_within_group(Schedule& schedule);

/// A binomial tree within one group.
void broadcast_by_tree(Schedule& schedule, const Block& data, int root, Channel channel);

}  // namespace orrery::mpi::coll
