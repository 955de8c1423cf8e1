// A bad argument is refused before the collective has begun, so the caller can try again.
#pragma once

#include "rank/collective/collective.hpp"

namespace orrery::rank {

/// Checks a call's arguments, works out the rest of its description, and starts it. `combine` is
/// given for a reduction.
Request start_collective(const std::shared_ptr<GroupState>& group, Invocation invocation,
                         const Operator* combine = nullptr);

}  // namespace orrery::rank
