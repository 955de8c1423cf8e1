#include "launch/run.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/settings.hpp"
#include "launch/coordinator.hpp"
#include "launch/hosts/hosts.hpp"
#include "launch/mpi/host_topology.hpp"
#include "launch/mpi/open_mpi.hpp"
#include "launch/output.hpp"
#include "launch/process_lock.hpp"
#include "launch/rerun/roles.hpp"
#include "launch/signals.hpp"

namespace orrery::launch {
namespace {

/// `timeout` and others send one signal both to a command and to its process group.
constexpr Duration echo_time = 50ms;

/// Otherwise a socket could get the number of a closed standard stream.
void open_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", O_RDWR);
  }
}

void clean_up(const JobPlan& plan, const std::vector<pid_t>& spared) {
  kill_descendants(spared);
  std::error_code ignored;
  if (!plan.folder.empty()) std::filesystem::remove_all(plan.folder, ignored);
}

int coordinate(const JobPlan& plan, Descriptor guard) {
  // In a session of its own it survives a signal to the guard's process group, and ranks get
  // what is typed at the terminal once, from the guard.
  ::setsid();
  ::signal(SIGPIPE, SIG_IGN);
  adopt_orphans();
  raise_open_file_limit();
  share_turns();
  share_lines();
  if (!plan.folder.empty() && ::mkdir(plan.folder.c_str(), S_IRWXU) != 0)
    return fail_with(exit_status::failed, system_failure("create " + plan.folder.string()).value());
  // The machines are forked, so one discovery serves them all.
  if (plan.serves_mpi()) HostTopology::get();
  const int status =
      plan.options.hosts.empty() ? Coordinator(plan, std::move(guard)).run() : fan_out(plan, guard);
  clean_up(plan, {});
  return status;
}

/// Under a deputy the starting command counts signals, as one may come both from there and
/// directly.
Ending forward_signals_until_end(pid_t coordinator, const GuardSignals& signals, bool counts) {
  std::optional<Instant> interrupted_at;
  while (true) {
    if (const auto ending = reap(coordinator)) return *ending;
    const int number = signals.await();
    if (number < 0 || number == SIGCHLD) continue;
    if (ends_job(number) && !interrupted_at) interrupted_at = Clock::now();
    const bool second = ends_job(number) && Clock::now() - *interrupted_at >= echo_time;
    ::kill(coordinator, number);
    if (second && counts) ::kill(coordinator, no_more_grace());
    if (number == SIGTSTP) GuardSignals::suspend();
  }
}

tl::expected<int, Failure> guard(const JobPlan& plan) {
  // A shell can leave children of its own to a command, as it does for `> >(tee log)`.
  const std::vector<pid_t> inherited = list_children();
  adopt_orphans();
  auto self = open_process(::getpid());
  if (!self) return tl::unexpected(Failure{.reason = self.error()});
  // SIGCONT wakes a coordinator that was stopped when the guard died.
  const auto coordinator =
      fork_process("orrery-job", SIGCONT, [&] { return coordinate(plan, std::move(*self)); });
  if (!coordinator) return tl::unexpected(Failure{.reason = coordinator.error()});

  const Ending ending =
      forward_signals_until_end(*coordinator, GuardSignals{}, !plan.options.has_deputy);
  if (ending.signal == 0) return ending.status();
  clean_up(plan, inherited);
  return tl::unexpected(Failure{ending.status(), "the job's coordinator " + ending.describe()});
}

/// The steward is its guard.
tl::expected<int, Failure> coordinate_attempt(const JobPlan& plan) {
  ::prctl(PR_SET_NAME, "orrery-job");
  auto steward = open_process(::getppid());
  if (!steward) return tl::unexpected(Failure{.reason = steward.error()});
  set_orphan_signal(SIGCONT);
  return coordinate(plan, std::move(*steward));
}

int run_job(const Options& options) {
  const auto plan = JobPlan::from(options);
  if (!plan) return fail_with(plan.error().status, plan.error().reason);
  if (!plan->runs_stewards() && options.hosts.empty()) {
    forget_choices_of_outer_launcher();
    wait_for_stopped_mpi_ranks(*plan);
    give_pmix_a_home(*plan);
  }
  std::fflush(nullptr);
  ::signal(SIGCHLD, SIG_DFL);
  const sigset_t signals = handled_signals();
  sigset_t previous;
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous);
  const auto status = options.attempt ? coordinate_attempt(*plan) : guard(*plan);
  ::pthread_sigmask(SIG_SETMASK, &previous, nullptr);
  if (status) return *status;
  return fail_with(status.error().status, status.error().reason);
}

}  // namespace

int run(const Options& options) {
  open_standard_streams();
  if (options.has_deputy && !has_rerun_role()) serve_as_deputy(options, run_job);
  if (!has_rerun_role()) return run_job(options);
  TimeLimit::set_error_deadline(Settings::from_environment().value_or(Settings{}).error_deadline);
  if (!bootstrap::read_variable(rerun_variable::assignment)) serve_as_steward(options);
  const auto of_attempt = take_options_of_attempt(options);
  if (of_attempt) return run_job(*of_attempt);
  return fail_with(exit_status::bad_usage, of_attempt.error());
}

}  // namespace orrery::launch
