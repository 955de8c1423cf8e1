// How the owner of a gate knows that the last store through it has been made.
//
// A thread that has looked at the gate goes on storing for as long as it keeps its core, however
// long a page fault or a hypervisor holds it there. So the owner waits until each thread within has
// left the gate, or has been off its core.
#include <linux/membarrier.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <thread>

#include "mpi/osc/gate.hpp"

namespace orrery::mpi::osc {
namespace {

/// A thread calls itself asleep a few instructions before it leaves its core. If it still has that
/// core, it must answer each round's interrupt, so the rounds don't pass while the core is paused.
constexpr int rounds_of_sleep = 32;
constexpr std::chrono::microseconds pause_between_rounds{100};

struct Activity {
  bool is_runnable = false;
  std::string switches;  ///< The counts of the times that it has left its core.
};

/// A thread that has ended has none.
Activity activity_of(pid_t process, pid_t thread) {
  std::ifstream status("/proc/" + std::to_string(process) + "/task/" + std::to_string(thread) +
                       "/status");
  Activity activity;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:\tR")) activity.is_runnable = true;
    if (line.find("voluntary_ctxt_switches") != std::string::npos) activity.switches += line;
  }
  return activity;
}

}  // namespace

pid_t Gate::own_thread() {
  thread_local const pid_t thread = ::gettid();
  return thread;
}

void Gate::outlast(pid_t process, pid_t thread, absl::FunctionRef<bool()> has_left) {
  const Activity first = activity_of(process, thread);
  for (int asleep = 0; asleep < rounds_of_sleep && !has_left();) {
    ::syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL_EXPEDITED, 0, 0);
    std::this_thread::sleep_for(pause_between_rounds);
    const Activity now = activity_of(process, thread);
    if (now.switches != first.switches) return;
    asleep = now.is_runnable ? 0 : asleep + 1;
  }
}

Gate::Lane* Gate::enter() {
  const pid_t thread = own_thread();
  for (Lane& lane : lanes_) {
    if (pid_t vacant = 0; lane.compare_exchange_strong(vacant, thread)) return &lane;
  }
  return nullptr;
}

void Gate::shut(pid_t process) {
  is_open_ = false;
  for (const Lane& lane : lanes_) {
    if (const pid_t thread = lane) outlast(process, thread, [&] { return lane != thread; });
  }
}

}  // namespace orrery::mpi::osc
