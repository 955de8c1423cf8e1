#include "launch/machine.hpp"

#include <sys/ioctl.h>

#include <algorithm>
#include <thread>

#include "base/suspension.hpp"
#include "launch/mpi/open_mpi.hpp"
#include "launch/process_lock.hpp"
#include "launch/rank_environment.hpp"
#include "launch/rerun/roles.hpp"
#include "launch/signals.hpp"

namespace orrery::launch {
namespace {

constexpr Duration restart_pause = 100ms;

/// A wrapper may die of a signal to the whole job before this process has had its own.
bool was_asked_to_end(const Ending& ending) {
  return ends_job(ending.status() - exit_status::of_signal(0));
}

bool was_killed(const Ending& ending) {
  return ending.status() == exit_status::of_signal(SIGKILL) || was_asked_to_end(ending);
}

}  // namespace

Machine::RankProcess::RankProcess(Machine& machine, Rank its_rank, wire::Slot its_slot)
    : rank(its_rank),
      slot(its_slot),
      output(machine.loop_, machine.printer_, STDOUT_FILENO,
             [&machine, its_rank](int error) { machine.lose_output(its_rank, error); }),
      errors(machine.loop_, machine.printer_, STDERR_FILENO,
             [&machine, its_rank](int error) { machine.lose_output(its_rank, error); }),
      restarts(machine.plan_.options.restarts_per_minute) {}

Machine::Machine(const JobPlan& plan, const LocalMachine& place, Seat seat,
                 SingletonWatcher watcher)
    : plan_(plan),
      place_(place),
      seat_(std::move(seat)),
      watcher_(std::move(watcher)),
      agent_(loop_, plan, place, seat_),
      agent_restarts_(plan.options.restarts_per_minute) {
  // The meeting may have settled on fewer engines than this machine has offered.
  while (seat_.post.further.size() > seat_.table.engines.further) seat_.post.further.pop_back();
  Rank rank;
  for (const wire::PeerId peer : seat_.table.ranks) {
    if (peer.machine == place.id) ranks_.emplace_back(*this, rank, peer.slot);
    ++rank.value;
  }
}

void Machine::run() {
  const SignalWatcher signals(loop_, [this](int number) { on_signal(number); });
  if (!loop_.health()) give_up();
  // So that it sees the end of a program whose wrapper script has ended first.
  adopt_orphans();
  // From here on it has something to clean up. This signal also wakes it if it is stopped.
  set_orphan_signal(SIGCONT);
  if (seat_.hub) seat_.hub->listen(loop_, [this](auto heard) { on_message(std::move(heard)); });
  start_agent();
  if (plan_.options.attempt) watch_steward();
  const auto ran = loop_.run_until([this] {
    tell_hub_if_ready();
    act_on_agents_news();
    wind_down();
    return done();
  });
  if (!ran) give_up();
  over_ = true;
  const int status = conclude();
  const bool in_a_hurry = interrupted_ || hub_is_replaced_;
  if (seat_.hub) seat_.hub->say_goodbye(patience_for_last_words(plan_, in_a_hurry));
  const bool was_interrupted = interrupted_;
  flush_output();
  loop_.run_until(
      [&] { return printer_.idle() && (link_has_ended_ || interrupted_ != was_interrupted); });
  if (seat_.hub) seat_.hub->close();
  ::_exit(status == 0 && output_is_lost_ ? exit_status::failed : status);
}

void Machine::give_up() const {
  print({.bytes = fmt::format("orrery: {}\n", loop_.health().error())});
  ::_exit(exit_status::failed);
}

/// The guard may have been killed with the coordinator, and then nobody else is left to do this.
void Machine::clean_up_if_orphaned() const {
  if (::getppid() == coordinator_) return;
  // The search for the others takes long on a crowded host.
  agent_.signal(SIGKILL);
  signal_ranks(SIGKILL);
  kill_descendants();
  plan_.remove_folder();
  ::_exit(exit_status::of_signal(SIGKILL));
}

void Machine::start_agent() {
  auto started = [this] {
    const ProcessLock turn = ProcessLock::at_spawning(place_.id.value);
    return agent_.start();
  }();
  // This spawns nothing, and takes long in a large job, so the machines don't take turns at it.
  if (started && plan_.serves_mpi()) started = start_mpi_servers();
  if (!started) return fail({.reason = started.error()});
  tell_steward(0);
  if (!seat_.hub) loop_.post([this] { start_ranks(); });
}

/// A steward that doesn't run can't end this attempt with its lease, and the next would begin
/// beside it. Unread notes show that, and count no time in which this process was paused too.
void Machine::watch_steward() {
  constexpr int notes_in_a_lease = 14;
  int unread_bytes = 0;
  ::ioctl(plan_.options.attempt->notes, FIONREAD, &unread_bytes);
  if (unread_bytes / sizeof(AttemptNote) >= notes_in_a_lease) {
    signal_ranks(SIGKILL);
    kill_descendants();
    ::_exit(exit_status::of_signal(SIGKILL));
  }
  tell_steward(told_failure_);
  loop_.after(lease_duration / notes_in_a_lease, [this] { watch_steward(); });
}

void Machine::tell_steward(int failure) {
  if (!plan_.options.attempt) return;
  told_failure_ = failure;
  const AttemptNote note{seat_.table.machines[place_.id.value].address,
                         static_cast<std::uint16_t>(failure)};
  // A steward that doesn't get it learns as much from this launcher's end.
  [[maybe_unused]] const auto written = ::write(plan_.options.attempt->notes, &note, sizeof(note));
}

/// To load an agent from a busy file system, or hundreds on one host, can take longer than a lease.
/// So each waits for the last.
void Machine::tell_hub_if_ready() {
  if (agent_.has_spoken() && state_ == State::running && !std::exchange(is_ready_, true))
    tell_hub({Message::Kind::ready});
}

Outcome<> Machine::start_mpi_servers() {
  const auto fence = [this](MpiProtocol protocol, std::vector<std::byte> part) {
    if (hub_is_gone_) return mpi_->finish_fence(std::nullopt);
    tell_hub({Message::Kind::fence, static_cast<std::int32_t>(protocol), std::move(part)});
  };
  const auto abort = [this](const Failure& failure) { fail(failure); };
  const auto connected = std::bind_front(&Machine::on_mpi_beginning, this);
  const auto ask_for_name = [this](const NameRequest& request, NameListener listener) {
    tell_hub(name_requests_.begin(request, std::move(listener)));
    if (!seat_.hub || hub_is_gone_) name_requests_.give_up();
  };
  const ServerHost host{fence, abort, connected, ask_for_name};
  return mpi_.emplace(loop_, plan_, seat_.table, place_.id, host).start(place_.cores);
}

/// Once a rank has called MPI_Init, whatever else it runs is its own business.
void Machine::finish_watch_if_needless() {
  const auto is_known = [](const RankProcess& rank) { return rank.began_mpi || rank.over; };
  if (!singletons_ || !std::ranges::all_of(ranks_, is_known)) return;
  singletons_->finish();
  if (!std::ranges::all_of(ranks_, &RankProcess::began_mpi)) singletons_->await_last_findings();
}

void Machine::start_ranks() {
  if (state_ != State::running || std::exchange(has_begun_, true)) return;
  agent_.release();
  watch_agent(0s);
  const ProcessLock turn = ProcessLock::at_spawning(place_.id.value);
  if (const auto listens = team_notes_.listen(); !listens) return fail({.reason = listens.error()});
  if (SingletonWatch::is_needed(plan_)) {
    const auto suspected = [this](const std::string& reason, pid_t process) {
      tell_hub(Message::of(Message::Kind::suspected_singleton, {process, reason}));
    };
    singletons_.emplace(loop_, plan_, place_.id, mpi_ ? mpi_->job_name() : no_server_namespace,
                        std::move(watcher_), std::bind_front(&Machine::fail, this), suspected);
  }
  for (RankProcess& rank : ranks_) start_rank(rank);
}

void Machine::start_rank_soon(RankProcess& rank) {
  loop_.after(restart_pause, [this, &rank] { start_rank(rank); });
}

void Machine::start_rank(RankProcess& rank) {
  if (state_ != State::running) return;
  if (has_withdrawn_from_team_) return retire(rank, {rank.slot});
  if (printer_.backlog() > backlog_limit) return start_rank_soon(rank);
  if (const auto failure = spawn(rank))
    recovers() ? lose_unstarted(rank, *failure) : fail(*failure);
}

std::optional<Failure> Machine::spawn(RankProcess& rank) {
  agent_.forget_departure(rank.slot, rank.rank);
  const auto output = rank.output.open();
  const auto errors = rank.errors.open();
  if (!output || !errors) return Failure{.reason = output ? errors.error() : output.error()};
  auto environment = rank_environment(plan_, place_, seat_, rank.rank);
  environment.set(bootstrap::variable::restarted, rank.last_group != 0 ? "1" : "0");
  introduce_team(rank, environment);
  if (mpi_) {
    const auto introduced = mpi_->introduce(rank.rank, environment);
    if (!introduced) return Failure{.reason = introduced.error()};
  }
  const bool reads = rank.rank.value == 0 || plan_.runs_stewards();
  const int input = reads ? STDIN_FILENO : bootstrap::null_device;
  const auto process = bootstrap::spawn({.program = plan_.program,
                                         .arguments = plan_.options.command,
                                         .environment = std::move(environment),
                                         .descriptors = {input, output->get(), errors->get()},
                                         .cores = place_.cores.of_rank(rank.slot.value)});
  if (!process) return Failure{exit_status::cannot_execute, process.error()};
  alive_[*process] = &rank;
  rank.process = rank.last_group = *process;
  if (clock_.is_suspended()) rank.signal(SIGSTOP);
  if (plan_.options.verbose && !plan_.runs_stewards())
    report(fmt::format("rank {} is process {}", rank.rank.value, *process));
  return std::nullopt;
}

void Machine::on_signal(int number) {
  clean_up_if_orphaned();
  if (number == SIGCHLD) {
    const auto spares = [this](const Ending& ending) {
      if (singletons_) singletons_->take_findings();
      return spares_group(ending);
    };
    while (const auto ending = reap(0, spares)) on_ending(*ending);
    while (const auto pause = next_pause()) {
      if (const auto rank = alive_.find(pause->process); rank != alive_.end())
        agent_.tell(wire::RankPause{rank->second->slot, pause->stopped});
      if (singletons_ && !clock_.is_suspended()) singletons_->on_pause(*pause);
    }
    for (RankProcess& rank : ranks_) {
      if (rank.unsettled && !rank.runs()) settle(rank);
    }
  } else if (number == SIGTSTP) {
    suspend();
  } else if (number == SIGCONT) {
    resume();
  } else if (ends_job(number)) {
    interrupt(number);
  } else if (number == no_more_grace()) {
    signal_ranks(SIGKILL);
  } else {
    signal_ranks(number);
  }
}

/// The agent too, or it would take its stopped ranks for dead.
void Machine::suspend() {
  clock_.suspend();
  if (agent_.process() != 0) begin_suspension(agent_.process());
  signal_ranks(SIGSTOP);
  suspend_descendants();
}

void Machine::resume() {
  const auto length = clock_.resume();
  if (length && plan_.on_one_host() && agent_.process() != 0)
    end_suspension(agent_.process(), *length);
  agent_.signal(SIGCONT);
  resume_descendants();
  signal_ranks(SIGCONT);
}

void Machine::on_message(std::optional<Message> message) {
  using enum Message::Kind;
  // A dying coordinator closes its sockets before the kernel gives its children away.
  for (const Instant end = Clock::now() + 5s;
       !message && ::getppid() == coordinator_ && is_ending(coordinator_) && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  clean_up_if_orphaned();
  link_has_ended_ |= !message;
  if (over_ || hub_is_replaced_) return;
  if (!message || message->kind == goodbye) return lose_hub();
  const bool stopping = state_ == State::stopping;
  verdict_.hear_hub(*message);
  if (message->kind == ready) {
    start_ranks();
  } else if (message->kind == fence && mpi_ && !stopping) {
    mpi_->finish_fence(std::move(message->body));
  } else if (message->kind == fence_broken && mpi_ && !stopping) {
    mpi_->finish_fence(std::nullopt);
  } else if (message->kind == name) {
    name_requests_.finish(*message);
  } else if (message->kind == absent_from_mpi && !stopping) {
    why_mpi_cannot_begin_ = message->as_failure().reason;
    check_mpi_can_begin();
  } else if (message->kind == team_news) {
    learn_of_team(message->as_team_news().fate);
  } else if (message->kind == stop && !stopping && message->as_failure().reason == called_off) {
    interrupt(message->status - exit_status::of_signal(0));
  } else if (message->kind == stop) {
    pass_stop_on(message->status);
    stop_for(message->as_failure());
  } else if (message->kind == verdict && stopping && message->status != 0) {
    cause_of_stop_ = message->as_failure().reason;
  }
}

void Machine::lose_hub() {
  verdict_.give_up_hub();
  if (state_ == State::stopping) return;
  hub_is_gone_ = true;
  if (mpi_) mpi_->finish_fence(std::nullopt);
  name_requests_.give_up();
  if (stops_at_failure() && !verdict_.hub_has_decided()) fail({.reason = "machine 0 is gone"});
  start_ranks();
}

/// A program behind a wrapper script gets its grace like any other, and a filter may finish.
bool Machine::spares_group(const Ending& ending) const {
  return state_ == State::stopping || alive_.contains(ending.process);
}

void Machine::on_ending(const Ending& ending) {
  if (ending.process == agent_.process()) return on_agent_ending(ending);
  const bool spared = (!ending.clean() || state_ == State::stopping) && spares_group(ending);
  const auto entry = alive_.extract(ending.process);
  if (!entry) return;
  RankProcess& rank = *entry.mapped();
  rank.process = 0;
  rank.ended_at = Clock::now();
  if (spared) rank.group = ending.process;
  if (state_ == State::stopping || stops_at_failure() || !rank.runs()) {
    return on_rank_ending(rank, ending);
  }
  rank.unsettled = ending;
  const auto force = [this, &rank, group = rank.group] { settle_by_force(rank, group); };
  if (was_asked_to_end(ending)) return clock_.after(plan_.grace(), force);
  await_last_words(rank, 0s, force);
}

void Machine::settle_by_force(RankProcess& rank, pid_t group) {
  if (rank.group != group || state_ == State::stopping) return;
  rank.signal(SIGKILL);
  settle(rank);
}

/// A wrapper that has died of the launcher's own signal has not failed.
void Machine::settle_before_stop() {
  for (RankProcess& rank : ranks_) {
    if (rank.unsettled && !(interrupted_ && was_asked_to_end(*rank.unsettled))) settle(rank);
  }
}

void Machine::settle(RankProcess& rank) {
  on_rank_ending(rank, *std::exchange(rank.unsettled, std::nullopt));
}

Failure Machine::failure_of(const RankProcess& rank, const Ending& ending) {
  const std::string who =
      plan_.runs_stewards() ? "the steward" : fmt::format("rank {}", rank.rank.value);
  Failure failure{ending.clean() ? exit_status::failed : ending.status(),
                  fmt::format("{} on machine {} {}", who, place_.id.value,
                              ending.clean() ? "left without MPI_Finalize" : ending.describe()),
                  rank.ended_at};
  const auto departure = agent_.departure_of(rank.slot, rank.rank, failure.at - exit_patience);
  if (departure) failure.at = std::min(failure.at, *departure);
  // No agent sees a rank of MPICH die, and its peers may abort before it is reaped. They can't have
  // caused this signal.
  if (!departure && rank.speaks_pmi && ending.status() == exit_status::of_signal(SIGKILL))
    failure.at -= exit_patience;
  return failure;
}

void Machine::on_rank_ending(RankProcess& rank, const Ending& ending) {
  rank.output.drain();
  rank.errors.drain();
  const bool in_mpi = mpi_ && mpi_->is_connected(rank.slot);
  const bool failed = !ending.clean() || in_mpi;
  rank.crashed = !ending.clean() && !was_killed(ending);
  team_notes_.read();
  if (!ending.clean() && is_expendable(rank) && state_ != State::stopping) close_run(rank);
  const bool restarts = !ending.clean() && (plan_.options.on_failure == FailurePolicy::restart ||
                                            replaces_for_team(rank));
  const Failure failure = failure_of(rank, ending);
  const bool counts = failed && !restarts && !rank.asked && !is_expendable(rank);
  const auto status = static_cast<std::uint16_t>(counts ? failure.status : 0);
  const wire::RankExit exit{rank.slot, ending.clean(), restarts, status};
  agent_.tell(exit);
  if (state_ == State::stopping) {
    if (failed && !rank.asked) note_during_stop(rank, failure);
    return end_after_last_words(rank);
  }
  if (!stops_at_failure()) rank.group = 0;
  if (!failed) return retire(rank, exit);
  // MPICH aborts a communicator of one by a plain exit, and never tells the other ranks.
  if (in_mpi && rank.speaks_pmi && ending.signal == 0 && !rank.asked) return fail(failure);

  switch (plan_.options.on_failure) {
    case FailurePolicy::rerun:
    case FailurePolicy::stop: return fail(failure);
    case FailurePolicy::carry_on:
      carry_on_after(failure, "; carrying on");
      return retire(rank, exit);
    case FailurePolicy::restart:
      if (const auto refusal = spend_restart(rank, failure)) return fail(*refusal);
      break;
    case FailurePolicy::recover:
      if (restarts) break;
      if (counts) {
        carry_on_after(failure, "");
      } else if (rank.team_fate != wire::TeamFate::running) {
        status_after_giving_up_ = failure.status;
      } else if (!rank.asked) {
        status_of_last_loss_ = failure.status;
        report(failure.reason + "; carrying on");
      }
      return retire(rank, exit);
  }
  report(failure.reason + "; restarting it");
  start_rank_soon(rank);
}

std::optional<Failure> Machine::spend_restart(RankProcess& rank, Failure failure) {
  if (rank.began_mpi || (mpi_ && mpi_->is_connected(rank.slot))) {
    failure.reason += ", and MPI cannot restart a rank";
  } else if (!rank.restarts.spend(Clock::now())) {
    failure.reason += ", and has used up its restarts";
  } else {
    return std::nullopt;
  }
  return failure;
}

/// The rank had not been asked to end, so it may have failed before whatever has stopped the job.
void Machine::note_during_stop(RankProcess& rank, const Failure& failure) {
  switch (plan_.options.on_failure) {
    case FailurePolicy::rerun:
    case FailurePolicy::stop: return note_further_cause(failure);
    case FailurePolicy::carry_on: return carry_on_after(failure, "");
    case FailurePolicy::recover: return report(failure.reason);
    case FailurePolicy::restart:
      if (const auto refusal = spend_restart(rank, failure)) return note_further_cause(*refusal);
      return report(failure.reason);
  }
}

void Machine::on_agent_ending(const Ending& ending) {
  const bool rejoins = ending.code == wire::rejoin_status;
  const auto job_ending = agent_.bury();
  if (job_ending && !rejoins) verdict_.hear_agent(*job_ending);
  if (state_ == State::lingering && (job_ending || rejoins || ending.clean())) await_verdict();
  // The order may have gone no further. The time for passing it on limits these replacements.
  if (is_passing_stop_on() && !ending.clean() && !rejoins && !job_ending) return replace_agent();
  Failure failure{
      ending.clean() ? exit_status::failed : ending.status(),
      fmt::format("the agent of machine {} {}", place_.id.value,
                  rejoins ? "was taken for older than an earlier start" : ending.describe())};
  if (stops_at_failure() && !rejoins) failure.at = agent_.earliest_death();
  if (std::exchange(agent_is_suspect_, false) && !ending.clean()) note_further_cause(failure);
  if (state_ == State::stopping || (state_ == State::lingering && ending.clean())) return;
  if (rejoins) {
    // Another start may have taken over from these ranks, so they must never reach the job again.
    signal_ranks(SIGKILL);
    if (state_ == State::running) {
      failure.reason += "; start this machine again with --rejoin";
      // A real machine's launcher asks for that with its status.
      if (recovers() && !plan_.on_one_host()) verdict_.note(failure);
      return recovers() ? withdraw_from_team(failure.reason) : fail(failure);
    }
  }
  // Other launchers may have exited with the hub's verdict already.
  const bool job_is_over = stops_at_failure() && verdict_.hub_has_decided();
  if (stops_at_failure() && !rejoins && !job_is_over) return fail(failure);
  if (rejoins || job_ending || job_is_over) return report(failure.reason + " after its last rank");
  if (!agent_restarts_.spend(Clock::now())) {
    failure.reason += ", and has used up its restarts";
    if (recovers()) return withdraw_from_team(failure.reason);
    // Nothing else may be able to carry the order to stop.
    if (gives_orders_through_agent()) replace_agent();
    return fail(failure);
  }
  report(failure.reason + "; replacing it");
  replace_agent();
}

/// Also after the last rank, as the agents may be all that tell the machines how the job has ended.
void Machine::replace_agent() {
  std::vector<wire::RankExit> over;
  for (const RankProcess& rank : ranks_) {
    if (rank.over) over.push_back(*rank.over);
  }
  if (output_is_lost_) over.push_back(lost_output);
  verdict_.inherit(agent_.team_news());
  const auto replaced = agent_.replace(over);
  if (replaced) return;
  if (!recovers() || state_ == State::stopping) return fail({.reason = replaced.error()});
  withdraw_from_team(fmt::format("machine {} has no agent: {}", place_.id.value, replaced.error()));
}

void Machine::retire(RankProcess& rank, const wire::RankExit& exit) {
  rank.over = exit;
  if (recovers()) learn_of_team(team_.fate);
  finish_watch_if_needless();
  if (mpi_ && !rank.began_mpi && why_mpi_cannot_begin_.empty()) {
    why_mpi_cannot_begin_ =
        fmt::format("rank {} on machine {} ended before MPI_Init, where others wait for it",
                    rank.rank.value, place_.id.value);
    tell_hub(Message::of(Message::Kind::absent_from_mpi, {0, why_mpi_cannot_begin_}));
  }
  check_mpi_can_begin();
  if (mpi_ && state_ == State::running) mpi_->lose_rank();
  if (mpi_ && !rank.began_mpi && state_ == State::running) tell_hub({Message::Kind::fence_broken});
  if (++retired_ < ranks_.size() || state_ == State::stopping) return;
  state_ = State::lingering;
  tell_hub({Message::Kind::fence_broken});
  await_last_output();
}

void Machine::on_mpi_beginning(MpiProtocol protocol, Rank rank) {
  if (protocol == MpiProtocol::pmi && plan_.options.mpi_transport == MpiTransport::orrery)
    return fail({.reason = "--mpi-transport orrery is not possible: this MPI is not Open MPI"});
  if (rank == Rank{0}) report(describe_mpi_transport(plan_, protocol));
  const auto process = std::ranges::find(ranks_, rank, &RankProcess::rank);
  if (process != ranks_.end()) {
    process->began_mpi = true;
    process->speaks_pmi = protocol == MpiProtocol::pmi;
    if (singletons_) singletons_->exempt(process->last_group);
  }
  finish_watch_if_needless();
  check_mpi_can_begin();
}

void Machine::check_mpi_can_begin() {
  const bool awaited = std::ranges::any_of(
      ranks_, [](const RankProcess& rank) { return !rank.over && rank.began_mpi; });
  if (awaited && !why_mpi_cannot_begin_.empty()) fail({.reason = why_mpi_cannot_begin_});
}

void Machine::signal_ranks(int number) const {
  for (const RankProcess& rank : ranks_) rank.signal(number);
}

}  // namespace orrery::launch
