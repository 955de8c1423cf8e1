// The algorithms. Each adds one member's steps for `Builder::call`, and plan.cpp chooses among
// them.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "core/collective/builder.hpp"

namespace orrery::collective {

// These go up the short stages and back (recursive_multiplying.cpp).

/// Returns where the result lies in the scratch. Of no bytes, it is a barrier.
Place allreduce_short(Builder& builder, const Stages& stages, Place values, std::size_t length);
/// For those bytes of the input and the output. The stages' positions must be ranks.
void scan_short(Builder& builder, const Stages& stages, Range bytes);
/// Its two halves. There is no total before the first position.
std::optional<Place> total_before(Builder& builder, const Stages& stages, Place values,
                                  std::size_t length);
void finish_scan(Builder& builder, std::optional<Place> before, Range bytes);
void allgather_short(Builder& builder, bool in_segment);
/// Its messages. `all` has the blocks in the order of their positions, and `offset_of` gives where
/// each begins, and the last ends.
void swap_blocks(Builder& builder, const Stages& stages, Place all,
                 absl::FunctionRef<std::size_t(std::size_t)> offset_of);

// These need a segment, and blocks that don't vary (in_segment.cpp).

/// As `allreduce_short`, for the input. `grouping` is for the values of this machine.
Place allreduce_in_segment(Builder& builder, std::size_t length, const Grouping& grouping);
void scan_in_segment(Builder& builder);
/// As `swap_blocks`, but it also puts the input in its place.
void swap_blocks_in_segment(Builder& builder, Place all,
                            absl::FunctionRef<std::size_t(std::size_t)> offset_of);
/// A gather, scatter or alltoall on one machine.
void exchange_blocks_in_segment(Builder& builder);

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
void gather_or_scatter_by_allgather(Builder& builder, bool in_segment);
void allgather_long(Builder& builder);
void alltoall_pairwise(Builder& builder);
void alltoall_in_two_levels(Builder& builder, bool in_segment);
void alltoall_by_machine(Builder& builder, bool in_segment);

/// The member of a machine through which a collective with a root reaches it.
inline int gateway_of(const Builder& builder, std::size_t machine) {
  const Topology& topology = builder.topology;
  const int root = builder.call.root;
  return topology.machine_of(root) == machine ? root : topology.members_of(machine).front();
}

}  // namespace orrery::collective
