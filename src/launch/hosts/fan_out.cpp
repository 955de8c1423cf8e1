// The starting command's side: the connections to all hosts, and the job's status.
#include <poll.h>

#include <deque>

#include "launch/children.hpp"
#include "launch/hosts/hosts.hpp"
#include "launch/job_clock.hpp"
#include "launch/link.hpp"
#include "launch/output.hpp"
#include "launch/signals.hpp"
#include "launch/thread.hpp"

namespace orrery::launch {
namespace {

/// How many hosts may be dialled and not yet ready. The others wait for their turn.
constexpr std::size_t dialling_limit = 64;
/// What a launcher may take to end beyond the ranks' grace, and once it has been given up.
constexpr Duration launcher_slack = 10s;
constexpr Duration last_slack = 2s;

struct Connection {
  Connection(std::string name, EventLoop& loop, Printer& printer, const OutputStream::Loss& on_loss)
      : host(std::move(name)),
        output(loop, printer, STDOUT_FILENO, on_loss),
        errors(loop, printer, STDERR_FILENO, on_loss) {}

  std::string host;
  OutputStream output;
  OutputStream errors;
  pid_t process = 0;
  Descriptor orders;
  std::string unsent;      ///< Bounded, as input and pulses wait for what is before them.
  std::string unfinished;  ///< The start of a line in which a remark has landed.
  bool is_ready = false;
  std::optional<int> status;
  Duration silence{};
};

class FanOut {
 public:
  explicit FanOut(const JobPlan& plan) : plan_(plan), options_(plan.options) {}

  int run(const Descriptor& guard) {
    const SignalWatcher signals(loop_, [this](int number) { on_signal(number); });
    loop_.watch(guard, [&] {
      loop_.forget(guard);
      hang_up(exit_status::failed);
    });
    clock_.after(plan_.meeting_patience(), [this] {
      const auto late = std::ranges::find(connections_, false, &Connection::is_ready);
      if (late != connections_.end()) fail(late->host + " has not answered within --meet-timeout");
    });
    dial(options_.meet);
    pulse();
    loop_.run_until([this] {
      return over_ || (printer_.idle() && std::ranges::none_of(connections_, &Connection::process));
    });
    if (!loop_.health()) print({.bytes = "orrery: " + loop_.health().error() + "\n"});
    for (const Connection& each : connections_) each.output.check();
    if (status_ && (status_ != 0 || !has_lost_output_)) return *status_;
    return std::max(signal_status_, exit_status::failed);
  }

 private:
  void dial(const std::string& meet) {
    const auto on_loss = [this](int error) {
      if (std::exchange(has_lost_output_, true)) return;
      report(system_failure("write the job's output", error).value());
      if (options_.on_failure == FailurePolicy::stop) hang_up(exit_status::failed);
    };
    const std::size_t machine = connections_.size();
    const std::string& host = options_.hosts[machine].name;
    Connection& added = connections_.emplace_back(host, loop_, printer_, on_loss);
    added.errors.sift([this, &added](std::string_view line) { return hear(added, line); });
    std::array<int, 2> ends{-1, -1};
    ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
    added.orders = Descriptor(ends[0]);
    const Descriptor input(ends[1]);
    const auto output = added.output.open();
    const auto errors = added.errors.open();
    if (!input || !output || !errors) return fail(system_failure("connect to " + host).value());
    auto shell = plan_shell(options_, host);
    shell.descriptors = {input.get(), output->get(), errors->get()};
    const auto process = bootstrap::spawn(shell);
    if (!process) return fail(process.error());
    added.process = *process;
    send(added, write_script(plan_, machine, meet));
  }

  void send(Connection& to, const std::string& bytes) {
    loop_.forget(to.orders);
    to.unsent += bytes;
    const auto sent = os::send_some(to.orders, std::as_bytes(std::span(to.unsent)), MSG_DONTWAIT);
    to.unsent.erase(0, sent.value_or(to.unsent.size()));
    if (to.unsent.empty()) return;
    loop_.watch(to.orders, [this, &to] { send(to, ""); });
    loop_.watch_writability(to.orders, true);
  }

  /// Until the deputy is ready, its shell might take an order for a part of the script.
  void order(Connection& to, Order kind, std::size_t number = 0, std::string_view bytes = "") {
    if (to.is_ready) send(to, fmt::format("{} {}\n{}", static_cast<char>(kind), number, bytes));
  }

  /// Takes a line of a host's standard error, and returns what the user is to see of it.
  std::string hear(Connection& from, std::string_view piece) {
    from.silence = 0s;
    const std::string line = std::exchange(from.unfinished, {}).append(piece);
    const std::size_t at = line.find(remark_start_);
    if (at != std::string::npos && line.ends_with('\n')) {
      const std::string said = line.substr(at + remark_start_.size());
      from.unfinished = line.substr(0, at);
      if (!hung_up_) act_on(from, Remark{said[0]}, said.substr(1, said.size() - 2));
      return from.status ? std::exchange(from.unfinished, {}) : "";
    }
    // Every login may show a banner, and every launcher explains the job's end. Once is enough.
    const bool may_echo = !has_begun_ || line.starts_with("orrery: ");
    if (may_echo && tellers_.emplace(line, &from).first->second != &from) return "";
    return has_begun_ ? line : from.host + ": " + line;
  }

  void act_on(Connection& from, Remark remark, const std::string& body) {
    if (remark == Remark::ended) from.status = static_cast<int>(std::strtol(body.c_str(), {}, 10));
    if (remark == Remark::ended) ::shutdown(from.orders.get(), SHUT_WR);
    if (remark == Remark::input_taken) fetch_input();
    if (remark == Remark::seated && !std::exchange(has_begun_, true) && options_.input_file.empty())
      fetch_input();
    if (remark != Remark::ready) return;
    from.is_ready = true;
    if (&from != &connections_.front()) order(from, Order::input);
    ++ready_;
    while (!hung_up_ &&
           connections_.size() < std::min(options_.hosts.size(), ready_ + dialling_limit))
      dial(body);
  }

  void fetch_input() {
    or_exit(start_thread([this] {
      std::string bytes(64 * kibibyte, '\0');
      pollfd readable{STDIN_FILENO, POLLIN};
      ::poll(&readable, 1, -1);
      bytes.resize(std::max<ssize_t>(::read(STDIN_FILENO, bytes.data(), bytes.size()), 0));
      loop_.post([this, bytes] { order(connections_.front(), Order::input, bytes.size(), bytes); });
    })).detach();
  }

  void on_signal(int number) {
    while (const auto ending = reap()) {
      const auto ended = std::ranges::find(connections_, ending->process, &Connection::process);
      if (ended != connections_.end()) on_ending(*ended, *ending);
    }
    if (number == SIGCHLD) return;
    if (number == SIGTSTP) clock_.suspend();
    if (number == SIGCONT || ends_job(number)) clock_.resume();
    for (Connection& each : connections_) order(each, Order::signal, number);
    if (number == no_more_grace()) loop_.after(last_slack, [this] { hang_up(signal_status_); });
    if (!ends_job(number) || signal_status_ != 0) return;
    signal_status_ = exit_status::of_signal(number);
    if (ready_ < options_.hosts.size()) return hang_up(signal_status_);
    clock_.after(plan_.grace() + launcher_slack, [this] { hang_up(signal_status_); });
  }

  void on_ending(Connection& ended, const Ending& ending) {
    ended.process = 0;
    ended.output.close();
    ended.errors.close();
    if (hung_up_) return;
    if (!has_begun_ && signal_status_ == 0) {
      const std::string reason = "the job could not start on " + ended.host;
      if (ended.status) return fail(reason, std::max(*ended.status, exit_status::failed));
      return fail(fmt::format("{}: its connection {}", reason, ending.describe()));
    }
    if (!ended.status) report(fmt::format("the host {} is lost", ended.host));
    has_lost_output_ |= !ended.status && options_.on_failure == FailurePolicy::stop;
    // No launcher gives 0 unless the whole job has finished. One that was cut off gives 1, and
    // knows less than one that gives any other status.
    if (ended.status && status_ != 0 && (!status_ || ended.status != exit_status::failed))
      status_ = ended.status;
  }

  /// A silent host may be suspended, or come back as a spare. So it is given up only once some
  /// launcher has ended, and no host that still speaks is left.
  void pulse() {
    loop_.after(1s, [this] { pulse(); });
    bool all_are_silent = status_.has_value();
    for (Connection& each : connections_) {
      if (each.unsent.empty()) order(each, Order::pulse);
      if (printer_.idle() && !clock_.is_suspended()) each.silence += 1s;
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
  const Options& options_;
  const std::string remark_start_ = remark_start(options_);
  EventLoop loop_;
  JobClock clock_{loop_};
  Printer printer_{loop_};
  std::deque<Connection> connections_;
  std::map<std::string, const Connection*> tellers_;  ///< Who has given each message first.
  std::size_t ready_ = 0;
  std::optional<int> status_;
  int signal_status_ = 0;
  bool has_begun_ = false;
  bool has_lost_output_ = false;
  bool hung_up_ = false;
  bool over_ = false;
};

}  // namespace

int fan_out(const JobPlan& plan, const Descriptor& guard) {
  // The thread that reads the input may never end, so this is never destroyed.
  static auto* const fan_out = new FanOut(plan);
  return fan_out->run(guard);
}

}  // namespace orrery::launch
