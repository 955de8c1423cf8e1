// Puts a jump behind a function's first instruction, and moves the instructions that were there.
#pragma once

namespace orrery::mpi {

/// Sends every call of `function` to `wrapper` for good, and returns an address by which the
/// original can still be called. Where that can't be done, it changes nothing and returns null.
void* detour(void* function, const void* wrapper);

}  // namespace orrery::mpi
