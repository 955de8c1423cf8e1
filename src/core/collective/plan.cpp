// Which algorithm serves which call. The choice rests only on what all members know.
#include <optional>

#include "core/collective/algorithms.hpp"

namespace orrery::collective {
namespace {

constexpr const char* recursive_multiplying = "recursive multiplying";

/// The group's topology, or a flat one if values must be combined in the order of their ranks and
/// the machines don't keep that.
class Ordering {
 public:
  Ordering(const Topology& topology, bool needs_rank_order) : topology_(topology) {
    if (needs_rank_order && !topology.in_rank_order())
      flat_ = Topology::flat(topology.size(), topology.self());
  }
  [[nodiscard]] bool is_flat() const { return flat_.has_value(); }
  [[nodiscard]] const Topology& topology() const { return flat_ ? *flat_ : topology_; }

 private:
  const Topology& topology_;
  std::optional<Topology> flat_;
};

std::size_t length_of_values(const Builder& builder) {
  return result_for(builder.call, builder.topology, {0, builder.topology.size()}).size();
}

bool is_long_reduction(const Builder& builder) {
  const std::size_t limit =
      builder.tuning.short_reduction * (builder.topology.machine_count() > 1 ? 4 : 1);
  return length_of_values(builder) > limit && builder.topology.size() > 1;
}

/// Copies what this member gets of an allreduce's result.
void keep_own_part(Builder& builder, Place result) {
  const bool scatters = builder.call.kind == Kind::reduce_scatter;
  const std::size_t position = scatters ? builder.self : builder.topology.position_of(builder.self);
  const Range own = result_for(builder.call, builder.topology, {position, position + 1});
  builder.await_all();
  builder.copy(result + own.begin, output, own.size());
}

void plan_reduction(Builder& builder) {
  const Call& call = builder.call;
  const bool is_long = is_long_reduction(builder);
  const bool scatters = call.kind == Kind::reduce_scatter;
  const Ordering order(builder.topology, !call.commutative || (is_long && scatters));
  if (is_long || order.is_flat()) builder.check_by_barrier();
  builder.name(is_long ? "Rabenseifner" : recursive_multiplying);
  if (is_long) return reduce_long(builder, order.topology());
  const Stages& stages = order.topology().short_stages();
  keep_own_part(builder, stages.empty()
                             ? input
                             : allreduce_short(builder, stages, input, length_of_values(builder)));
}

/// On one machine, a long reduction combines all the members' values from left to right.
bool plan_reduction_in_segment(Builder& builder) {
  const Topology& topology = builder.topology;
  const std::size_t length = length_of_values(builder);
  const bool is_long = is_long_reduction(builder);
  if (length > Segment::longest_publication || (is_long && topology.machine_count() > 1) ||
      !(builder.call.commutative || topology.in_rank_order())) {
    return false;
  }
  const Grouping grouping =
      is_long ? Grouping{.team_sizes = {topology.size()}} : topology.short_grouping();
  keep_own_part(builder, allreduce_in_segment(builder, length, grouping));
  return true;
}

/// A chain takes a hop for each member and segment. The stages take some eight times a hop's bytes
/// for each segment.
void plan_scan(Builder& builder) {
  const Call& call = builder.call;
  const std::size_t segments = count_pieces(call.length, builder.tuning.piece);
  const bool is_long = call.length > builder.tuning.short_reduction;
  if (is_long && Topology::widest_team * segments >= builder.topology.size()) {
    builder.name("pipelined chain");
    builder.check_by_barrier();
    return scan_by_chain(builder);
  }
  builder.name(recursive_multiplying);
  const Ordering order(builder.topology, true);
  if (segments > 1 || order.is_flat()) builder.check_by_barrier();
  for (std::size_t segment = 0; segment < segments; ++segment) {
    scan_short(builder, order.topology().short_stages(),
               Range{0, call.length}.share(segment, segments, call.width));
    builder.reuse_scratch();
  }
}

void plan_broadcast(Builder& builder) {
  builder.name("binomial tree");
  if (builder.call.length <= builder.tuning.short_broadcast) return broadcast_short(builder);
  builder.check_by_barrier();
  broadcast_long(builder);
}

bool shares_machines(const Topology& topology) {
  return topology.machine_count() > 1 && topology.most_on_a_machine() > 1;
}

/// For a gather or scatter.
bool suits_allgather(const Builder& builder) {
  return !builder.call.varies &&
         builder.call.length * builder.topology.size() <= builder.tuning.short_reduction;
}

void plan_gather_or_scatter(Builder& builder) {
  builder.name(recursive_multiplying);
  if (suits_allgather(builder)) return gather_or_scatter_by_allgather(builder, false);
  const bool is_short = !builder.call.varies && builder.call.length <= builder.tuning.short_block;
  const bool by_machine = is_short && shares_machines(builder.topology);
  builder.name(by_machine ? "two-level tree" : "linear");
  builder.check_by_barrier();
  by_machine ? gather_or_scatter_by_machine(builder) : gather_or_scatter_directly(builder);
}

/// For an allgather.
std::size_t length_of_blocks(const Builder& builder) {
  std::size_t total = builder.call.varies ? 0 : builder.topology.size() * builder.call.length;
  for (const Part& part : builder.call.output_parts) total += part.length;
  return total;
}

bool is_short_allgather(const Builder& builder) {
  return length_of_blocks(builder) / builder.topology.size() <= builder.tuning.short_block;
}

/// On one machine each member publishes only its own block.
bool plan_allgather_in_segment(Builder& builder) {
  std::size_t longest = builder.call.length;
  for (const Part& part : builder.call.output_parts) longest = std::max(longest, part.length);
  const bool is_local = builder.topology.machine_count() == 1;
  const bool fits =
      (is_local ? longest : length_of_blocks(builder)) <= Segment::longest_publication;
  if (!fits || !(is_local || is_short_allgather(builder))) return false;
  allgather_short(builder, true);
  return true;
}

void plan_allgather(Builder& builder) {
  builder.name(recursive_multiplying);
  if (is_short_allgather(builder)) return allgather_short(builder, false);
  builder.name("multi-lane");
  builder.check_with_neighbours();
  allgather_long(builder);
}

/// For an alltoall: whether all the blocks from one machine to another cross together.
bool joins_by_machine(const Builder& builder) {
  return !builder.call.varies && shares_machines(builder.topology) &&
         builder.call.length <= builder.tuning.short_alltoall_block;
}

/// The same for those from one machine to one member.
bool joins_by_member(const Builder& builder) {
  return !builder.call.varies && shares_machines(builder.topology) &&
         builder.call.length * builder.topology.most_on_a_machine() <= builder.tuning.joined_blocks;
}

void plan_alltoall(Builder& builder) {
  if (joins_by_machine(builder)) {
    builder.name("node-aware aggregation");
    alltoall_by_machine(builder, false);
  } else if (joins_by_member(builder)) {
    builder.name("two-level exchange");
    alltoall_in_two_levels(builder, false);
  } else {
    builder.name("pairwise exchange");
    alltoall_pairwise(builder);
  }
}

/// A relay publishes a block for each member of its machine from each member that it serves.
bool plan_alltoall_in_segment(Builder& builder) {
  const Topology& topology = builder.topology;
  if (!joins_by_machine(builder)) {
    if (joins_by_member(builder)) alltoall_in_two_levels(builder, true);
    return joins_by_member(builder);
  }
  const std::size_t beside = topology.beside().size();
  const std::size_t served =
      count_pieces(topology.machine_count(), beside) * topology.most_on_a_machine();
  const bool fits = beside * served * builder.call.length <= Segment::longest_publication;
  if (fits) alltoall_by_machine(builder, true);
  return fits;
}

/// False, with no step added, if no algorithm for a segment serves the call.
bool choose_in_segment(Builder& builder) {
  const Call& call = builder.call;
  if (call.varies && call.kind != Kind::allgather && call.kind != Kind::reduce_scatter)
    return false;
  const bool is_local = builder.topology.machine_count() == 1;
  const bool one_fits = call.length <= Segment::longest_publication;
  const bool all_fit = call.length * builder.topology.size() <= Segment::longest_publication;
  const auto use_if = [&](bool is_suited, void (&algorithm)(Builder&)) {
    if (is_suited) algorithm(builder);
    return is_suited;
  };
  switch (call.kind) {
    case Kind::barrier:
    case Kind::allreduce:
    case Kind::reduce:
    case Kind::reduce_scatter: return plan_reduction_in_segment(builder);
    case Kind::allgather: return plan_allgather_in_segment(builder);
    case Kind::gather:
    case Kind::scatter:
      if (is_local)
        return use_if(call.kind == Kind::gather ? one_fits : all_fit, exchange_blocks_in_segment);
      if (suits_allgather(builder)) gather_or_scatter_by_allgather(builder, true);
      return suits_allgather(builder);
    case Kind::scan:
    case Kind::exclusive_scan:
      return use_if(call.length <= std::min(builder.tuning.short_reduction, builder.tuning.piece) &&
                        builder.topology.in_rank_order(),
                    scan_in_segment);
    case Kind::alltoall:
      return all_fit &&
             (use_if(is_local, exchange_blocks_in_segment) || plan_alltoall_in_segment(builder));
    default: return false;
  }
}

void choose(Builder& builder) {
  switch (builder.call.kind) {
    case Kind::barrier:
    case Kind::sparse_exchange:
      builder.name(recursive_multiplying);
      allreduce_short(builder, builder.topology.short_stages(), input, 0);
      return;
    case Kind::broadcast: return plan_broadcast(builder);
    case Kind::allgather: return plan_allgather(builder);
    case Kind::allreduce:
    case Kind::reduce:
    case Kind::reduce_scatter: return plan_reduction(builder);
    case Kind::gather:
    case Kind::scatter: return plan_gather_or_scatter(builder);
    case Kind::alltoall: return plan_alltoall(builder);
    case Kind::scan:
    case Kind::exclusive_scan: return plan_scan(builder);
  }
}

}  // namespace

void plan(const Call& call, const Topology& topology, Schedule& schedule, const Tuning& tuning) {
  Builder builder(call, topology, tuning, schedule);
  choose(builder);
  builder.await_all();
}

bool plan_in_segment(const Call& call, const Topology& topology, Schedule& schedule,
                     const Tuning& tuning) {
  Builder builder(call, topology, tuning, schedule);
  const bool is_whole = choose_in_segment(builder);
  if (!is_whole) builder.publish_and_meet(0, input, 0);
  builder.await_all();
  return is_whole;
}

void plan_among_neighbours(std::size_t length, const Topology& topology, Schedule& schedule) {
  const Call call;
  const Tuning tuning;
  Builder builder(call, topology, tuning, schedule);
  for (Place block = output; const int member : topology.beside()) {
    if (member == builder.self) {
      builder.copy(input, block, length);
    } else {
      builder.receive(member, block, length);
      builder.send(member, input, length);
    }
    block = block + length;
  }
  builder.await_all();
}

}  // namespace orrery::collective
