#include "team/protocol/proposer.hpp"

#include <algorithm>

namespace orrery::team {

void Proposer::lead(Ballot ballot, Ending obstacle) {
  led_at_ = environment_.now;
  promises_.clear();
  answering_machines_.clear();
  suspect_lists_.clear();
  begin({.phase = Phase::prepare, .ballot = ballot, .obstacle = obstacle},
        environment_.all_ranks());
}

void Proposer::announce(Ballot ballot) {
  begin({.phase = Phase::decide, .ballot = ballot}, environment_.view->members);
}

void Proposer::stop() {
  sweep_.reset();
  promises_.clear();
  own_request_.reset();
}

std::optional<Ballot> Proposer::ballot() const {
  if (!sweep_ || sweep_->request().phase == Phase::decide) return std::nullopt;
  return sweep_->request().ballot;
}

std::optional<Phase> Proposer::phase() const {
  return sweep_ ? std::optional(sweep_->request().phase) : std::nullopt;
}

std::optional<Rank> Proposer::waiting_voter() const {
  if (phase() != Phase::prepare || environment_.now < sweep_->started() + wait_for_suspects)
    return std::nullopt;
  for (const auto& [rank, promise] : promises_) {
    if (rank == environment_.self.rank || promise.is_leaving) continue;
    if (environment_.view->names(rank, promise.token) && !environment_.suspects(rank)) return rank;
  }
  return std::nullopt;
}

void Proposer::hear(SweepReply reply) {
  if (!sweep_ || reply.ballot != sweep_->request().ballot) return;
  if (reply.phase != sweep_->request().phase) return;
  for (Promise& promise : reply.promises) {
    const Rank rank = promise.rank;
    if (sweep_->note_answer(rank)) {
      if (environment_.view->names(rank, promise.token)) count_vote(rank);
    } else if (promises_[rank].token != promise.token) {
      continue;
    }
    answering_machines_.insert(promise.machine);
    suspect_lists_.insert(promise.silent);
    promises_[rank] = std::move(promise);
  }
  for (const Rank rank : reply.acks) {
    if (sweep_->note_answer(rank)) count_vote(rank);
  }
}

void Proposer::note_leaver(Rank rank, Token token) {
  const auto found = promises_.find(rank);
  if (found != promises_.end() && found->second.token == token) found->second.is_leaving = true;
}

void Proposer::tick() {
  if (!sweep_) return;
  const bool late = sweep_->is_over();
  switch (sweep_->request().phase) {
    case Phase::prepare:
      if (has_quorum()) ask_for_suspects();
      if (has_quorum() && has_waited_enough()) return propose();
      if (late) return fail(has_quorum() ? Ending::too_few_members : Ending::no_quorum);
      break;
    case Phase::accept:
      if (has_quorum()) {
        chosen_ = sweep_->request();
        return stop();
      }
      if (late) return fail(Ending::no_quorum);
      break;
    case Phase::decide:
      if (late || votes_ == environment_.view->members.size()) return stop();
      break;
  }
  sweep_->tick();
}

Instant Proposer::deadline() const {
  if (!sweep_) return never;
  return std::min(sweep_->deadline(),
                  environment_.now < suspects_awaited_until_ ? suspects_awaited_until_ : never);
}

void Proposer::begin(SweepRequest request, std::vector<Rank> targets) {
  votes_ = 0;
  first_has_voted_ = has_asked_for_suspects_ = false;
  suspects_awaited_until_ = environment_.now + wait_for_suspects;
  own_request_ = request;
  sweep_.emplace(environment_, std::move(request), std::move(targets), environment_.now - led_at_);
}

void Proposer::count_vote(Rank rank) {
  ++votes_;
  first_has_voted_ |= rank == environment_.view->members.front();
}

bool Proposer::has_quorum() const {
  return environment_.view->is_quorum(votes_, first_has_voted_);
}

/// Leases run out up to half a second apart, so the leader takes others' word for a silent machine.
/// It doesn't take that of a member who suspects a machine that answers.
std::set<int> Proposer::lost_to_others() const {
  const auto machine_of = [&](Rank rank) { return environment_.machine_of(rank); };
  const auto answers = [&](Rank rank) { return answering_machines_.contains(machine_of(rank)); };
  std::set<int> machines;
  for (const std::vector<Rank>& suspects : suspect_lists_) {
    if (std::ranges::any_of(suspects, answers)) continue;
    for (const Rank rank : suspects) machines.insert(machine_of(rank));
  }
  return machines;
}

bool Proposer::misses_only_suspects() const {
  const std::set<int> silent = environment_.view->number > 0 ? lost_to_others() : std::set<int>();
  return std::ranges::all_of(sweep_->targets(), [&](Rank rank) {
    return sweep_->has_answered(rank) || environment_.suspects(rank) ||
           silent.contains(environment_.machine_of(rank));
  });
}

/// Once only suspects are missing, they get one round trip through a relay, with time to spare. A
/// leader whose last ballot has come to nothing without them gives them the longest wait.
void Proposer::ask_for_suspects() {
  if (has_asked_for_suspects_ || !misses_only_suspects()) return;
  has_asked_for_suspects_ = true;
  sweep_->ask_through_relays();
  if (sweep_->request().obstacle != Ending::no_quorum) return;
  const Duration wait =
      shortest_wait_for_suspects + 2 * (sweep_->last_answer_at() - sweep_->started());
  suspects_awaited_until_ = std::min(suspects_awaited_until_, environment_.now + wait);
}

/// A process that is left out costs the team its slot and its copies, so the leader doesn't go
/// ahead with the first quorum. The first view waits longest, since processes start slowly.
bool Proposer::has_waited_enough() const {
  const bool late = environment_.view->number == 0
                        ? environment_.now - founded_ >= environment_.patience / 2
                        : sweep_->is_over();
  if (environment_.now >= suspects_awaited_until_) return late || misses_only_suspects();
  return std::ranges::all_of(sweep_->targets(),
                             [&](Rank rank) { return sweep_->has_answered(rank); });
}

void Proposer::propose() {
  const View& view = *environment_.view;
  Ballot highest;
  PackedView proposal;
  std::vector<Rank> targets;
  std::vector<Rank> outsiders;
  for (const auto& [rank, promise] : promises_) {
    targets.push_back(rank);
    if (!view.names(rank, promise.token)) {
      outsiders.push_back(rank);
      continue;
    }
    if (promise.accepted && promise.accepted_in > highest) {
      highest = promise.accepted_in;
      proposal = promise.accepted;
    }
  }
  if (!proposal) {
    std::erase_if(promises_, [](const auto& entry) { return entry.second.is_leaving; });
    auto planned =
        plan_successor(view, promises_, view.number == 0 ? environment_.shape : view.shape);
    if (!planned) return fail(planned.error());
    if (hopes_for_better_than(**planned)) return fail(Ending::running);
    proposal = pack(**planned, &view);
  }
  promises_.clear();
  begin({.phase = Phase::accept, .ballot = sweep_->request().ballot, .proposal = proposal},
        std::move(targets));
  // They only learn the proposal. But one of them may have been the only way to a voter.
  for (const Rank rank : outsiders) sweep_->add_relay(rank);
}

/// No plan avoids a path within a machine, so that member would revoke one view after another until
/// it has heard of its neighbour's return. A newcomer gets one try, as that news usually comes
/// first.
bool Proposer::has_stale_suspicion() const {
  return std::ranges::any_of(promises_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.suspects, [&](Rank suspect) {
      return environment_.layout().distance(entry.first, suspect) == 1 &&
             promises_.contains(suspect) && !promises_.at(suspect).is_newcomer;
    });
  });
}

bool Proposer::hopes_for_better_than(const View& planned) {
  const auto works = [&](Rank rank) { return planned.has_participant(rank); };
  const bool lacks_room = planned.members.size() < planned.entries.size() &&
                          std::ranges::any_of(planned.cramped, works);
  if (!planned.lacks_copies && !lacks_room && !has_stale_suspicion()) return false;
  const std::uint32_t view = environment_.view->number;
  if (std::exchange(hopeful_in_, view) != view) {
    hopeful_until_ = environment_.now + std::min(wait_for_copies, environment_.patience / 8);
  }
  return environment_.now < hopeful_until_;
}

void Proposer::fail(Ending obstacle) {
  failure_ = obstacle;
  stop();
}

}  // namespace orrery::team
