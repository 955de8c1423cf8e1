// Corrects how `ob1` takes in messages, and how it learns of the peers that they come from.
#pragma once

namespace orrery::mpi::hook {

/// Call it only if `ob1` is the messaging component.
void mend_arrivals();

}  // namespace orrery::mpi::hook
