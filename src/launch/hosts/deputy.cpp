// The process on each host that stands in for the user of its launcher.
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <iostream>

#include "bootstrap/listen_address.hpp"
#include "launch/children.hpp"
#include "launch/hosts/hosts.hpp"
#include "launch/output.hpp"
#include "launch/signals.hpp"
#include "launch/thread.hpp"

namespace orrery::launch {
namespace {

/// Seconds are counted one by one, so that a pause of this host is not held against the command.
std::atomic<int> silent_seconds = 0;

/// A host's name may be an alias that only the user's ssh knows, so the machines meet at an
/// address: that of --listen, or the one by which ssh has come, or the host's usual one.
Outcome<wire::NetworkAddress> choose_meeting_host(const std::string& listen) {
  std::istringstream connection(bootstrap::read_variable("SSH_CONNECTION").value_or(""));
  std::string came_by;
  connection >> came_by >> came_by >> came_by;
  for (const std::string& name : {listen, came_by}) {
    if (name.empty()) continue;
    auto address = bootstrap::parse_listen_address(name).map(&wire::Cards::first);
    if (address && !bootstrap::is_wildcard(*address) && !os::is_loopback(*address)) return address;
  }
  return bootstrap::choose_listen_address(bootstrap::Reach::network).map(&wire::Cards::first);
}

void obey_orders(const Options& options, pid_t launcher, Descriptor& input) {
  std::thread writer;
  char kind = 0;
  for (int number = 0; std::cin >> kind >> number && std::cin.ignore(); silent_seconds = 0) {
    if (Order{kind} == Order::signal) ::kill(launcher, number);
    if (Order{kind} != Order::input) continue;
    if (writer.joinable()) writer.join();
    std::string bytes(number, '\0');
    if (!std::cin.read(bytes.data(), number) || number == 0) input = {};
    // Rank 0 may never read, which must not hold up a signal.
    writer = or_exit(start_thread([&options, pipe = input.get(), bytes] {
      if (!bytes.empty() && write_whole(pipe, bytes) == 0) remark(options, Remark::input_taken);
    }));
  }
  if (writer.joinable()) writer.detach();
  // To the job this machine is lost. A gentler signal could end all of it.
  ::kill(launcher, SIGKILL);
}

}  // namespace

void remark(const Options& options, Remark kind, std::string_view body) {
  print({.bytes = fmt::format("{}{}{}\n", remark_start(options), static_cast<char>(kind), body)});
}

void serve_as_deputy(Options options, int (*launcher)(const Options&)) {
  ::prctl(PR_SET_NAME, "orrery-deputy");
  // A login's profile can leave children of its own, which may run for ever.
  const std::vector<pid_t> inherited = list_children();
  adopt_orphans();
  Descriptor port;
  if (options.meet.empty()) {
    port = or_exit(os::reserve_port({.host = or_exit(choose_meeting_host(options.listen)).host}));
    options.meet = os::to_string(or_exit(os::local_address(port)));
  }
  // A batch system that signals this process signals the launcher too.
  sigset_t signals = handled_signals();
  ::sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  PipeEnds input = or_exit(create_pipe());
  const pid_t child = or_exit(fork_process("orrery", SIGKILL, [&] {
    // The script has opened a file as descriptor 3 if that is to be the input.
    ::dup2(options.input_file.empty() ? input.read.get() : 3, STDIN_FILENO);
    input = {};
    return launcher(options);
  }));
  std::thread orders = or_exit(start_thread([&] { obey_orders(options, child, input.write); }));
  remark(options, Remark::ready, options.meet);

  const Descriptor handle = or_exit(open_process(child));
  while (!os::await(handle, POLLIN, Clock::now() + 1s)) {
    if (++silent_seconds > patience_with_connection(options).count()) ::kill(child, SIGKILL);
    pollfd errors{STDERR_FILENO, POLLOUT};
    if (::poll(&errors, 1, 0) == 1 && !is_stopped(child)) remark(options, Remark::pulse);
  }
  // It is not reaped, so that its id stays its own for the orders.
  siginfo_t ended{};
  ::waitid(P_PID, child, &ended, WEXITED | WNOWAIT);
  if (ended.si_code != CLD_EXITED) {
    // Its coordinator cleans up after it, and Slurm would kill that once this process has gone.
    for (const pid_t orphan : list_children()) {
      if (orphan != child && std::ranges::count(inherited, orphan) == 0)
        ::waitpid(orphan, nullptr, 0);
    }
    ::_exit(0);
  }
  remark(options, Remark::ended, std::to_string(ended.si_status));
  // An ssh whose reader has left would drop that at this exit, so the command hangs up first.
  ::alarm(patience_with_connection(options).count());
  orders.join();
  ::_exit(0);
}

}  // namespace orrery::launch
