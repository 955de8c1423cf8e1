// How a machine stops, and how it comes by its exit status.
#include <algorithm>

#include "base/error_deadline.hpp"
#include "launch/machine.hpp"
#include "launch/signals.hpp"

namespace orrery::launch {
namespace {

/// For a hub that may still name an earlier failure. It outlasts the hub's own wait for the others.
constexpr Duration verdict_patience = exit_patience + 2s;
/// Ranks' daemons are the coordinator's to end, unless a reader keeps it waiting for longer.
constexpr Duration stall_time = 1s;
/// An agent speaks several times as often.
constexpr TimeLimit frozen_agent_time = at_most(1s);
/// This leaves its successor time to reach the other agents, which wait for three deadlines.
constexpr TimeLimit frozen_agent_patience = in_proportion(10s);
constexpr Duration output_poll_interval = 50ms;

void report_cut_output(Rank rank) {
  report(fmt::format("rank {} has left a process that holds its output; waiting no longer",
                     rank.value));
}

}  // namespace

void Machine::tell_hub(const Message& message) const {
  if (seat_.hub) seat_.hub->send(message);
}

void Machine::act_on_agents_news() {
  for (const wire::MachineId machine : agent_.take_rejoined()) on_rejoin(machine);
  if (agent_.team_news().fate > team_.fate) learn_of_team(agent_.team_news().fate);
  const int status = agent_.stop_order().status;
  if (status == 0 || state_ == State::stopping) return;
  passes_stop_on_ = true;
  fail({status, fmt::format("another machine has failed with status {}", status)});
}

void Machine::on_rejoin(wire::MachineId machine) {
  knows_of_rejoin_ = true;
  const ByteView body = bytes_of(machine);
  tell_hub({.kind = Message::Kind::rejoined, .body = {body.begin(), body.end()}});
  if (machine.value != 0 || plan_.on_one_host() || stops_at_failure()) return;
  // The hub belongs to the start that has been replaced, and may hear of its failures before this.
  hub_is_replaced_ = true;
  lose_hub();
}

void Machine::note(const Failure& failure, Message::Kind kind) {
  verdict_.note(failure);
  tell_hub(Message::of(kind, failure));
}

void Machine::note_further_cause(const Failure& failure) {
  note(failure, Message::Kind::stop);
  if (verdict_.failure()->reason == failure.reason) cause_of_stop_ = failure.reason;
}

void Machine::fail(const Failure& failure) {
  if (interrupted_) return;
  note(failure, Message::Kind::stop);
  pass_stop_on(failure.status);
  stop_for(failure);
}

void Machine::pass_stop_on(int status) {
  if (state_ == State::stopping || !gives_orders_through_agent()) return;
  passes_stop_on_ = true;
  agent_.order_stop(status);
}

bool Machine::gives_orders_through_agent() const {
  return !stops_at_failure() && !plan_.rejoins() && !coordinator_sees_whole_job();
}

bool Machine::is_passing_stop_on() const {
  return passes_stop_on_ && !interrupted_ && agent_.stop_order().passed_on == 0;
}

void Machine::stop_for(const Failure& failure) {
  if (state_ == State::stopping) return;
  state_ = State::stopping;
  cause_of_stop_ = failure.reason;
  tell_steward(failure.status);
  if (clock_.is_suspended()) resume();
  settle_before_stop();
  suspect_ending_agent();
  for (RankProcess& rank : ranks_) {
    auto departure = agent_.departure_of(rank.slot, rank.rank, Clock::now() - exit_patience);
    if (!departure && rank.speaks_pmi && rank.process != 0 && is_ending(rank.process))
      departure = Clock::now();
    const Duration wait = departure ? *departure + exit_patience - Clock::now() : 0s;
    if (rank.process == 0 || wait <= 0s) {
      end_after_last_words(rank);
    } else {
      clock_.after(wait, [this, &rank] { end_after_last_words(rank); });
    }
  }
  // The reason should follow the ranks' last words, unless their reader has stalled.
  const auto printed = [this] { last_words_are_out_ = true; };
  printer_.queue({}, [printed](int /*error*/) { printed(); });
  loop_.after(exit_patience, printed);
  clock_.after(verdict_patience, [this] {
    // Under `stop` only the hub can tell the status, so it is waited for until its link ends.
    if (!stops_at_failure()) verdict_.give_up_hub();
    review_passing_stop_on(verdict_patience);
  });
}

/// Ranks, here or elsewhere, may fail of an agent's death and be reaped before it.
void Machine::suspect_ending_agent() {
  agent_is_suspect_ = stops_at_failure() && agent_.process() != 0 && is_ending(agent_.process());
  if (agent_is_suspect_) loop_.after(exit_patience, [this] { agent_is_suspect_ = false; });
}

/// No rank may be left to end an agent that is frozen. One that runs and has not taken the order
/// belongs to a start that has been replaced.
void Machine::review_passing_stop_on(Duration spent) {
  const bool frozen = agent_.silence() > frozen_agent_time;
  // A steward that is not reached in time has no quorum left.
  const bool may_succeed = !plan_.runs_stewards() && (frozen || agent_.stop_order().status != 0);
  passes_stop_on_ = is_passing_stop_on() && may_succeed && spent < longest_passing_on;
  if (!passes_stop_on_) return;
  if (frozen) agent_.signal(SIGKILL);
  clock_.after(verdict_patience,
               [this, spent] { review_passing_stop_on(spent + verdict_patience); });
}

void Machine::interrupt(int number) {
  if (clock_.is_suspended()) resume();
  if (!std::exchange(interrupted_, true) && state_ != State::stopping) {
    // The stewards can't tell each other while they wait for a silent machine.
    if (plan_.runs_stewards()) pass_stop_on(exit_status::of_signal(number));
    state_ = State::stopping;
    const Failure failure{exit_status::of_signal(number),
                          plan_.options.attempt
                              ? called_off
                              : fmt::format("the launcher of machine {} got {}", place_.id.value,
                                            describe_signal(number))};
    verdict_.note(failure);
    interruption_ = failure.status;
    if (stops_at_failure()) tell_hub(Message::of(Message::Kind::stop, failure));
    settle_before_stop();
  }
  for (RankProcess& rank : ranks_) ask_to_end(rank, number);
}

void Machine::end_after_last_words(RankProcess& rank) {
  if (std::exchange(rank.has_last_words, true)) return;
  await_last_words(rank, 0s, [this, &rank] {
    rank.has_last_words = false;
    ask_to_end(rank, SIGTERM);
  });
}

void Machine::ask_to_end(RankProcess& rank, int number) {
  if (std::exchange(rank.asked, true)) return;
  rank.signal(number);
  rank.signal(SIGCONT);
  clock_.after(plan_.grace(), [&rank] { rank.signal(SIGKILL); });
}

void Machine::wind_down() {
  if (state_ != State::stopping) return;
  if (std::ranges::none_of(ranks_, &RankProcess::runs) && !is_passing_stop_on()) agent_.dismiss();
  const bool all_told =
      !agent_is_suspect_ && std::ranges::all_of(ranks_, [](const RankProcess& rank) {
        return rank.asked || rank.process == 0;
      });
  if (all_told && last_words_are_out_ && !std::exchange(told_hub_all_, true)) {
    tell_hub({Message::Kind::finished});
  }
  if (all_told && !awaits_hub() && !std::exchange(explained_, true)) explain_stop();
}

void Machine::explain_stop() const {
  // A hub gives the reason once, however many of its launcher's machines fail.
  const bool hub_explains = plan_.hosts_meeting() && (!hub_is_gone_ || stops_at_failure());
  if (plan_.options.attempt && plan_.machines_on_host() > 1) return;
  if (interruption_ == 0 && !hub_explains) report(cause_of_stop_ + "; stopping the job");
}

/// Lets the filter of a rank that has ended finish. Others wait for what comes then, so the time is
/// short, and the text is kept in memory if the reader is slow.
void Machine::await_last_words(RankProcess& rank, Duration waited, EventLoop::Action then) {
  if (rank.process != 0 || rank.asked) return then();
  if (printer_.backlog() <= backlog_limit) {
    rank.output.drain();
    rank.errors.drain();
  }
  if (!rank.may_still_print()) return then();
  if (waited >= std::min(plan_.grace(), exit_patience)) {
    report_cut_output(rank.rank);
    return then();
  }
  clock_.after(output_poll_interval, [this, &rank, waited, then = std::move(then)] {
    await_last_words(rank, waited + output_poll_interval, then);
  });
}

/// A rank's output may pass through a filter, which outlives it. Time for which the launcher's own
/// reader holds the filter up doesn't count.
void Machine::await_last_output() {
  if (state_ != State::lingering || over_) return;
  // A busy stream also waits for the printer's thread to wake, which is not the reader's doing.
  const bool reader_is_slow = printer_.take_time_printing() >= output_poll_interval / 10;
  bool waits = false;
  for (RankProcess& rank : ranks_) {
    if (!rank.may_still_print() || rank.time_to_print >= plan_.grace()) continue;
    const Duration held_up = rank.output.take_time_held_up() + rank.errors.take_time_held_up();
    rank.time_to_print += output_poll_interval;
    if (reader_is_slow) rank.time_to_print -= std::min(held_up, output_poll_interval);
    waits = true;
  }
  if (waits) return clock_.after(output_poll_interval, [this] { await_last_output(); });
  const auto printing = std::ranges::find_if(ranks_, &RankProcess::may_still_print);
  if (printing != ranks_.end()) report_cut_output(printing->rank);
  finish_once_printed();
}

/// Output that is still on its way may yet be lost, and then no other launcher may have ended with
/// 0.
void Machine::finish_once_printed() {
  if (plan_.on_one_host() || printer_.idle()) return finish();
  printer_.queue({.target = STDOUT_FILENO}, [this](int /*error*/) {
    printer_.queue({.target = STDERR_FILENO}, [this](int /*error*/) { finish(); });
  });
}

void Machine::finish() {
  check_output();
  if (state_ != State::lingering) return;
  if (output_is_lost_) agent_.tell(lost_output);
  agent_.finish();
  tell_hub({Message::Kind::finished});
  has_finished_ = true;
}

/// Its ranks may be over or not attached, and then none of them ends an agent that is frozen. Yet
/// it may be all that can bring the order to stop, or the news of the job's end.
bool Machine::needs_agent_to_run() const {
  return has_finished_ || plan_.rejoins() || (!plan_.on_one_host() && !stops_at_failure());
}

/// Its silence is counted in looks, so that a pause of the launcher's own is not held against it.
void Machine::watch_agent(Duration silence) {
  if (silence >= frozen_agent_patience && agent_.process() != 0) {
    report(fmt::format("the agent of machine {} is frozen; killing it", place_.id.value));
    agent_.signal(SIGKILL);
    silence = 0s;
  }
  clock_.after(frozen_agent_time, [this, silence] {
    if (state_ == State::stopping) return;
    const bool is_missed = needs_agent_to_run() && agent_.silence() > frozen_agent_time;
    watch_agent(is_missed ? silence + frozen_agent_time : 0s);
  });
}

/// The agents have ended the job. Once it is known to have failed, the hub has only the order of
/// the failures to add, which is not worth waiting for a machine that is gone or has been replaced.
/// Nor is a team's fate, which the agents know too.
void Machine::await_verdict() {
  loop_.after(verdict_patience, [this] {
    if (recovers() || (verdict_.failure() && !stops_at_failure())) return verdict_.give_up_hub();
    await_verdict();
  });
}

/// On one host the coordinator sees every machine's status, and the hub's verdict too.
bool Machine::awaits_hub() const {
  return !plan_.on_one_host() && !interrupted_ && verdict_.awaits_hub();
}

/// Otherwise this machine must vouch for the others.
bool Machine::coordinator_sees_whole_job() const {
  return plan_.on_one_host() && !knows_of_rejoin_;
}

bool Machine::done() const {
  if (state_ == State::running || agent_.process() != 0 || awaits_hub()) return false;
  if (state_ == State::lingering) return true;
  if (std::ranges::any_of(ranks_, &RankProcess::has_last_words)) return false;
  return std::ranges::none_of(ranks_, &RankProcess::runs) && (interrupted_ || told_hub_all_);
}

int Machine::conclude() {
  if (interruption_ != 0) return interruption_;
  const bool vouches = !coordinator_sees_whole_job();
  auto failure = vouches ? verdict_.failure_or_doubt() : verdict_.failure();
  if (recovers()) failure = team_failure();
  if (!failure) return 0;
  // It may come from a machine that has rejoined, and an exit status alone could mean a signal.
  if (recovers() && plan_.on_one_host() && verdict_.failure())
    tell_hub(Message::of(Message::Kind::failed, *failure));
  const bool explains = vouches || (recovers() && !verdict_.failure() && place_.id.value == 0);
  if (state_ == State::lingering && explains && !named_.contains(failure->reason)) {
    report(failure->reason);
  }
  return failure->status;
}

void Machine::lose_output(Rank rank, int error) {
  if (std::exchange(output_is_lost_, true)) return;
  const Failure failure{
      .reason =
          system_failure(fmt::format("write the output of rank {}", rank.value), error).value()};
  if (stops_at_failure() && state_ != State::stopping && !over_) return fail(failure);
  carry_on_after(failure, "");
}

void Machine::carry_on_after(const Failure& failure, std::string_view remark) {
  report(fmt::format("{}{}", failure.reason, remark));
  named_.insert(failure.reason);
  if (!over_) note(failure, Message::Kind::failed);
}

/// The reader is waited for as long as it takes. The coordinator ends that after a signal.
void Machine::flush_output() {
  for (RankProcess& rank : ranks_) {
    rank.output.close();
    rank.errors.close();
  }
  loop_.after(stall_time, [] { kill_descendants(); });
  loop_.run_until([this] { return printer_.idle(); });
  check_output();
}

void Machine::check_output() const {
  for (const RankProcess& rank : ranks_) {
    rank.output.check();
    rank.errors.check();
  }
}

bool Machine::RankProcess::runs() const {
  return process != 0 || (group != 0 && has_child_in(group));
}

bool Machine::RankProcess::may_still_print() const {
  return (output.is_open() || errors.is_open()) && has_child_in(last_group);
}

void Machine::RankProcess::signal(int number) const {
  // To its group, which reaches a program behind a wrapper script, unless it has left that.
  if (process != 0) {
    ::kill(::getpgid(process) == process ? -process : process, number);
  } else if (runs()) {
    ::kill(-group, number);
  }
}

}  // namespace orrery::launch
