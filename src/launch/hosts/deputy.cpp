#include "launch/hosts/deputy.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <iostream>

#include "bootstrap/listen_address.hpp"
#include "launch/children.hpp"
#include "launch/descendants.hpp"
#include "launch/hosts/protocol.hpp"
#include "launch/rerun/roles.hpp"
#include "launch/signals.hpp"
#include "launch/thread.hpp"

namespace orrery::launch {
namespace {

/// A host's name may be an alias that only the user's ssh knows, so the machines meet at an
/// address: that of --listen, or the one by which ssh has come, or the host's usual one.
Outcome<wire::NetworkAddress> choose_meeting_host(const std::string& listen) {
  std::string came_by;
  std::istringstream(bootstrap::read_variable("SSH_CONNECTION").value_or("")) >> came_by >>
      came_by >> came_by;
  for (const std::string& name : {listen, came_by}) {
    if (name.empty()) continue;
    auto address = bootstrap::parse_listen_address(name);
    if (address && !bootstrap::is_wildcard(*address) && !os::is_loopback(*address)) return address;
  }
  return bootstrap::choose_listen_address(bootstrap::Reach::network);
}

class Deputy {
 public:
  int run() {
    const SignalWatcher signals(loop_, [this](int number) { on_signal(number); });
    or_exit(start_thread([this] { read_orders(); })).detach();
    count_silence();
    loop_.run_until([this] { return abandoned_ || (has_ended_ && printer_.idle()); });
    // To the job this machine is lost. A gentler signal could end all of it.
    if (launcher_ != 0) ::kill(launcher_, SIGKILL);
    // The launcher's coordinator cleans up, and Slurm would kill it once this process has gone.
    while (::wait(nullptr) > 0) continue;
    return abandoned_ ? exit_status::failed : 0;
  }

 private:
  void read_orders() {
    char kind = 0;
    for (std::size_t length = 0; std::cin >> kind >> length && std::cin.ignore();) {
      std::string body(length, '\0');
      if (!std::cin.read(body.data(), std::ssize(body))) break;
      loop_.post([this, kind, body = std::move(body)] { obey(Order{kind}, body); });
    }
    loop_.post([this] { abandoned_ = true; });
  }

  void obey(Order order, const std::string& body) {
    using enum Order;
    silent_pulses_ = 0;
    if (order == folder && ::chdir(body.c_str()) != 0)
      or_exit<int>(system_failure("enter the folder " + body));
    if (order == variable) plan_.environment.put(body);
    if (order == argument) plan_.arguments.push_back(body);
    if (order == terminal) output_.pretend_terminal();
    if (order == whole_input)
      input_.read = or_exit(create_memory_file("input", std::as_bytes(std::span(body))));
    if (order == patience) patience_ = std::stoll(body);
    if (order == prepare) {
      wire::NetworkAddress address = or_exit(choose_meeting_host(body));
      address.port = 0;
      port_ = or_exit(os::reserve_port(address));
      remark(Remark::ready, os::to_string(or_exit(os::local_address(port_))));
    }
    if (order == start) start_launcher(body);
    if (order == input) pass_on_input(body);
    if (order == signal && launcher_ != 0) ::kill(launcher_, std::stoi(body));
    if (order == pulse && launcher_ != 0 && !is_stopped(launcher_)) remark(Remark::pulse);
  }

  void start_launcher(const std::string& meet) {
    plan_.arguments.insert(plan_.arguments.begin(), {plan_.program, "run", "--meet", meet});
    const Descriptor input = std::move(input_.read);
    const Descriptor output = or_exit(output_.open());
    const Descriptor errors = or_exit(errors_.open());
    plan_.descriptors = {input.get(), output.get(), errors.get()};
    // It would inherit this from the shell that guards a deputy on the command's own host.
    for (const int number : {SIGHUP, SIGUSR1, SIGUSR2}) ::signal(number, SIG_DFL);
    launcher_ = or_exit(bootstrap::spawn(plan_));
  }

  /// Rank 0 may never read, which must not hold up a signal.
  void pass_on_input(const std::string& bytes) {
    if (bytes.empty()) input_.write = {};
    or_exit(start_thread([pipe = input_.write.get(), bytes] {
      if (::write(pipe, bytes.data(), bytes.size()) > 0) remark(Remark::input_taken);
    })).detach();
  }

  /// A batch system that signals this process signals the launcher too.
  void on_signal(int number) {
    const auto ending = number == SIGCHLD && launcher_ != 0 ? reap(launcher_) : std::nullopt;
    if (!ending) return;
    launcher_ = 0;
    has_ended_ = true;
    output_.close();
    errors_.close();
    if (ending->signal == 0) return remark(Remark::ended, std::to_string(ending->code));
    report(fmt::format("the launcher on {} {}", bootstrap::host_name(), ending->describe()));
  }

  /// It is counted in pulses, so that a pause of this host is not held against the command.
  void count_silence() {
    abandoned_ |= ++silent_pulses_ > patience_;
    loop_.after(host_pulse_interval, [this] { count_silence(); });
  }

  EventLoop loop_;
  Printer printer_{loop_};
  OutputStream output_{loop_, printer_, STDOUT_FILENO, [](int /*error*/) {}};
  OutputStream errors_{loop_, printer_, STDERR_FILENO, [](int /*error*/) {}};
  PipeEnds input_ = or_exit(create_pipe());
  bootstrap::ProcessPlan plan_{own_program(), {}, bootstrap::Environment::of_this_process()};
  Descriptor port_;
  pid_t launcher_ = 0;
  std::int64_t patience_ = from_seconds(Options{}.meeting_seconds) / host_pulse_interval;
  std::int64_t silent_pulses_ = 0;
  bool has_ended_ = false;
  bool abandoned_ = false;
};

}  // namespace

void serve_as_deputy() {
  ::prctl(PR_SET_NAME, "orrery-deputy");
  const sigset_t signals = handled_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  adopt_orphans();
  // Its threads may never end, so it is never destroyed.
  Deputy deputy;
  ::_exit(deputy.run());
}

}  // namespace orrery::launch
