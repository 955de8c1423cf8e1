// Collectives of short values, for which only the number of hops counts. In each stage, every
// contributor sends all that it has to every owner. Those that own none get the result at the end.
#include <optional>
#include <utility>

#include "core/collective/algorithms.hpp"

namespace orrery::collective {
namespace {

template <typename Value>
using ByStage = absl::InlinedVector<Value, 8>;

/// Begins after this member, so that the owners are not all written to in the same order.
void send_to_owners(Builder& builder, const Stage& stage, Place source, std::size_t length) {
  for (std::size_t distance = 1; distance < stage.size(); ++distance) {
    const std::size_t other = (stage.self + distance) % stage.size();
    if (other < stage.owners) builder.send(stage.rank(other), source, length);
  }
}

/// The last stage comes first, as its contributors are furthest away.
void send_to_the_rest(Builder& builder, const Stages& stages, Place source, std::size_t length) {
  std::for_each(stages.rbegin(), stages.rend(), [&](const Stage& stage) {
    for (std::size_t other = stage.owners; stage.is_owner() && other < stage.size(); ++other)
      builder.send(stage.rank(other), source, length);
  });
}

/// What a member holds once it has gone up its stages.
struct Ascent {
  /// For each stage that it owns, an array with the running totals of the contributors.
  ByStage<Place> totals;
  /// The last of those totals, or else what the owner of its last stage has answered.
  Place last;
};

/// Every owner combines the same values in the same order, and so gets the same bits.
Ascent ascend(Builder& builder, const Stages& stages, Place own, std::size_t length) {
  Ascent ascent{.last = own};
  ByStage<Messages> arrivals;
  const Place answer = builder.scratch(length);
  for (const Stage& stage : stages) {
    if (!stage.is_owner()) {
      arrivals.push_back(builder.receive(stage.rank(0), answer, length));
      break;
    }
    const Place values = ascent.totals.emplace_back(builder.scratch(stage.size() * length));
    arrivals.push_back(builder.batch([&] {
      for (std::size_t other = 0; other < stage.size(); ++other) {
        if (other != stage.self)
          builder.receive(stage.rank(other), values + other * length, length);
      }
    }));
  }
  for (std::size_t index = 0; index < stages.size(); ++index) {
    const Stage& stage = stages[index];
    send_to_owners(builder, stage, ascent.last, length);
    if (!stage.is_owner()) {
      builder.await(arrivals[index]);
      ascent.last = answer;
      break;
    }
    builder.copy(ascent.last, ascent.totals[index] + stage.self * length, length);
    builder.await(arrivals[index]);
    ascent.last = ascent.totals[index];
    for (std::size_t other = 1; other < stage.size(); ++other) {
      const Place next = ascent.last + length;
      builder.reduce(std::exchange(ascent.last, next), next, next, length);
    }
  }
  return ascent;
}

}  // namespace

Place allreduce_short(Builder& builder, const Stages& stages, Place values, std::size_t length) {
  const Place result = ascend(builder, stages, values, length).last;
  send_to_the_rest(builder, stages, result, length);
  return result;
}

/// On the way back, `before` is the total of all positions before those that the member stands for.
std::optional<Place> total_before(Builder& builder, const Stages& stages, Place values,
                                  std::size_t length) {
  const Ascent ascent = ascend(builder, stages, values, length);
  std::optional<Place> before;
  if (ascent.totals.size() < stages.size()) before = ascent.last;
  for (std::size_t index = ascent.totals.size(); index-- > 0;) {
    const Stage& stage = stages[index];
    const auto total_up_to = [&](std::size_t contributor) {
      const Place total = ascent.totals[index] + (contributor - 1) * length;
      if (before) builder.reduce(*before, total, total, length);
      return total;
    };
    for (std::size_t other = stage.owners; other < stage.size(); ++other)
      builder.send(stage.rank(other), total_up_to(other), length);
    if (stage.self > 0) before = total_up_to(stage.self);
  }
  return before;
}

void scan_short(Builder& builder, const Stages& stages, Range bytes) {
  finish_scan(builder, total_before(builder, stages, input + bytes.begin, bytes.size()), bytes);
}

void finish_scan(Builder& builder, std::optional<Place> before, Range bytes) {
  const std::size_t length = bytes.size();
  builder.await_all();
  const Place own = input + bytes.begin;
  const Place result = output + bytes.begin;
  if (builder.call.kind == Kind::scan) {
    before ? builder.reduce(*before, own, result, length) : builder.copy(own, result, length);
  } else if (before) {
    builder.copy(*before, result, length);
  }
}

void swap_blocks(Builder& builder, const Stages& stages, Place all,
                 absl::FunctionRef<std::size_t(std::size_t)> offset_of) {
  const std::size_t total = offset_of(builder.topology.size());
  const auto bytes_of = [&](const Contributor& contributor) {
    return Range{offset_of(contributor.positions.begin), offset_of(contributor.positions.end)};
  };
  ByStage<Messages> arrivals;
  for (const Stage& stage : stages) {
    arrivals.push_back(builder.batch([&] {
      for (const Contributor& other : stage.contributors) {
        if (stage.is_owner() && other.rank != builder.self)
          builder.receive(other.rank, all + bytes_of(other).begin, bytes_of(other).size());
      }
    }));
  }
  for (std::size_t index = 0; index < stages.size(); ++index) {
    const Stage& stage = stages[index];
    const Range own = bytes_of(stage.contributors[stage.self]);
    if (stage.is_owner()) {
      send_to_owners(builder, stage, all + own.begin, own.size());
      builder.await(arrivals[index]);
      continue;
    }
    // The answer finds its receive posted, and so is taken even if the owner exits right after it.
    builder.await_all();
    const Place copy = builder.scratch(own.size());
    builder.copy(all + own.begin, copy, own.size());
    const Messages answer = builder.receive(stage.rank(0), all, total);
    send_to_owners(builder, stage, copy, own.size());
    builder.await(answer);
  }
  send_to_the_rest(builder, stages, all, total);
}

/// The blocks are gathered in the order of their positions: in the output, if that is its order.
void allgather_short(Builder& builder, bool in_segment) {
  const Topology& topology = builder.topology;
  const Blocks blocks = builder.call.output_blocks();
  absl::InlinedVector<std::size_t, 65> offsets{0};
  bool is_output_order = true;
  for (std::size_t position = 0; position < topology.size(); ++position) {
    const Part block = blocks[topology.rank_at(position)];
    is_output_order &= block.offset == offsets.back();
    offsets.push_back(offsets.back() + block.length);
  }
  const std::size_t total = offsets.back();
  const Place all = is_output_order ? output : builder.scratch(total);

  const auto offset_of = [&](std::size_t position) { return offsets[position]; };
  if (in_segment) {
    swap_blocks_in_segment(builder, all, offset_of);
  } else {
    builder.copy(input, all + offsets[topology.position_of(builder.self)], builder.call.length);
    swap_blocks(builder, topology.short_stages(), all, offset_of);
  }
  for (std::size_t position = 0; position < topology.size(); ++position) {
    const Part block = blocks[topology.rank_at(position)];
    builder.copy(all + offsets[position], output + block.offset, block.length);
  }
}

}  // namespace orrery::collective
