#include "launch/machine.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "launch/mpi/open_mpi.hpp"
#include "launch/rank_environment.hpp"
#include "launch/signals.hpp"
#include "launch/turn.hpp"

namespace orrery::launch {
namespace {

constexpr Duration restart_pause = 100ms;

}  // namespace

Machine::Machine(const JobPlan& plan, const LocalMachine& place, Seat seat)
    : plan_(plan),
      place_(place),
      seat_(std::move(seat)),
      agent_(loop_, plan, place, seat_),
      agent_restarts_(plan.options.restarts_per_minute) {
  if (seat_.hub) {
    hub_.emplace(loop_, std::move(seat_.hub), [this](auto heard) { on_message(std::move(heard)); });
  }
  Rank rank;
  for (const wire::PeerId peer : seat_.table.ranks) {
    if (peer.machine == place.id) {
      ranks_.emplace_back(loop_, rank, peer.slot, plan.options.restarts_per_minute);
    }
    ++rank.value;
  }
}

void Machine::run() {
  const SignalWatcher signals(loop_, [this](int number) { on_signal(number); });
  start_agent();
  loop_.run_until([this] { return done(); });
  if (hub_) hub_->send({Message::Kind::goodbye});
  for (RankProcess& rank : ranks_) {
    rank.output.close();
    rank.errors.close();
  }
  ::_exit(status_);
}

void Machine::start_agent() {
  const Turn turn = Turn::at_spawning(place_.id.value);
  if (const auto started = agent_.start(); !started) return fail({.reason = started.error()});
  // Starting hundreds of agents can take longer than a lease, so each waits for the last.
  if (hub_ && plan_.on_one_host()) return hub_->send({Message::Kind::ready});
  loop_.post([this] { start_ranks(); });
}

Outcome<> Machine::start_pmix() {
  const auto fence = [this](std::vector<std::byte> part) {
    if (!hub_ || !hub_->socket()) return pmix_->finish_fence(std::nullopt);
    hub_->send({.kind = Message::Kind::fence, .body = std::move(part)});
  };
  const auto abort = [this](const Failure& failure) { fail(failure); };
  const auto connected = [this](Rank rank) { on_mpi_beginning(rank); };
  pmix_.emplace(loop_, seat_.table, plan_.secret, PmixServer::Host{fence, abort, connected});
  const std::filesystem::path folder = plan_.folder_of(place_.id);
  if (::mkdir(folder.c_str(), S_IRWXU) != 0) return system_failure("create " + folder.string());
  return pmix_->start(place_.id, folder, plan_.on_one_host());
}

void Machine::start_ranks() {
  agent_.release();
  const Turn turn = Turn::at_spawning(place_.id.value);
  if (!plan_.folder.empty()) {
    if (const auto started = start_pmix(); !started) return fail({.reason = started.error()});
  }
  for (RankProcess& rank : ranks_) start_rank(rank);
}

void Machine::start_rank(RankProcess& rank) {
  if (state_ != State::running) return;
  const auto output = rank.output.open();
  const auto errors = rank.errors.open();
  if (!output || !errors) return fail({.reason = output ? errors.error() : output.error()});
  auto environment = rank_environment(plan_, place_, seat_, rank.rank);
  if (pmix_) {
    const auto introduced = pmix_->introduce(rank.rank, environment);
    if (!introduced) return fail({.reason = introduced.error()});
  }
  const int input = rank.rank.value == 0 ? STDIN_FILENO : bootstrap::null_device;
  const auto process = bootstrap::spawn({.program = plan_.program,
                                         .arguments = plan_.options.command,
                                         .environment = std::move(environment),
                                         .descriptors = {input, output->get(), errors->get()},
                                         .cores = place_.cores.of_rank(rank.slot.value)});
  if (!process) return fail({exit_status::cannot_execute, process.error()});
  alive_[*process] = &rank;
  if (plan_.options.verbose)
    report(fmt::format("rank {} is process {}", rank.rank.value, *process));
}

void Machine::on_signal(int number) {
  if (number == SIGCHLD) {
    while (const auto ending = reap()) on_ending(*ending);
  } else if (number == SIGTSTP || number == SIGCONT) {
    // The agent too, or it would take its stopped ranks for dead.
    const int passed_on = number == SIGTSTP ? SIGSTOP : SIGCONT;
    agent_.signal(passed_on);
    signal_ranks(passed_on);
  } else if (!ends_job(number)) {
    signal_ranks(number);
  } else if (state_ == State::stopping) {
    signal_ranks(SIGKILL);
  } else {
    const Failure failure{
        exit_status::of_signal(number),
        fmt::format("the launcher of machine {} got {}", place_.id.value, describe_signal(number))};
    if (hub_ && !plan_.on_one_host() && plan_.options.on_failure == FailurePolicy::stop) {
      hub_->send(Message::stop(failure));
    }
    stop(failure.status, number);
  }
}

void Machine::on_message(std::optional<Message> message) {
  if (state_ == State::stopping) return;
  if (pmix_ && (!message || message->kind == Message::Kind::fence_broken)) {
    pmix_->finish_fence(std::nullopt);
  }
  if (!message) {
    if (!hub_said_goodbye_ && plan_.options.on_failure == FailurePolicy::stop) {
      fail({.reason = "machine 0 is gone"});
    }
  } else if (message->kind == Message::Kind::ready && plan_.on_one_host()) {
    start_ranks();
  } else if (message->kind == Message::Kind::fence && pmix_) {
    pmix_->finish_fence(std::move(message->body));
  } else if (message->kind == Message::Kind::goodbye) {
    hub_said_goodbye_ = true;
  } else if (message->kind == Message::Kind::stop) {
    if (!plan_.hosts_meeting()) report(message->as_failure().reason + "; stopping the job");
    stop(message->status, SIGTERM);
  }
}

void Machine::on_ending(const Ending& ending) {
  if (ending.process == agent_.process()) return on_agent_ending(ending);
  if (const auto entry = alive_.extract(ending.process)) on_rank_ending(*entry.mapped(), ending);
}

void Machine::on_rank_ending(RankProcess& rank, const Ending& ending) {
  rank.output.drain();
  rank.errors.drain();
  const bool restarts = !ending.clean() && plan_.options.on_failure == FailurePolicy::restart;
  const wire::RankExit exit{rank.slot, ending.clean(), restarts};
  agent_.tell(exit);
  if (state_ == State::stopping) {
    if (alive_.empty()) agent_.signal(SIGKILL);
    return;
  }
  const bool in_mpi = pmix_ && pmix_->is_connected(rank.slot);
  if (ending.clean() && !in_mpi) return retire(rank, exit);

  const Failure failure{
      ending.clean() ? exit_status::failed : ending.status(),
      fmt::format("rank {} on machine {} {}", rank.rank.value, place_.id.value,
                  ending.clean() ? "left without MPI_Finalize" : ending.describe())};
  switch (plan_.options.on_failure) {
    case FailurePolicy::stop: return fail(failure);
    case FailurePolicy::carry_on:
      report(failure.reason + "; carrying on");
      if (status_ == 0) status_ = failure.status;
      return retire(rank, exit);
    case FailurePolicy::restart:
      if (in_mpi) return fail({failure.status, failure.reason + ", and MPI cannot restart a rank"});
      if (!rank.restarts.spend(Clock::now())) {
        return fail({failure.status, failure.reason + ", and has used up its restarts"});
      }
      report(failure.reason + "; restarting it");
      return loop_.after(restart_pause, [this, &rank] { start_rank(rank); });
  }
}

void Machine::on_agent_ending(const Ending& ending) {
  agent_.bury();
  if (state_ == State::stopping || (state_ == State::lingering && ending.clean())) return;
  const bool rejoins = ending.code == wire::rejoin_status;
  const Failure failure{
      ending.clean() ? exit_status::failed : ending.status(),
      fmt::format("the agent of machine {} {}", place_.id.value,
                  rejoins ? "was taken for older than an earlier start" : ending.describe())};
  if (rejoins) {
    // Another start may have taken over from these ranks, so they must never reach the job again.
    signal_ranks(SIGKILL);
    if (state_ == State::running)
      return fail({failure.status, failure.reason + "; start this machine again with --rejoin"});
  }
  if (plan_.options.on_failure == FailurePolicy::stop && !rejoins) return fail(failure);
  if (state_ == State::lingering) return report(failure.reason + " after its last rank");
  if (!agent_restarts_.spend(Clock::now())) {
    return fail({failure.status, failure.reason + ", and has used up its restarts"});
  }
  report(failure.reason + "; replacing it");
  std::vector<wire::RankExit> over;
  for (const RankProcess& rank : ranks_) {
    if (rank.over) over.push_back(*rank.over);
  }
  if (const auto replaced = agent_.replace(over); !replaced) fail({.reason = replaced.error()});
}

void Machine::retire(RankProcess& rank, const wire::RankExit& exit) {
  rank.over = exit;
  check_mpi_can_begin();
  if (++retired_ < ranks_.size() || state_ == State::stopping) return;
  state_ = State::lingering;
  agent_.finish();
  if (hub_) hub_->send({Message::Kind::fence_broken});
}

void Machine::on_mpi_beginning(Rank rank) {
  if (rank == Rank{0}) report(describe_mpi_transport(plan_));
  const auto process = std::ranges::find(ranks_, rank, &RankProcess::rank);
  if (process != ranks_.end()) process->began_mpi = true;
  check_mpi_can_begin();
}

void Machine::check_mpi_can_begin() {
  const auto absent = std::ranges::find_if(
      ranks_, [](const RankProcess& rank) { return rank.over && !rank.began_mpi; });
  const bool awaited = std::ranges::any_of(
      ranks_, [](const RankProcess& rank) { return !rank.over && rank.began_mpi; });
  if (absent == ranks_.end() || !awaited) return;
  fail({.reason =
            fmt::format("rank {} on machine {} ended before MPI_Init, where others wait for it",
                        absent->rank.value, place_.id.value)});
}

void Machine::fail(const Failure& failure) {
  if (state_ == State::stopping) return;
  // The hub gives the reason once, however many of its launcher's machines fail.
  if (!plan_.hosts_meeting()) report(failure.reason + "; stopping the job");
  if (hub_) hub_->send(Message::stop(failure));
  stop(failure.status, SIGTERM);
}

void Machine::stop(int status, int signal_number) {
  state_ = State::stopping;
  if (status_ == 0) status_ = status;
  if (alive_.empty()) return agent_.signal(SIGKILL);
  signal_ranks(signal_number);
  signal_ranks(SIGCONT);
  loop_.after(plan_.grace(), [this] { signal_ranks(SIGKILL); });
}

void Machine::signal_ranks(int number) const {
  for (const auto& [process, rank] : alive_) {
    // To its group, which reaches a program behind a wrapper script, unless it has left that.
    ::kill(::getpgid(process) == process ? -process : process, number);
  }
}

bool Machine::done() const {
  return state_ != State::running && alive_.empty() && agent_.process() == 0;
}

}  // namespace orrery::launch
