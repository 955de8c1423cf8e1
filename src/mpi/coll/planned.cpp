#include "mpi/coll/planned.hpp"

#include "base/bytes.hpp"
#include "core/collective/schedule.hpp"
#include "mpi/coll/module.hpp"

namespace orrery::mpi::coll {
namespace {

using collective::Action;

/// A planned schedule counts in bytes, but an item may have gaps. So it is planned for values of
/// this width, to which it also aligns its scratch, and each such value stands for one item.
constexpr std::size_t item_width = cache_line_bytes;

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
  const std::size_t scratch_items = planned.scratch_bytes / item_width;
  const std::array areas{
      terms, result,
      scratch_items == 0 ? terms : schedule.scratch_like(terms.items(0, scratch_items))};
  absl::InlinedVector<std::size_t, 32> messages(planned.slot_count);
  std::size_t posted = 0;
  for (const collective::Step& step : planned.steps) {
    const auto block = [&](collective::Place place) {
      return areas.at(static_cast<std::size_t>(place.area))
          .items(static_cast<std::ptrdiff_t>(place.offset / item_width), step.length / item_width);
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
      case Action::copy: schedule.copy(block(step.source), block(step.target)); break;
      case Action::reduce:
        add_reduce(schedule, block(step.source), block(step.upper), block(step.target), op);
        break;
    }
  }
}

}  // namespace orrery::mpi::coll
