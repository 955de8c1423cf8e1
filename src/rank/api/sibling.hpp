#pragma once

#include "orrery/orrery.hpp"

namespace orrery::rank {

/// As `Endpoint::open`, at the job's agent and with the job's settings. It doesn't read the
/// environment, which the program may have changed since the join, or be changing. The caller
/// must see to it that all members of its groups leave, once any has left or is lost.
Result<Endpoint> open_beside(const Job& job);

}  // namespace orrery::rank
