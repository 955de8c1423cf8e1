// The policy `recover`: the job's fate is its team's. The ranks tell their launchers of that, which
// pass it on through the hub and through their agents.
//
// A process that fails before its team has ended is started again, or done without, and doesn't
// count against the job. The job succeeds if the team has finished, and no rank fails after that.
#include <csignal>

#include "launch/children.hpp"
#include "launch/machine.hpp"

namespace orrery::launch {

using wire::TeamFate;

namespace {

/// Once some process has given the team up, so many failures without a word from it show that none
/// is left. A rank that fails before its patience ends would never give up by itself.
constexpr int lonely_run_limit = 4;

}  // namespace

void Machine::introduce_team(const RankProcess& rank, bootstrap::Environment& environment) const {
  environment.remove(wire::team_notes_variable);
  environment.remove(wire::team_crashed_variable);
  if (rank.crashed) environment.set(wire::team_crashed_variable, "1");
  environment.set(wire::team_run_variable, std::to_string(rank.run));
  environment.set(wire::spare_machines_variable, std::to_string(plan_.options.spare_machines));
  environment.set(wire::abort_notes_variable, team_notes_.name());
  environment.set(wire::team_folder_variable, plan_.options.checkpoint_folder);
  environment.set(wire::team_grace_variable, std::to_string(plan_.grace() / 1ms));
  if (recovers()) environment.set(wire::team_notes_variable, team_notes_.name());
}

void Machine::on_abort(const wire::AbortNote& note) {
  const auto rank = std::ranges::find(ranks_, note.rank, &RankProcess::rank);
  if (!plan_.runs_stewards()) {
    fail(aborted_by(note.rank, note.code));
  } else if (!ranks_.front().asked) {
    // A steward takes any SIGTERM for the user's, also that for a straggler.
    fail({note.code, fmt::format("the last attempt has ended with status {}", note.code)});
  }
  // Its exit is no further failure.
  if (rank != ranks_.end()) ask_to_end(*rank, SIGTERM);
}

void Machine::on_team_note(const wire::TeamNote& note) {
  const auto rank = std::ranges::find(ranks_, note.rank, &RankProcess::rank);
  if (rank == ranks_.end()) return;
  if (note.has_met_team != 0) rank->lonely_runs = 0;
  if (note.fate == TeamFate::running) {
    if (note.text.front() != '\0' && !plan_.runs_stewards()) report(note.text.data());
    return;
  }
  if (note.fate != TeamFate::finished && !std::exchange(has_told_why_team_failed_, true)) {
    report(fmt::format("machine {} gives up: {}", place_.id.value,
                       plan_.runs_stewards() ? "too few machines can be reached for another attempt"
                                             : note.text.data()));
  }
  // The failure of a further team is one of a rank that has heard of the finish.
  rank->team_fate = std::max(rank->team_fate, note.fate);
  learn_of_team(note.fate);
}

void Machine::close_run(RankProcess& rank) {
  ++rank.run;
  ++rank.lonely_runs;
  team_notes_.read();
}

bool Machine::is_of_closed_run(const wire::TeamNote& note) const {
  const auto rank = std::ranges::find(ranks_, note.rank, &RankProcess::rank);
  return rank != ranks_.end() && rank->run != note.run;
}

void Machine::learn_of_team(TeamFate fate) {
  const auto does_last_work = [](const RankProcess& rank) {
    return rank.team_fate == TeamFate::finished && !rank.over;
  };
  const wire::TeamNews before = std::exchange(
      team_, {std::max(team_.fate, fate), std::ranges::any_of(ranks_, does_last_work)});
  if (team_ == before) return;
  agent_.tell(team_);
  tell_hub(Message::of(team_));
  if (team_.fate == before.fate) return;
  if (team_.fate >= TeamFate::failed)
    clock_.after(straggler_patience, [this] { end_stragglers(); });
  if (before.fate == TeamFate::running && !plan_.hosts_meeting()) keep_waking_stragglers(clock_);
}

void Machine::end_stragglers() {
  team_notes_.read();
  const TeamFate heard = team_.fate == TeamFate::finished ? team_.fate : TeamFate::given_up;
  for (RankProcess& rank : ranks_) {
    if (!rank.over && rank.team_fate < heard) ask_to_end(rank, SIGTERM);
  }
}

void Machine::keep_waking_stragglers(JobClock& clock) {
  clock.after(straggler_patience, [&clock] {
    wake_stopped_descendants();
    keep_waking_stragglers(clock);
  });
}

bool Machine::is_expendable(const RankProcess& rank) const {
  return recovers() && rank.team_fate != TeamFate::finished;
}

bool Machine::replaces_for_team(RankProcess& rank) {
  if (team_.fate == TeamFate::given_up && rank.lonely_runs >= lonely_run_limit) return false;
  return recovers() && team_.fate < TeamFate::failed && !has_withdrawn_from_team_ &&
         rank.team_fate == TeamFate::running && !rank.began_mpi &&
         rank.restarts.spend(Clock::now());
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
  if (auto failure = verdict_.failure()) return failure;
  if (team_.fate == TeamFate::finished) {
    if (coordinator_sees_whole_job() || !verdict_.has_lost_last_work(agent_.team_news())) {
      return std::nullopt;
    }
    return Failure{.reason = "a machine was lost after the team had finished, with ranks at work"};
  }
  if (has_withdrawn_from_team_) {
    return Failure{exit_status::of_signal(SIGKILL),
                   fmt::format("machine {} has left the job", place_.id.value)};
  }
  return Failure{team_.fate == TeamFate::running ? status_of_last_loss_ : status_after_giving_up_,
                 plan_.runs_stewards() ? "no attempt is known to have finished"
                                       : "the job has ended before any team has finished"};
}

}  // namespace orrery::launch
