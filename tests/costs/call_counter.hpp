// Counts the system calls of one thread, through a seccomp filter that reports each to another.
#pragma once

#include <cstdint>

namespace orrery::test {

/// Starts to count the calling thread's. Returns false if the kernel can't.
bool start_counting_calls();

/// It leaves out the calls with which a thread only waits or polls, as their number follows the
/// load.
std::uint64_t counted_calls();

}  // namespace orrery::test
