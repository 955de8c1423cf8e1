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

void plan_reduction(Builder& builder) {
  const Call& call = builder.call;
  const std::size_t size = builder.topology.size();
  const std::size_t total = result_for(call, builder.topology, {0, size}).size();
  const std::size_t limit =
      builder.tuning.short_reduction * (builder.topology.machine_count() > 1 ? 4 : 1);
  const bool is_long = total > limit && size > 1;
  const bool scatters = call.kind == Kind::reduce_scatter;
  const Ordering order(builder.topology, !call.commutative || (is_long && scatters));
  if (is_long || order.is_flat()) builder.check_by_barrier();
  builder.name(is_long ? "Rabenseifner" : recursive_multiplying);
  if (is_long) return reduce_long(builder, order.topology());

  const Place result =
      size > 1 ? allreduce_short(builder, order.topology().short_stages(), total) : input;
  const std::size_t position = scatters ? builder.self : builder.topology.position_of(builder.self);
  const Range own = result_for(call, builder.topology, {position, position + 1});
  builder.await_all();
  builder.copy(result + own.begin, output, own.size());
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

void plan_gather_or_scatter(Builder& builder) {
  const bool is_short = !builder.call.varies && builder.call.length <= builder.tuning.short_block;
  const bool by_machine = is_short && shares_machines(builder.topology);
  builder.name(by_machine ? "two-level tree" : "linear");
  builder.check_by_barrier();
  by_machine ? gather_or_scatter_by_machine(builder) : gather_or_scatter_directly(builder);
}

void plan_allgather(Builder& builder) {
  const std::size_t size = builder.topology.size();
  std::size_t total = builder.call.varies ? 0 : size * builder.call.length;
  for (const Part& part : builder.call.output_parts) total += part.length;
  builder.name(recursive_multiplying);
  if (total / size <= builder.tuning.short_block) return allgather_short(builder);
  builder.name("multi-lane");
  builder.check_with_neighbours();
  allgather_long(builder);
}

void plan_alltoall(Builder& builder) {
  const Call& call = builder.call;
  const bool is_short = !call.varies && call.length <= builder.tuning.short_alltoall_block;
  const bool by_machine = is_short && shares_machines(builder.topology);
  builder.name(by_machine ? "node-aware aggregation" : "pairwise exchange");
  by_machine ? alltoall_by_machine(builder) : alltoall_pairwise(builder);
}

void choose(Builder& builder) {
  switch (builder.call.kind) {
    case Kind::barrier:
    case Kind::sparse_exchange:
      builder.name(recursive_multiplying);
      allreduce_short(builder, builder.topology.short_stages(), 0);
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

}  // namespace orrery::collective
