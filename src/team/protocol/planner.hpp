// Makes the view that a leader proposes, when no promise obliges it to propose an earlier one.
//
// The members are all the processes that have answered. The base is the oldest checkpoint that any
// answering participant is ready for: if all are ready for a checkpoint, it may have been confirmed
// without their hearing of it, and if one is not, it never will be. Survivors keep their slots, and
// the others fill the gaps, the soundest first. Of two machines that can't reach each other, only
// one gets slots. The choice goes by the spread of the copies first, and then by the number of
// slots.
#pragma once

#include <map>
#include <tl/expected.hpp>

#include "team/protocol/environment.hpp"

namespace orrery::team {

using Promises = std::map<Rank, Promise>;

/// The promises must include those of a quorum. Fails with `checkpoint_lost` or `too_few_members`.
tl::expected<SharedView, Ending> plan_successor(const View& view, const Promises& promises,
                                                const Shape& shape);

}  // namespace orrery::team
