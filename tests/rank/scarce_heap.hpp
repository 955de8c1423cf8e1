// A replacement of `operator new` that a thread can make fail.
#pragma once

namespace orrery {

inline constexpr long plenty = -1;
inline thread_local long allocations_left = plenty;
inline thread_local bool ran_dry = false;

}  // namespace orrery
