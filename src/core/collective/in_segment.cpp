// Reductions, gathers and scatters whose part within each machine goes through its segment.
//
// Each machine has its segment or not by itself, and not in every run at the same call. So these
// send the same messages between machines as the algorithms that they stand in for, and group the
// terms of a sum in the same way.
#include "core/collective/algorithms.hpp"

namespace orrery::collective {
namespace {

/// Returns where the total of those bytes of the first `count` entries lies. A pair or team that is
/// incomplete doesn't go on to the next round, and is added at the end.
Place combine_entries(Builder& builder, Range bytes, const Grouping& grouping, std::size_t count) {
  const std::size_t length = bytes.size();
  absl::InlinedVector<Place, Segment::most_members> terms;
  absl::InlinedVector<Place, 8> incomplete;
  for (std::size_t member = 0; member < count; ++member) {
    const Place term = builder.scratch(length);
    if (length > 0) builder.read({member, 0, bytes.begin}, term, length);
    const bool is_paired = member < 2 * grouping.pairs;
    if (is_paired && member % 2 == 1) {
      builder.reduce(incomplete.back(), term, term, length);
      incomplete.pop_back();
    }
    is_paired&& member % 2 == 0 ? incomplete.push_back(term) : terms.push_back(term);
  }
  for (const std::size_t team : grouping.team_sizes) {
    for (std::size_t index = 0; index < terms.size(); ++index) {
      Place& total = terms[index / team];
      if (index % team > 0) builder.reduce(total, terms[index], terms[index], length);
      total = terms[index];
    }
    if (terms.size() % team > 0) incomplete.push_back(terms.back());
    terms.resize(terms.size() / team);
  }
  for (; !incomplete.empty(); incomplete.pop_back()) {
    if (!terms.empty()) builder.reduce(terms.front(), incomplete.back(), incomplete.back(), length);
    terms = {incomplete.back()};
  }
  return terms.front();
}

/// Each member combines a share, and those that want the total put it together.
Place combine_in_shares(Builder& builder, Range bytes, const Grouping& grouping, bool wants_total) {
  const std::size_t members = builder.topology.beside().size();
  const auto share_of = [&](std::size_t member) {
    return bytes.share(member, members, builder.call.width);
  };
  const Range own = share_of(builder.topology.index_on_machine());
  builder.publish_and_meet(1, combine_entries(builder, own, grouping, members), own.size());
  const Place total = builder.scratch(bytes.size());
  for (std::size_t member = 0; wants_total && member < members; ++member)
    builder.read({member, 1}, total + share_of(member).begin, share_of(member).size());
  return total;
}

Stages between_machines(const Topology& topology) {
  Stages stages = topology.short_stages();
  stages.erase(stages.begin());
  return stages;
}

void pass_on_from_leader(Builder& builder, Place place, std::size_t length) {
  builder.topology.index_on_machine() == 0 ? builder.publish(2, place, length)
                                           : builder.read({0, 2}, place, length);
}

}  // namespace

Place allreduce_in_segment(Builder& builder, std::size_t length, const Grouping& grouping) {
  const Topology& topology = builder.topology;
  const bool wants_total = topology.machine_count() == 1 || topology.index_on_machine() == 0;
  builder.publish_and_meet(0, input, length);
  Place total;
  const std::size_t members = topology.beside().size();
  if (members * length > builder.tuning.combined_alone) {
    total = combine_in_shares(builder, {0, length}, grouping, wants_total);
  } else {
    total = wants_total ? combine_entries(builder, {0, length}, grouping, members)
                        : builder.scratch(length);
  }
  if (topology.machine_count() == 1) return total;
  if (wants_total) total = allreduce_short(builder, between_machines(topology), total, length);
  pass_on_from_leader(builder, total, length);
  return total;
}

void scan_in_segment(Builder& builder) {
  const Topology& topology = builder.topology;
  const Range bytes{0, builder.call.length};
  const std::size_t index = topology.index_on_machine();
  const auto total_of_first = [&](std::size_t count) {
    return combine_entries(builder, bytes, topology.short_grouping(), count);
  };
  builder.publish_and_meet(0, input, bytes.size());
  std::optional<Place> before;
  if (index > 0) before = total_of_first(index);
  if (topology.machine_count() == 1) return finish_scan(builder, before, bytes);

  Place earlier_machines = builder.scratch(bytes.size());
  if (index == 0) {
    const Place own_machine = total_of_first(topology.beside().size());
    earlier_machines = total_before(builder, between_machines(topology), own_machine, bytes.size())
                           .value_or(earlier_machines);
  }
  const bool is_first = topology.own_machine() == 0;
  pass_on_from_leader(builder, earlier_machines, is_first ? 0 : bytes.size());
  if (!is_first && before) builder.reduce(earlier_machines, *before, *before, bytes.size());
  finish_scan(builder, is_first || before ? before : earlier_machines, bytes);
}

void swap_blocks_in_segment(Builder& builder, Place all,
                            absl::FunctionRef<std::size_t(std::size_t)> offset_of) {
  const Topology& topology = builder.topology;
  const Range beside = topology.positions_of(topology.own_machine());
  const auto bytes_of = [&](std::size_t member) {
    return Range{offset_of(beside.begin + member), offset_of(beside.begin + member + 1)};
  };
  const bool gathers = topology.machine_count() == 1 || topology.index_on_machine() == 0;
  builder.publish_and_meet(0, input, bytes_of(topology.index_on_machine()).size());
  for (std::size_t member = 0; gathers && member < beside.size(); ++member)
    builder.read({member}, all + bytes_of(member).begin, bytes_of(member).size());
  if (topology.machine_count() == 1) return;
  if (gathers) swap_blocks(builder, between_machines(topology), all, offset_of);
  pass_on_from_leader(builder, all, offset_of(topology.size()));
}

void exchange_blocks_in_segment(Builder& builder) {
  const Call& call = builder.call;
  const std::size_t size = builder.topology.size();
  const bool is_root = builder.self == call.root;
  if (call.kind == Kind::scatter) {
    builder.publish_and_meet(0, input, is_root ? size * call.length : 0);
    return builder.read({static_cast<std::size_t>(call.root), 0, builder.self * call.length},
                        output, call.length);
  }
  const bool is_gather = call.kind == Kind::gather;
  builder.publish_and_meet(0, input, is_gather ? call.length : size * call.length);
  const std::size_t offset = is_gather ? 0 : builder.self * call.length;
  for (std::size_t member = 0; (is_root || !is_gather) && member < size; ++member)
    builder.read({member, 0, offset}, output + member * call.length, call.length);
}

}  // namespace orrery::collective
