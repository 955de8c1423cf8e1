#include "faults/probe/stalls.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/stat.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <list>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "faults/probe/scheduler_trace.hpp"

namespace orrery::faults {
namespace {

constexpr Time sleeper_period = 2 * millisecond;
/// A timer that fires less late than this shows no stall.
constexpr Time shortest_stall = millisecond;
constexpr int report_period_ms = 10;

Time now() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// No ordinary thread can keep a real-time one from its core, so only the host makes it late.
class Sleeper {
 public:
  explicit Sleeper(int the_core)
      : core(the_core), thread_([this](const std::stop_token& stop) { sleep_on(stop); }) {}

  /// Ask this first: `take_stalls` then has all that came before.
  [[nodiscard]] Time known_until() const { return known_until_; }

  std::vector<Span> take_stalls() {
    const std::lock_guard lock(mutex_);
    return std::exchange(stalls_, {});
  }

  const int core;

 private:
  void sleep_on(const std::stop_token& stop) {
    cpu_set_t only{};
    CPU_SET(core, &only);
    const sched_param priority{.sched_priority = 50};
    if (::sched_setaffinity(0, sizeof only, &only) != 0 ||
        ::sched_setscheduler(0, SCHED_FIFO, &priority) != 0) {
      std::perror("no real-time sleeper, so no stall of the host is subtracted");
      std::_Exit(1);
    }
    while (!stop.stop_requested()) {
      const Time due = now() + sleeper_period;
      std::this_thread::sleep_for(std::chrono::nanoseconds(sleeper_period));
      const Time woken = now();
      if (woken >= due + shortest_stall) {
        const std::lock_guard lock(mutex_);
        stalls_.push_back({due, woken});
      }
      known_until_ = woken;
    }
  }

  std::atomic<Time> known_until_ = 0;
  std::mutex mutex_;
  std::vector<Span> stalls_;
  std::jthread thread_;
};

/// How the lines for a process begin. Empty if it is gone, or neither an agent nor a client.
std::string subject_of(int process) {
  const std::string folder = fmt::format("/proc/{}/", process);
  std::string name;
  std::ifstream(folder + "comm") >> name;
  if (name != "orrery-agent" && name != "faults-client") return {};
  struct stat space {};
  if (::stat((folder + "ns/net").c_str(), &space) != 0) return {};
  if (name == "orrery-agent") return fmt::format("agent {}", space.st_ino);
  std::ifstream environment(folder + "environ");
  const std::string prefix = "ORRERY_RANK=";
  for (std::string setting; std::getline(environment, setting, '\0');) {
    if (setting.starts_with(prefix)) {
      return fmt::format("rank {} {}", space.st_ino, setting.substr(prefix.size()));
    }
  }
  return {};
}

void print(const std::string& subject, Span span) {
  if (subject.empty()) return;
  fmt::print("{} {:.5f} {:.5f}\n", subject, to_seconds(span.start), to_seconds(span.end));
}

std::vector<int> allowed_cores() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

}  // namespace

void report_stalls() {
  const std::vector<int> cores = allowed_cores();
  std::optional<SchedulerTrace> trace;
  try {
    trace.emplace(cores);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}, so only one core's stalls are subtracted\n", error.what());
  }
  std::list<Sleeper> sleepers(cores.begin(), cores.end());
  HoldFinder finder;
  for (pollfd input{.fd = 0, .events = POLLIN}; ::poll(&input, 1, report_period_ms) <= 0;) {
    if (trace) trace->read_into(finder);
    for (Sleeper& sleeper : sleepers) {
      const Time known_until = sleeper.known_until();
      for (const Span stall : sleeper.take_stalls()) {
        finder.add_stall(sleeper.core, stall);
        print(fmt::format("stall {}", sleeper.core), stall);
      }
      for (const Hold hold : finder.take(sleeper.core, known_until)) {
        print(subject_of(hold.process), hold.span);
      }
    }
    std::fflush(stdout);
  }
}

}  // namespace orrery::faults
