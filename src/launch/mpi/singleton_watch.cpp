#include "launch/mpi/singleton_watch.hpp"

#include <fcntl.h>
#include <poll.h>

#include <array>
#include <climits>
#include <csignal>

#include "launch/mpi/linkage.hpp"

namespace orrery::launch {
namespace {

/// For a search that is under way when the watch ends.
constexpr int last_search_milliseconds = 1000;

using Text = std::array<char, PIPE_BUF - sizeof(pid_t)>;

/// A pipe passes on a record of this size in one piece.
struct Finding {
  Text reason;
  pid_t suspect = 0;  ///< It is 0 for a singleton that is certain.
};

Text text_of(std::string_view string) {
  Text text{};
  string.copy(text.data(), text.size() - 1);
  return text;
}

bool put(const Descriptor& pipe, const auto& record) {
  return ::write(pipe.get(), &record, sizeof(record)) > 0;
}

bool is_readable(const Descriptor& pipe, int milliseconds) {
  pollfd watched{pipe.get(), POLLIN, 0};
  return pipe && TEMP_FAILURE_RETRY(::poll(&watched, 1, milliseconds)) > 0;
}

bool is_in(const std::set<pid_t>& groups, pid_t process) {
  return groups.contains(process) || groups.contains(::getpgid(process));
}

/// A user has only 128 instances of inotify, so a host's further machines rely on the timer.
bool may_use_inotify(const JobPlan& plan, wire::MachineId machine) {
  return plan.machines_on_host() == 1 || machine.value < 16;
}

/// The watcher's whole life.
int watch(pid_t launcher, bool with_inotify, const Descriptor& orders, Descriptor findings) {
  Text job{};
  if (!is_readable(orders, -1) || ::read(orders.get(), &job, sizeof(job)) <= 0) return 0;
  std::set<pid_t> exempt;
  bool dismissed = false;
  const auto take_orders = [&] {
    pid_t group = 0;
    ssize_t length = 0;
    while ((length = ::read(orders.get(), &group, sizeof(group))) > 0) exempt.insert(group);
    dismissed = length == 0;
  };
  const auto is_exempt = [&](pid_t child) {
    take_orders();
    return is_in(exempt, child);
  };
  const auto found = [&](const std::string& reason) { put(findings, Finding{text_of(reason)}); };
  const auto suspected = [&](const std::string& reason, pid_t process) {
    put(findings, Finding{text_of(reason), process});
  };
  EventLoop loop;
  loop.watch(orders, take_orders);
  SingletonSearch search(loop, {launcher, job.data(), with_inotify, is_exempt, found, suspected});
  loop.run_until([&] { return dismissed; });
  search.conclude();
  // The launcher waits for this, and closing an instance of inotify takes milliseconds.
  findings = {};
  search.stop();
  return 0;
}

}  // namespace

SingletonWatcher SingletonWatcher::start(const JobPlan& plan, wire::MachineId machine) {
  if (!SingletonWatch::is_needed(plan)) return {};
  auto orders = create_pipe(O_NONBLOCK);
  auto findings = create_pipe(O_NONBLOCK);
  if (!orders || !findings) return {};
  // Neither by its name nor by its group does it get a signal that is meant for the launcher.
  const auto process = fork_process("singleton-watch", SIGKILL, [&, launcher = ::getpid()] {
    ::setpgid(0, 0);
    ::dup2(orders->read.get(), STDIN_FILENO);
    ::dup2(findings->write.get(), STDOUT_FILENO);
    ::closefrom(STDERR_FILENO + 1);
    return watch(launcher, may_use_inotify(plan, machine), Descriptor(STDIN_FILENO),
                 Descriptor(STDOUT_FILENO));
  });
  if (!process) return {};
  return {*process, std::move(orders->write), std::move(findings->read)};
}

bool SingletonWatch::is_needed(const JobPlan& plan) {
  const bool has_peers =
      plan.options.machines > 1 || plan.options.ranks_per_machine > 1 || plan.rejoins();
  return has_peers && !plan.runs_stewards() && linkage_of(plan.program) == Linkage::unknown;
}

SingletonWatch::SingletonWatch(EventLoop& loop, const JobPlan& plan, wire::MachineId machine,
                               std::string job, SingletonWatcher watcher,
                               std::function<void(const Failure&)> abort,
                               std::function<void(const std::string&, pid_t)> suspected)
    : loop_(loop),
      watcher_(std::move(watcher)),
      host_{::getpid(),
            std::move(job),
            may_use_inotify(plan, machine),
            [this](pid_t child) { return is_in(exempt_, child); },
            [machine, abort = std::move(abort), first = true](const std::string& reason) mutable {
              if (std::exchange(first, false))
                abort({.reason = fmt::format("on machine {}, {}", machine.value, reason)});
            },
            std::move(suspected)} {
  if (watcher_.process == 0) {
    own_search_.emplace(loop_, host_);
    return;
  }
  put(watcher_.orders, text_of(host_.job));
  loop_.watch(watcher_.findings, [this] { take_findings(); });
}

void SingletonWatch::exempt(pid_t group) {
  if (exempt_.insert(group).second && watcher_.orders) put(watcher_.orders, group);
}

void SingletonWatch::take_findings() {
  while (is_readable(watcher_.findings, 0)) {
    if (Finding next{}; ::read(watcher_.findings.get(), &next, sizeof(next)) > 0) {
      next.suspect == 0 ? host_.found(next.reason.data())
                        : host_.suspected(next.reason.data(), next.suspect);
      continue;
    }
    loop_.forget(watcher_.findings);
    watcher_ = {};
    if (!finished_) own_search_.emplace(loop_, host_);
  }
}

void SingletonWatch::on_pause(const Pause& pause) const {
  if (pause.stopped && pause.process == watcher_.process) ::kill(pause.process, SIGCONT);
}

void SingletonWatch::finish() {
  if (std::exchange(finished_, true)) return;
  if (own_search_) {
    own_search_->conclude();
    own_search_->stop();
  }
  watcher_.orders = {};
}

void SingletonWatch::await_last_findings() {
  while (is_readable(watcher_.findings, last_search_milliseconds)) take_findings();
}

}  // namespace orrery::launch
