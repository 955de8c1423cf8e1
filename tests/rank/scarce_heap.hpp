// A replacement of `operator new` that a thread can make fail.
#pragma once

#include <atomic>
#include <climits>

namespace orrery {

inline constexpr long plenty = -1;
inline thread_local long allocations_left = plenty;
inline thread_local bool ran_dry = false;
/// For all threads together. It goes below 0 as allocations fail.
inline std::atomic<long> allocations_left_to_all = LONG_MAX;

}  // namespace orrery
