// Acts on the failures that a machine's pongs list, where its control stream is too slow to tell.
#pragma once

#include "core/link/links.hpp"

namespace orrery::core {

/// For each tick. Evicts those of the machine's members whose errors can't wait any longer.
void evict_failed_members(Links& links, Machine& machine, Instant now);

}  // namespace orrery::core
