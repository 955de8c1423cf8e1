// The policy `recover`: the job's fate is its team's, which the ranks tell of through a pipe.
//
// A process that fails before its team has ended is started again, or done without, and doesn't
// count against the job. The job succeeds if the team has finished, and no rank fails after that.
#include <fcntl.h>

#include <csignal>

#include "launch/machine.hpp"

namespace orrery::launch {
namespace {

/// Ranks pass the end of their team on for this long. One that hasn't heard by then never will.
constexpr Duration straggler_patience = 5s;

}  // namespace

Outcome<> Machine::listen_for_team_notes() {
  return create_pipe(O_NONBLOCK).map([this](PipeEnds pipe) {
    team_notes_ = std::move(pipe);
    loop_.watch(team_notes_.read, [this] { read_team_notes(); });
  });
}

/// A path reaches a program also behind a wrapper that closes the descriptors that it inherits.
void Machine::introduce_team(bootstrap::Environment& environment) const {
  environment.remove(wire::team_notes_variable);
  environment.set(wire::spare_machines_variable, std::to_string(plan_.options.spare_machines));
  if (!recovers()) return;
  environment.set(wire::team_notes_variable,
                  fmt::format("/proc/{}/fd/{}", ::getpid(), team_notes_.write.get()));
}

void Machine::read_team_notes() {
  using enum wire::TeamNote::Kind;
  wire::TeamNote note;
  while (team_notes_.read && ::read(team_notes_.read.get(), &note, sizeof(note)) == sizeof(note)) {
    note.text.back() = '\0';
    const auto rank = std::ranges::find(ranks_, note.rank, &RankProcess::rank);
    if (rank == ranks_.end()) continue;
    if (note.kind == recovered) {
      report(note.text.data());
      continue;
    }
    rank->team_ending = note.kind;
    if (note.kind == finished) {
      if (!team_has_finished_) tell_hub({Message::Kind::team_finished});
      on_team_finished();
    } else if (!std::exchange(has_told_why_team_failed_, true)) {
      report(fmt::format("machine {} gives up: {}", place_.id.value, note.text.data()));
    }
  }
}

void Machine::on_team_finished() {
  if (std::exchange(team_has_finished_, true)) return;
  clock_.after(straggler_patience, [this] {
    read_team_notes();
    for (RankProcess& rank : ranks_) {
      if (!rank.over && is_expendable(rank)) ask_to_end(rank, SIGTERM);
    }
  });
}

bool Machine::is_expendable(const RankProcess& rank) const {
  return recovers() && rank.team_ending != wire::TeamNote::Kind::finished;
}

bool Machine::replaces_for_team(RankProcess& rank) {
  return recovers() && !team_has_finished_ && !has_withdrawn_from_team_ && !rank.team_ending &&
         !rank.began_mpi && rank.restarts.spend(Clock::now());
}

void Machine::lose_unstarted(RankProcess& rank, const Failure& failure) {
  if (rank.last_group != 0 && replaces_for_team(rank)) return start_rank_soon(rank);
  report(fmt::format("{}; carrying on without rank {} on machine {}", failure.reason,
                     rank.rank.value, place_.id.value));
  status_of_last_loss_ = failure.status;
  const wire::RankExit exit{rank.slot};
  agent_.tell(exit);
  retire(rank, exit);
}

void Machine::withdraw_from_team(const std::string& reason) {
  report(reason + "; carrying on without that machine");
  has_withdrawn_from_team_ = true;
  signal_ranks(SIGKILL);
}

std::optional<Failure> Machine::team_failure() const {
  if (auto failure = verdict_.failure(); failure || team_has_finished_) return failure;
  if (has_withdrawn_from_team_) {
    return Failure{exit_status::of_signal(SIGKILL),
                   fmt::format("machine {} has left the job", place_.id.value)};
  }
  return Failure{status_of_last_loss_, "the job has ended before any team has finished"};
}

}  // namespace orrery::launch
