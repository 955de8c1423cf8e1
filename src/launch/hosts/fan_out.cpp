#include "launch/hosts/fan_out.hpp"

#include <fcntl.h>
#include <poll.h>

#include <deque>

#include "launch/children.hpp"
#include "launch/hosts/protocol.hpp"
#include "launch/hosts/remote_shell.hpp"
#include "launch/job_clock.hpp"
#include "launch/link.hpp"
#include "launch/signals.hpp"
#include "launch/thread.hpp"

namespace orrery::launch {
namespace {

/// How many hosts may be between their start and `ready`. The others wait for their turn.
constexpr std::size_t dialling_limit = 64;
/// A file that each attempt reads anew is copied to every host. A longer one is refused.
constexpr std::size_t whole_input_limit = 16 * mebibyte;
/// What a launcher may take to end beyond the ranks' grace, and after a second signal.
constexpr Duration launcher_slack = 10s;
constexpr Duration last_slack = 2s;

std::string encode(Order order, std::string_view body = "") {
  return fmt::format("{} {}\n{}", static_cast<char>(order), body.size(), body);
}

/// Waits for some, and is empty at the end.
std::string read_input() {
  std::string bytes(64 * kibibyte, '\0');
  pollfd readable{STDIN_FILENO, POLLIN};
  ::poll(&readable, 1, -1);
  bytes.resize(std::max<ssize_t>(::read(STDIN_FILENO, bytes.data(), bytes.size()), 0));
  return bytes;
}

struct Connection {
  std::size_t machine = 0;
  OutputStream output;
  OutputStream errors;
  pid_t process = 0;
  Descriptor orders;
  std::string unsent;
  std::string address;  ///< Empty until it is ready.
  std::optional<int> status;
  Duration silence{};
};

class FanOut {
 public:
  explicit FanOut(const JobPlan& plan) : plan_(plan), hosts_(plan.options.hosts) {}

  int run(const Descriptor& guard) {
    const SignalWatcher signals(loop_, [this](int number) { on_signal(number); });
    loop_.watch(guard, [&] {
      loop_.forget(guard);
      hang_up(exit_status::failed);
    });
    write_briefing();
    while (!hung_up_ && connections_.size() < std::min(hosts_.size(), dialling_limit)) dial();
    pulse();
    const auto ran = loop_.run_until([this] { return over_ || (open_ == 0 && printer_.idle()); });
    if (!ran) print({.bytes = "orrery: " + ran.error() + "\n"});
    for (const Connection& each : connections_) each.output.check();
    return status_.value_or(0) == 0 && (!status_ || has_lost_output_) ? exit_status::failed
                                                                      : *status_;
  }

 private:
  [[nodiscard]] bool stops_at_failure() const {
    return plan_.options.on_failure == FailurePolicy::stop;
  }

  /// What every host is told first.
  void write_briefing() {
    const std::unique_ptr<char, void (*)(void*)> folder(::get_current_dir_name(), std::free);
    if (!folder) return fail(system_failure("find the working folder").value());
    briefing_ = encode(Order::folder, folder.get());
    briefing_ += encode(Order::patience,
                        std::to_string(patience_with_connection(plan_) / host_pulse_interval));
    for (const auto& entry : variables_for_hosts(plan_)) briefing_ += encode(Order::variable, entry);
    for (const auto& word : plan_.options.words_for_hosts) briefing_ += encode(Order::argument, word);
    if (::isatty(STDOUT_FILENO) != 0) briefing_ += encode(Order::terminal);
    std::error_code ignored;
    input_is_sent_ = plan_.options.on_failure == FailurePolicy::rerun &&
                     std::filesystem::is_regular_file("/proc/self/fd/0", ignored);
    if (!input_is_sent_) return;
    std::string whole;
    for (std::string part; whole.size() <= whole_input_limit && !(part = read_input()).empty();)
      whole += part;
    briefing_ += encode(Order::whole_input, whole);
    if (whole.size() > whole_input_limit)
      fail("the input is too long to copy to every host; run sh -c 'PROGRAM < FILE' instead");
  }

  void dial() {
    const auto on_loss = [this](int error) {
      if (std::exchange(has_lost_output_, true)) return;
      report(system_failure("write the job's output", error).value());
      if (stops_at_failure()) hang_up(exit_status::failed);
    };
    const std::size_t machine = connections_.size();
    Connection& added = connections_.emplace_back(machine, loop_, printer_, on_loss);
    added.errors.sift([this, &added](std::string_view line) { return hear(added, line); });
    auto deputy = plan_deputy(plan_, hosts_[machine].name);
    std::array<int, 2> ends{-1, -1};
    ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
    added.orders = Descriptor(ends[0]);
    const Descriptor input(ends[1]);
    const auto output = added.output.open();
    const auto errors = added.errors.open();
    if (!input || !output || !errors) return fail(system_failure("connect to all hosts").value());
    deputy.descriptors = {input.get(), output->get(), errors->get()};
    const auto process = bootstrap::spawn(deputy);
    if (!process) return fail(process.error());
    added.process = *process;
    ++open_;
    for (const std::string& word : {fmt::format("--machine-index={}", machine),
                                    fmt::format("--ranks-per-machine={}", hosts_[machine].ranks)})
      send(added, encode(Order::argument, word));
    send(added, briefing_ + encode(Order::prepare, plan_.options.listen));
    clock_.after(plan_.meeting_patience(), [this, &added] {
      if (added.address.empty()) fail(name_of(added) + " has not answered within --meet-timeout");
    });
  }

  /// `unsent` is bounded, as input waits to be taken and a pulse waits for what is before it.
  void send(Connection& to, const std::string& bytes) {
    loop_.forget(to.orders);
    to.unsent += bytes;
    const auto sent = os::send_some(to.orders, std::as_bytes(std::span(to.unsent)), MSG_DONTWAIT);
    to.unsent.erase(0, sent.value_or(to.unsent.size()));
    if (to.unsent.empty()) return to.unsent.shrink_to_fit();
    loop_.watch(to.orders, [this, &to] { send(to, ""); });
    loop_.watch_writability(to.orders, true);
  }

  [[nodiscard]] std::string name_of(const Connection& connection) const {
    return fmt::format("host {} (machine {})", hosts_[connection.machine].name, connection.machine);
  }

  /// Takes a line of a host's standard error, and returns what the user is to see of it.
  std::string hear(Connection& from, std::string_view line) {
    from.silence = 0s;
    if (const auto at = line.find(remark_start); at != std::string_view::npos) {
      const std::string said(line.substr(at + remark_start.size()));
      if (said.size() > 1) act_on(from, Remark{said[0]}, said.substr(1, said.size() - 2));
      return "";
    }
    if (!has_begun_) return fmt::format("{}: {}", hosts_[from.machine].name, line);
    // Every launcher explains the job's end.
    const bool is_echo = line.starts_with("orrery: ") &&
                         tellers_.emplace(line, from.machine).first->second != from.machine;
    return std::string(is_echo ? "" : line);
  }

  void act_on(Connection& from, Remark remark, const std::string& body) {
    if (hung_up_) return;
    has_begun_ |= remark == Remark::seated;
    if (remark == Remark::ended) from.status = static_cast<int>(std::strtol(body.c_str(), {}, 10));
    if (remark == Remark::input_taken) fetch_input();
    if (remark != Remark::ready) return;
    from.address = body;
    if (connections_.size() < hosts_.size()) dial();
    if (++ready_ < hosts_.size()) return;
    const std::string& given = plan_.options.meet;
    for (Connection& each : connections_)
      send(each, encode(Order::start, given.empty() ? connections_[0].address : given));
    for (Connection& each : connections_) {
      if (each.machine != 0) send(each, encode(Order::input));
    }
    if (!input_is_sent_) fetch_input();
  }

  void fetch_input() {
    or_exit(start_thread([this] {
      loop_.post([this, bytes = read_input()] {
        send(connections_[0], encode(Order::input, bytes));
      });
    })).detach();
  }

  void on_signal(int number) {
    if (number == SIGCHLD) {
      while (const auto ending = reap()) {
        const auto ended = std::ranges::find(connections_, ending->process, &Connection::process);
        if (ended != connections_.end()) on_ending(*ended, *ending);
      }
      return;
    }
    if (number == SIGTSTP) clock_.suspend();
    if (number == SIGCONT || ends_job(number)) clock_.resume();
    for (Connection& each : connections_) send(each, encode(Order::signal, std::to_string(number)));
    if (!ends_job(number) && number != no_more_grace()) return;
    if (!signal_status_) signal_status_ = exit_status::of_signal(number);
    const Duration patience = ends_job(number) ? plan_.grace() + launcher_slack : last_slack;
    clock_.after(ready_ == hosts_.size() ? patience : 0s, [this] { hang_up(*signal_status_); });
  }

  void on_ending(Connection& ended, const Ending& ending) {
    ended.process = 0;
    --open_;
    ended.output.close();
    ended.errors.close();
    if (hung_up_) return;
    if (!has_begun_ && !signal_status_) {
      const std::string reason = "the job could not start on " + name_of(ended);
      if (ended.status) return fail(reason, std::max(*ended.status, exit_status::failed));
      return fail(fmt::format("{}: its connection {}", reason, ending.describe()));
    }
    if (!ended.status) report(name_of(ended) + " is lost");
    has_lost_output_ |= !ended.status && stops_at_failure();
    // No launcher gives 0 unless the whole job has finished. One that was cut off gives 1, and
    // knows less than one that gives any other status.
    if (ended.status && status_ != 0 && (!status_ || ended.status != exit_status::failed))
      status_ = ended.status;
    has_an_end_ |= ended.status.has_value();
  }

  /// A silent host may be suspended, or come back as a spare. So it is given up only once the job
  /// has ended elsewhere, and no host that still speaks is left.
  void pulse() {
    loop_.after(host_pulse_interval, [this] { pulse(); });
    bool all_are_silent = has_an_end_;
    for (Connection& each : connections_) {
      if (each.unsent.empty()) send(each, encode(Order::pulse));
      if (printer_.idle() && !clock_.is_suspended()) each.silence += host_pulse_interval;
      all_are_silent &= each.process == 0 || each.silence > Link::silence_limit;
    }
    for (const Connection& each : connections_) {
      if (all_are_silent && each.process != 0) ::kill(-each.process, SIGKILL);
    }
  }

  void fail(const std::string& reason, int status = exit_status::failed) {
    if (!hung_up_) report(reason);
    hang_up(status);
  }

  /// Each deputy then kills its machine. That is waited for, but not for long.
  void hang_up(int status) {
    if (!std::exchange(hung_up_, true) && status_.value_or(0) == 0) status_ = status;
    for (const Connection& each : connections_) ::shutdown(each.orders.get(), SHUT_WR);
    loop_.after(last_slack, [this] { over_ = true; });
  }

  const JobPlan& plan_;
  const std::vector<Host>& hosts_;
  EventLoop loop_;
  JobClock clock_{loop_};
  Printer printer_{loop_};
  std::deque<Connection> connections_;
  std::string briefing_;
  /// For each message of the launchers, the machine that has given it first.
  std::map<std::string, std::size_t> tellers_;
  std::size_t ready_ = 0;
  std::size_t open_ = 0;
  std::optional<int> status_;
  std::optional<int> signal_status_;
  bool input_is_sent_ = false;
  bool has_begun_ = false;
  bool has_an_end_ = false;
  bool has_lost_output_ = false;
  bool hung_up_ = false;
  bool over_ = false;
};

}  // namespace

int fan_out(const JobPlan& plan, const Descriptor& guard) {
  // The thread that reads the input may never end, so this is never destroyed.
  static Lasting<FanOut> fan_out(plan);
  return fan_out->run(guard);
}

}  // namespace orrery::launch
