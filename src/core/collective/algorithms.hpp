// The algorithms. Each adds one member's steps for `Builder::call`, and plan.cpp chooses among
// them.
#pragma once

#include "core/collective/builder.hpp"

namespace orrery::collective {

// These three go up the short stages and back (recursive_multiplying.cpp).

/// Combines the first `length` bytes of all inputs. Returns where the result lies in the scratch.
/// Of no bytes, it is a barrier.
Place allreduce_short(Builder& builder, const Stages& stages, std::size_t length);
/// For those bytes of the input and the output. The stages' positions must be ranks.
void scan_short(Builder& builder, const Stages& stages, Range bytes);
void allgather_short(Builder& builder);

/// An allreduce, reduce or reduce-scatter, in the order of `topology` (rabenseifner.cpp).
void reduce_long(Builder& builder, const Topology& topology);
/// The bytes of such a reduction's result that the members at these positions get. For a
/// reduce-scatter, the positions are taken for ranks.
Range result_for(const Call& call, const Topology& topology, Range positions);

// These follow trees and chains (trees.cpp).

void broadcast_short(Builder& builder);
void broadcast_long(Builder& builder);
void scan_by_chain(Builder& builder);

// These move each block to the members that it is for (blocks.cpp, alltoall.cpp).

void gather_or_scatter_directly(Builder& builder);
void gather_or_scatter_by_machine(Builder& builder);
void allgather_long(Builder& builder);
void alltoall_pairwise(Builder& builder);
void alltoall_by_machine(Builder& builder);

/// The member of a machine through which a collective with a root reaches it.
inline int gateway_of(const Builder& builder, std::size_t machine) {
  const Topology& topology = builder.topology;
  const int root = builder.call.root;
  return topology.machine_of(root) == machine ? root : topology.members_of(machine).front();
}

}  // namespace orrery::collective
