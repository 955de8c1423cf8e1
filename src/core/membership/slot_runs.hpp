// A value for some of a machine's slots. No range of them includes `no_slot`.
#pragma once

#include "base/runs.hpp"
#include "wire/identity.hpp"

namespace orrery::core {

using SlotRange = Range<wire::Slot>;

template <typename Value>
using SlotRuns = Runs<wire::Slot, Value>;

}  // namespace orrery::core
