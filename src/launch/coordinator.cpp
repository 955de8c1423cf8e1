#include "launch/coordinator.hpp"

#include "bootstrap/listen_address.hpp"
#include "launch/hosts/hosts.hpp"
#include "launch/machine.hpp"
#include "launch/signals.hpp"

namespace orrery::launch {
namespace {

/// What a machine gets, beyond the ranks' grace, to reap them and forward their last words.
constexpr Duration machine_slack = 5s;
/// The same after a second signal.
constexpr Duration last_slack = 1s;

bool has_both_families(const MeetingPoint& listeners) {
  const auto is_ipv4 = [](const Descriptor& listener) {
    return os::local_address(listener).map(os::is_ipv4) == true;
  };
  return std::ranges::any_of(listeners, is_ipv4) && !std::ranges::all_of(listeners, is_ipv4);
}

int run_machine(JobPlan plan, const LocalMachine& machine, Descriptor hub,
                const wire::NetworkAddress& meeting_address) {
  SingletonWatcher watcher = SingletonWatcher::start(plan, machine.id);
  auto seat = [&] {
    const Interruptible while_waiting;
    return take_seat(plan, machine.id, std::move(hub), meeting_address);
  }();
  if (seat) {
    if (plan.options.has_deputy) remark(plan.options, Remark::seated);
    const LocalMachine place = plan.fitted_to(seat->table, machine);
    Machine(plan, place, std::move(*seat), std::move(watcher)).run();
  }
  if (!seat.error().reason.empty()) report(seat.error().reason);
  return seat.error().status;
}

}  // namespace

int Coordinator::run() {
  if (const auto started = start_machines(); !started)
    return fail_with(exit_status::failed, started.error());
  loop_.emplace();
  clock_.emplace(*loop_);
  printer_.emplace(*loop_);
  loop_->watch(guard_, [this] { abandoned_ = true; });
  const SignalWatcher signals(*loop_, [this](int number) { on_signal(number); });
  if (plan_.hosts_meeting()) {
    open_hub();
  } else if (plan_.options.on_failure == FailurePolicy::recover) {
    keep_waking_machine();
  }
  loop_->run_until([this] { return machines_.empty() || abandoned_; });
  if (hub_ && !abandoned_) close_hub();
  // Nothing but the last words should have to wait for their reader.
  if (!printer_->idle()) kill_descendants();
  const auto ran = loop_->run_until([this] { return printer_->idle() || abandoned_; });
  if (ran) return status();
  printer_.reset();
  return fail_with(exit_status::failed, ran.error());
}

int Coordinator::status() const {
  if (signal_status_ != 0) return signal_status_;
  if (hub_ && hub_->first_failure()) return hub_->first_failure()->status;
  for (const auto& [machine, status] : machine_failures_) {
    // A team has done without a machine whose own process was killed, or has broken down.
    if (plan_.on_one_host() && hub_->team_has_finished() &&
        (status > exit_status::of_signal(0) || !hub_->has_said_goodbye(machine)))
      continue;
    // The machine that has told of the successor answers for it. A real one answers for itself.
    if (!plan_.on_one_host() || !hub_->has_been_replaced(machine)) return status;
  }
  return 0;
}

Outcome<> Coordinator::start_machines() {
  Outcome<wire::NetworkAddress> meeting_address = bootstrap::loopback_address();
  if (plan_.hosts_meeting() && !plan_.on_one_host()) {
    auto listeners = open_meeting_point(plan_);
    if (!listeners) return tl::unexpected(listeners.error());
    meeting_point_ = std::move(*listeners);
    meeting_address = os::local_address(meeting_point_.front());
    if (!meeting_address) return tl::unexpected(meeting_address.error());
    // Which of them the others reach is not known yet, so the agent's port is taken at all.
    if (has_both_families(meeting_point_)) meeting_address->host = {};
  }
  for (const LocalMachine& machine : plan_.local_machines) {
    if (auto started = start_machine(machine, *meeting_address); !started) return started;
  }
  return {};
}

Outcome<> Coordinator::start_machine(const LocalMachine& machine,
                                     const wire::NetworkAddress& meeting_address) {
  Descriptor hub;
  if (plan_.hosts_meeting()) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0) {
      return system_failure("create a socket for a machine");
    }
    machine_sockets_.emplace_back(ends[0]);
    hub = Descriptor(ends[1]);
  }
  const auto process = fork_process("orrery-machine", SIGKILL, [&] {
    // Linux shares a busy host out by session, and in one, 500 machines would count as one program.
    if (plan_.local_machines.size() > 1) ::setsid();
    machine_sockets_.clear();
    meeting_point_.clear();
    return run_machine(plan_, machine, std::move(hub), meeting_address);
  });
  return process.map([&](pid_t started) { machines_[started] = machine.id; });
}

void Coordinator::open_hub() {
  const auto on_blame = [this](const std::string& reason) {
    if (signal_status_ == 0 && reason != called_off) report(reason + "; stopping the job");
  };
  hub_.emplace(*loop_, plan_, std::move(meeting_point_),
               Hub::Owner{[this] { on_stop(); }, on_blame,
                          [this] { Machine::keep_waking_stragglers(*clock_); }});
  for (Descriptor& socket : std::exchange(machine_sockets_, {})) {
    hub_->admit_local(std::move(socket));
  }
}

/// Away from the hub, only the machine's process hears of the team's end. While that is stopped and
/// its agent runs, all other machines would wait for it.
void Coordinator::keep_waking_machine() {
  clock_->after(Machine::straggler_patience, [this] {
    for (const auto& [process, machine] : machines_) wake_if_stopped(process);
    keep_waking_machine();
  });
}

/// Hears the local machines out, as their last messages can trail the news of their exit.
void Coordinator::close_hub() {
  await_hub(Link::patience_after_reset, [this] { return !hub_->has_local_links(); });
  hub_->say_goodbye(status() == 0);
  // The job is over, so a signal has nothing else to end than this wait.
  await_hub(patience_for_last_words(plan_, interrupted_),
            [this, before = interrupted_] { return hub_->flushed() || interrupted_ != before; });
}

void Coordinator::await_hub(Duration patience, const std::function<bool()>& done) {
  const auto is_late = std::make_shared<bool>();
  loop_->after(patience, [is_late] { *is_late = true; });
  loop_->run_until([&] { return abandoned_ || *is_late || done(); });
}

void Coordinator::on_signal(int number) {
  if (number == SIGCHLD) {
    while (const auto ending = reap()) on_ending(*ending);
    return;
  }
  if (number == SIGTSTP) clock_->suspend();
  if (number == SIGCONT || ends_job(number)) clock_->resume();
  if (ends_job(number)) interrupt(number);
  if (number == no_more_grace()) loop_->after(last_slack, [this] { abandoned_ = true; });
  signal_machines(number);
}

void Coordinator::on_ending(const Ending& ending) {
  const auto entry = machines_.extract(ending.process);
  if (!entry) return;
  if (ending.signal != 0 && !interrupted_) {
    report(
        fmt::format("the process that ran machine {} {}", entry.mapped().value, ending.describe()));
  }
  if (ending.status() != 0) machine_failures_.emplace_back(entry.mapped(), ending.status());
}

/// A machine that has said goodbye only waits for the reader of its output, and may do so for long.
void Coordinator::on_stop() {
  stopping_ = true;
  // One that is frozen could not end its ranks.
  signal_machines(SIGCONT);
  clock_->resume();
  // Either the agents or the hub may have to wait for a machine that is cut off.
  const bool may_wait = plan_.options.on_failure != FailurePolicy::stop || !plan_.on_one_host();
  const Duration passing_on = may_wait ? Machine::longest_passing_on : 0s;
  clock_->after(plan_.grace() + machine_slack + passing_on, [this] {
    for (const auto& [process, machine] : machines_) {
      if (!hub_->has_said_goodbye(machine)) ::kill(process, SIGKILL);
    }
  });
}

/// After a signal, not even a reader is waited for beyond the slack.
void Coordinator::interrupt(int number) {
  if (std::exchange(interrupted_, true)) return;
  if (!stopping_) signal_status_ = exit_status::of_signal(number);
  if (plan_.on_one_host()) hub_->stand_down();
  clock_->after(plan_.grace() + machine_slack, [this] { abandoned_ = true; });
}

void Coordinator::signal_machines(int number) const {
  for (const auto& [process, machine] : machines_) ::kill(process, number);
}

}  // namespace orrery::launch
