#include "mpi/coll/planned.hpp"

#include "base/bytes.hpp"
#include "core/collective/schedule.hpp"
#include "mpi/coll/module.hpp"

namespace orrery::mpi::coll {
namespace {

using collective::Action;
using collective::Area;

/// A planned schedule counts in bytes, but an item may have gaps. So it is planned for values of
/// this width, to which it also aligns its scratch, and each such value stands for one item.
constexpr std::size_t item_width = cache_line_bytes;

Block items_of(const Block& block, std::size_t offset, std::size_t length) {
  return block.items(static_cast<std::ptrdiff_t>(offset / item_width), length / item_width);
}

/// MPI does not ask that ranks which disagree be found.
collective::Tuning tuning_for(const Block& terms) {
  collective::Tuning tuning{.checks_agreement = false};
  for (std::size_t* length : {&tuning.short_reduction, &tuning.piece, &tuning.segment})
    *length = *length * item_width / terms.items(0, 1).bytes() + 1;
  return tuning;
}

collective::Schedule plan(MPI_Comm comm, collective::Kind kind, const Block& terms,
                          const int* counts) {
  std::vector<Part> shares;
  for (std::size_t offset = 0; counts != nullptr && std::ssize(shares) < ompi_comm_size(comm);
       offset += shares.back().length) {
    shares.push_back({offset, counts[shares.size()] * item_width});
  }
  std::optional<collective::Topology>& topology = Module::of(comm).topology;
  if (!topology) topology = collective::Topology::flat(ompi_comm_size(comm), comm->c_my_rank);
  collective::Schedule planned;
  collective::plan({.kind = kind,
                    .varies = counts != nullptr,
                    .length = terms.count * item_width,
                    .width = item_width,
                    .input_parts = shares},
                   *topology, planned, tuning_for(terms));
  return planned;
}

/// The items of a type may interleave, as a matrix's columns do, so a buffer can't hold any number
/// of them. Each run of items that the steps use together therefore has a buffer of its own.
class ScratchRuns {
 public:
  ScratchRuns(Schedule& schedule, const collective::Schedule& planned, const Block& terms) {
    absl::InlinedVector<collective::Range, 32> used;
    for (const collective::Step& step : planned.steps) {
      if (step.length > 0 && step.action != Action::send && step.target.area == Area::scratch)
        used.push_back({step.target.offset, step.target.offset + step.length});
    }
    std::ranges::sort(used, {}, &collective::Range::begin);
    for (const auto* next = used.begin(); next != used.end();) {
      collective::Range run = *next;
      for (; next != used.end() && next->begin < run.end; ++next)
        run.end = std::max(run.end, next->end);
      runs_.push_back({run.begin, schedule.scratch_like(items_of(terms, 0, run.size()))});
    }
  }

  [[nodiscard]] Block at(std::size_t offset, std::size_t length) const {
    const Run& run = *std::prev(std::ranges::upper_bound(runs_, offset, {}, &Run::offset));
    return items_of(run.block, offset - run.offset, length);
  }

 private:
  struct Run {
    std::size_t offset;
    Block block;
  };
  absl::InlinedVector<Run, 16> runs_;
};

/// MPI's operators overwrite their upper operand.
void add_reduce(Schedule& schedule, const Block& lower, const Block& upper, const Block& target,
                MPI_Op op) {
  const Block& overwritten = target.buffer == lower.buffer ? upper : target;
  if (overwritten.buffer != upper.buffer) schedule.copy(upper, overwritten);
  schedule.reduce(lower, overwritten, op);
  if (overwritten.buffer != target.buffer) schedule.copy(overwritten, target);
}

}  // namespace

void add_planned_reduction(Schedule& schedule, collective::Kind kind, const Block& terms,
                           const Block& result, MPI_Op op, const int* counts) {
  const Channel channel = schedule.reserve_channel(schedule.comm());
  const collective::Schedule planned = plan(channel.comm, kind, terms, counts);
  const ScratchRuns scratch(schedule, planned, terms);
  absl::InlinedVector<std::size_t, 32> messages(planned.slot_count);
  std::size_t posted = 0;
  for (const collective::Step& step : planned.steps) {
    const auto block = [&](collective::Place place) {
      if (place.area == Area::scratch) return scratch.at(place.offset, step.length);
      return items_of(place.area == Area::input ? terms : result, place.offset, step.length);
    };
    switch (step.action) {
      case Action::send:
        messages[step.slot] = posted++;
        schedule.send(block(step.source), step.peer, channel);
        break;
      case Action::receive:
        messages[step.slot] = posted++;
        schedule.receive(block(step.target), step.peer, channel);
        break;
      case Action::await:
      case Action::detach: schedule.wait_for(messages[step.slot]); break;
      case Action::settle: break;
      case Action::copy: schedule.copy(block(step.source), block(step.target)); break;
      case Action::reduce:
        add_reduce(schedule, block(step.source), block(step.upper), block(step.target), op);
        break;
    }
  }
}

}  // namespace orrery::mpi::coll
