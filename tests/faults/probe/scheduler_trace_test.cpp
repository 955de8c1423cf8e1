#include "faults/probe/scheduler_trace.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <chrono>
#include <optional>
#include <thread>

#include "faults/spans.hpp"

namespace orrery::faults {
namespace {

Time now() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// Pretends that the core is stalled throughout, while this thread spins and then sleeps.
bool holds_only_the_spin(SchedulerTrace& trace, int core) {
  HoldFinder finder;
  finder.add_stall(core, {0, never});
  trace.read_into(finder);
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  const Time start = now();
  while (now() < start + 4 * millisecond) {
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(8));
  trace.read_into(finder);
  std::vector<Span> own;
  for (const Hold hold : finder.take(core, never)) {
    if (hold.process == ::getpid()) own.push_back(hold.span);
  }
  own = unite(std::move(own));
  return length_of(clip(own, {start, start + 4 * millisecond})) > 3900 * microsecond &&
         clip(own, {start + 5 * millisecond, start + 11 * millisecond}).empty();
}

TEST(SchedulerTrace, ShowsWhenAThreadIsReady) {
  const int core = ::sched_getcpu();
  std::optional<SchedulerTrace> trace;
  try {
    trace.emplace(std::vector{core});
  } catch (const std::system_error& error) {
    GTEST_SKIP() << error.what();
  }
  std::jthread([&] {
    cpu_set_t only{};
    CPU_SET(core, &only);
    ASSERT_EQ(::sched_setaffinity(0, sizeof only, &only), 0);
    // On a loaded host the thread may be preempted before it sleeps, and then it is rightly held.
    int attempts = 0;
    while (!holds_only_the_spin(*trace, core)) ASSERT_LT(++attempts, 1000);
  }).join();
}

}  // namespace
}  // namespace orrery::faults
