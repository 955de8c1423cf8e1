#include "team/protocol/member.hpp"

namespace orrery::team {

Member::Member(Environment environment) : environment_(std::move(environment)) {
  term_.waiting_since = term_.hello_at = environment_.now;
  has_been_member_ = environment_.is_member();
  election_.open();
}

void Member::receive(Rank from, Message message) {
  if (has_left_) return;
  if (auto* probe = std::get_if<Probe>(&message.body)) return hear(from, std::move(*probe));
  if (const auto* leaving = std::get_if<Leaving>(&message.body)) return hear(from, *leaving);
  if (outcome_ == Ending::running && message.view > view()->number && learn_from(from, message)) {
    return;
  }
  if (const auto* ended = std::get_if<Ended>(&message.body)) hear(from, *ended);
  if (outcome_ != Ending::running) {
    if (flood_) flood_->hear(from, message);
  } else if (message.view < view()->number) {
    // A late reply needs no answer, since its sender is told of the view with all the others.
    if (!std::holds_alternative<SweepReply>(message.body)) tell_of_view(from);
  } else if (message.view > view()->number) {
    environment_.send(from, Hello{environment_.self.token});
    if (std::holds_alternative<SweepRequest>(message.body)) early_ = {from, std::move(message)};
  } else {
    std::visit([&](auto& body) { hear(from, std::move(body)); }, message.body);
  }
}

/// Once a ballot's proposal is chosen, every later ballot proposes the same. An earlier one may
/// not.
bool Member::learn_from(Rank from, const Message& message) {
  const auto* catch_up = std::get_if<CatchUp>(&message.body);
  const auto* request = std::get_if<SweepRequest>(&message.body);
  const bool has_decided = request != nullptr && request->phase == Phase::decide &&
                           message.view == view()->number + 1 && term_.accepted &&
                           term_.accepted_in >= request->ballot;
  if (catch_up == nullptr && !has_decided) return false;
  SharedView later =
      environment_.host.unpack(has_decided ? term_.accepted : catch_up->view, view());
  if (!later || later->number != message.view) return false;
  adopt(std::move(later), [&] {
    if (has_decided) return hear(from, *request);
    term_.packed = catch_up->view;
    if (environment_.layout().distance(environment_.self.rank, from) == 1) return;
    // The others of a machine that has returned have asked this process.
    for (const Rank rank : environment_.reachable(environment_.neighbours())) {
      if (rank > environment_.self.rank && !view()->has_member(rank)) tell_of_view(rank);
    }
  });
  return true;
}

void Member::tell_of_view(Rank rank) {
  if (!term_.packed) term_.packed = pack(*view());
  environment_.send(rank, CatchUp{term_.packed});
}

void Member::suspect(Rank rank) {
  term_.saw_fault = true;
  if (rank != environment_.self.rank && !environment_.suspects(rank)) {
    environment_.suspected[rank.value] = true;
    ++suspect_count_;
    note_lost_bystander(rank);
    if (is_bystander() && view()->has_participant(rank)) term_.lost_participants.insert(rank);
    // Until the base is in place, any member may be the source of a shard.
    const bool matters = view()->has_participant(rank) ||
                         (view()->has_member(rank) && checkpoints_.confirmed_sequence() == 0);
    if (matters && environment_.is_participant()) {
      flaps_.note_loss(rank, checkpoints_.confirmed().id);
    }
    election_.depose(rank);
    election_.reconsider();
  }
  if (revoked() || !environment_.is_participant()) return;
  if (view()->has_participant(rank) || checkpoints_.awaits(rank)) revoke();
}

void Member::trust(Rank rank) {
  if (!environment_.suspects(rank)) return;
  term_.saw_fault = true;
  environment_.suspected[rank.value] = false;
  --suspect_count_;
  term_.newly_lost.erase(rank);
  election_.reconsider();
  if (view()->has_participant(rank)) note_mended_path();
}

void Member::note_mended_path() {
  asked_for_repair_in_ = 0;
  if (is_bystander() && wants_repair()) term_.hello_at = environment_.now;
}

void Member::note_lost_bystander(Rank rank) {
  if (view()->has_member(rank) && !view()->has_participant(rank) &&
      term_.newly_lost.size() < suspect_limit) {
    term_.newly_lost.emplace(rank, environment_.now);
  }
}

void Member::ask_for_repairs() {
  for (const auto& [rank, lost_at] : term_.newly_lost) {
    // A path that flaps is lost for only a moment each time.
    const bool stays_lost = environment_.now - lost_at >= hello_interval;
    checkpoints_.ask_for(stays_lost ? Repair::urgent : Repair::routine);
  }
  for (const auto& [rank, token] : leavers_) {
    if (!view()->names(rank, token)) continue;
    checkpoints_.ask_for(Repair::urgent);
    // It may have been given work for a promise that it made just before it left.
    if (view()->has_participant(rank)) revoke();
  }
}

void Member::revoke() {
  if (environment_.is_member()) freeze();
}

void Member::note_shortage() {
  proposer_.stop();
  relay_.clear();
  if (outcome_ != Ending::running || !environment_.is_member()) return;
  freeze();
  election_.open();
  election_.back_off(Ending::running);
}

void Member::leave() {
  if (outcome_ != Ending::running) return;
  leaves_by_ = environment_.now + phase_limit;
  announce_leave();
}

/// Nobody is told of a clean leave. So the others would wait for this process if it led a ballot,
/// and keep it as a voter. Several are told, as those may be about to go too.
void Member::announce_leave() {
  has_left_ =
      !environment_.is_member() || view()->duties[environment_.self.rank.value].slot != no_slot;
  const auto tell_some = [this](const std::vector<Rank>& ranks, auto news) {
    std::vector<Rank> others = environment_.reachable(ranks);
    std::erase(others, environment_.self.rank);
    others.resize(std::min(others.size(), leavers_audience));
    for (const Rank other : others) environment_.send(other, news);
  };
  tell_some(view()->number == 0 ? view()->members : view()->participants,
            Leaving{environment_.self.token});
  if (!environment_.is_participant()) return;
  freeze();
  tell_some(view()->members, Revoke{});
}

/// One process decides this for all, so that those who have gone always leave a quorum behind.
void Member::release_leavers() {
  if (view()->number == 0) return release_founders();
  if (revoked() || view()->participants.empty()) return;
  if (view()->participants.front() != environment_.self.rank) return;
  for (const auto& [rank, token] : leavers_) {
    if (!view()->names(rank, token) || !term_.released.insert(rank).second) continue;
    if (!outlive_any_machine(environment_.reachable(staying_members()))) return revoke();
    environment_.send(rank, Released{});
  }
}

/// Leavers need not wait for a first view for which too few members stay.
void Member::release_founders() {
  if (leavers_.empty() && !is_leaving()) return;
  if (staying_members().size() >= environment_.shape.fewest_slots) return;
  for (const auto& [rank, token] : leavers_) {
    if (term_.released.insert(rank).second) environment_.send(rank, Released{});
  }
  has_left_ = is_leaving();
}

/// Leavers wait on only for a leader that stays, and a member that stays stands only once its
/// leader has long been silent. So a leaver that can't found the team at once asks such a member to
/// lead.
void Member::hand_over_founding() {
  if (view()->number > 0 || !is_leaving() || environment_.now < term_.hand_over_at) return;
  const std::optional<Rank> heir = proposer_.waiting_voter();
  if (!heir) return;
  term_.hand_over_at = environment_.now + repeat_interval;
  environment_.send(*heir, Leaving{environment_.self.token});
  environment_.send(*heir, Revoke{});
}

std::vector<Rank> Member::staying_members() const {
  std::vector<Rank> members = view()->members;
  std::erase_if(members, [this](Rank rank) {
    if (rank == environment_.self.rank) return is_leaving();
    return leavers_.contains(rank) && view()->names(rank, leavers_.at(rank));
  });
  return members;
}

bool Member::outlive_any_machine(const std::vector<Rank>& voters) const {
  std::map<int, std::size_t> votes_by_machine;
  for (const Rank voter : voters) ++votes_by_machine[environment_.machine_of(voter)];
  const Rank first = view()->members.front();
  const bool first_votes = std::ranges::binary_search(voters, first);
  return std::ranges::all_of(votes_by_machine, [&](const auto& lost) {
    const auto& [machine, votes] = lost;
    return view()->is_quorum(voters.size() - votes,
                             first_votes && machine != environment_.machine_of(first));
  });
}

void Member::tick() {
  has_left_ |= environment_.now >= leaves_by_;
  if (early_ && early_->second.view <= view()->number) {
    auto [from, request] = *std::exchange(early_, {});
    if (request.view == view()->number) receive(from, std::move(request));
  }
  if (has_left_) return;
  if (outcome_ == Ending::running && checkpoints_.confirmed().label.last) end(Ending::finished);
  if (outcome_ == Ending::running && environment_.now >= out_of_patience_at()) end(term_.obstacle);
  if (outcome_ == Ending::running) {
    if (checkpoints_.confirmed_sequence() > 1) flaps_.note_progress();
    ask_for_repairs();
    release_leavers();
    if (checkpoints_.is_paused() && environment_.now >= pause_ends_at_) give_up_pause();
    checkpoints_.allow_change(wants_pause());
    if (checkpoints_.mislabelled() || checkpoints_.incomplete() || checkpoints_.repair_is_due() ||
        checkpoints_.change_is_due()) {
      revoke();
    }
    checkpoints_.tick();
    relay_.tick();
    drive_proposer();
    hand_over_founding();
  }
  if (outcome_ == Ending::running && environment_.now >= hello_due_at()) {
    revoked() || is_bystander() ? say_hello() : greet_outsiders();
  }
  if (outcome_ == Ending::running && probes()) flaps_.send_due_probes();
  begin_flood();
  if (flood_) flood_->tick();
}

Instant Member::deadline() const {
  if (has_left_) return never;
  if (outcome_ != Ending::running) return flood_ ? flood_->deadline() : never;
  return std::min({checkpoints_.deadline(), relay_.deadline(), election_.deadline(),
                   proposer_.deadline(), out_of_patience_at(), hello_due_at(), leaves_by_,
                   probes() ? flaps_.next_probe_at() : never,
                   checkpoints_.is_paused() ? pause_ends_at_ : never});
}

bool Member::may_leave() const {
  return outcome_ != Ending::running && (!flood_ || flood_->done());
}

void Member::hear(Rank /*from*/, const SweepRequest& request) {
  relay_.forward(request, [&] { return answer(request); });
}

void Member::hear(Rank from, SweepReply reply) {
  if (reply.path.size() > 1) return relay_.collect(from, std::move(reply));
  if (proposer_.ballot() && reply.refused_for > *proposer_.ballot()) {
    proposer_.stop();
    election_.yield_to(reply.refused_for);
  }
  proposer_.hear(std::move(reply));
}

void Member::hear(Rank from, Revoke /*revoke*/) {
  revoke();
  if (view()->number == 0 && leavers_.contains(from)) election_.take_over_from(from);
  election_.depose(from);
}

void Member::hear(Rank /*from*/, const CatchUp& /*catch_up*/) {}

void Member::hear(Rank from, Hello hello) {
  if (revoked() || !environment_.is_participant()) return;
  // A member that died just after its promise may have been replaced before this view began, and
  // then no failure detector speaks of it again.
  if (view()->has_member(from) && !view()->names(from, hello.token)) {
    term_.saw_fault = true;
    if (view()->has_participant(from) || checkpoints_.confirmed_sequence() == 0) return revoke();
  }
  const bool may_repair =
      hello.repair == Repair::urgent ||
      (hello.repair == Repair::routine && environment_.now - term_.waiting_since > flap_memory);
  if (environment_.is_stateless && may_repair) {
    term_.saw_fault = true;
    return revoke();
  }
  checkpoints_.ask_for(hello.repair);
  if (hello.trial != untried) lookout_.hear(Paces{.trials = {{from, hello.trial}}});
  environment_.send(from, Confirmed{.sequence = checkpoints_.confirmed_sequence(),
                                    .asks_for_trial = lookout_.concern() != Concern::none});
}

void Member::hear(Rank from, const Ready& ready) {
  checkpoints_.hear(from, ready);
}

void Member::hear(Rank from, Confirmed confirmed) {
  if (is_bystander()) {
    term_.contact = from;
    term_.lost_participants.clear();
    if (confirmed.asks_for_trial && environment_.is_member()) lookout_.ask_for_trial();
    // As at a participant, the patience begins only once a silence is no longer harmless.
    term_.waiting_since = environment_.now + phase_limit;
  }
  checkpoints_.hear(confirmed);
}

void Member::hear(Rank /*from*/, Ended ended) {
  if (outcome_ == Ending::running) end(ended.outcome, ended.finished_in);
}

void Member::hear(Rank /*from*/, Skipped skipped) {
  checkpoints_.hear(skipped);
}

void Member::hear(Rank from, Probe probe) {
  if (flaps_.hear(from, std::move(probe))) note_mended_path();
}

void Member::hear(Rank from, Leaving leaving) {
  leavers_[from] = leaving.token;
  term_.released.erase(from);
}

void Member::hear(Rank /*from*/, Released /*released*/) {
  has_left_ = is_leaving();
}

void Member::hear(Rank from, Alert alert) {
  if (alert.concern == Concern::failed_pause) checkpoints_.end_pause();
  lookout_.hear(from, alert);
}

/// The acceptor of Paxos.
SweepReply Member::answer(const SweepRequest& request) {
  SweepReply reply{.phase = request.phase, .ballot = request.ballot};
  if (request.phase == Phase::decide) {
    reply.acks = {environment_.self.rank};
    return reply;
  }
  freeze();
  if (environment_.is_member() && request.ballot < term_.promised) {
    reply.refused_for = term_.promised;
    return reply;
  }
  term_.promised = request.ballot;
  if (proposer_.ballot() && *proposer_.ballot() < request.ballot) proposer_.stop();
  election_.follow(request.ballot);
  if (environment_.is_member() && request.ballot.leader != environment_.self.rank) {
    term_.hello_at = environment_.now + phase_limit;
  }
  // A leader with a slot would have gone at once if it were leaving, so it needs this vote to go
  // on. Before the first view nobody has a slot, and the patience bounds the wait.
  const Rank leader = request.ballot.leader;
  const bool awaits_start =
      view()->number == 0 && leader != environment_.self.rank && !leavers_.contains(leader);
  if (is_leaving() && (awaits_start || view()->duties[leader.value].slot != no_slot)) {
    leaves_by_ = environment_.now + leavers_wait_for_ballot;
  }
  if (request.obstacle != Ending::no_quorum) term_.obstacle = request.obstacle;

  if (request.phase == Phase::prepare) {
    if (auto own = promise()) reply.promises.push_back(std::move(*own));
  } else {
    term_.accepted_in = request.ballot;
    term_.accepted = request.proposal;
    if (environment_.is_member()) reply.acks = {environment_.self.rank};
  }
  return reply;
}

std::optional<Promise> Member::promise() {
  const std::optional<Address> address = environment_.host.next_address();
  if (!address) return std::nullopt;
  const auto& [rank, token, rack, checkpoint_bytes, follows_crash, lost_at_start] =
      environment_.self;
  Promise promise{.rank = rank,
                  .token = token,
                  .address = *address,
                  .machine = environment_.machine_of(rank),
                  .rack = rack,
                  .checkpoint_bytes = checkpoint_bytes,
                  .accepted_in = term_.accepted_in,
                  .accepted = term_.accepted,
                  .agreed = term_.agreed,
                  .suspects = main_suspects(),
                  .cramped = {term_.cramped.begin(), term_.cramped.end()},
                  .saw_fault = term_.saw_fault,
                  .is_newcomer = !has_been_member_,
                  .follows_crash = follows_crash,
                  .is_leaving = is_leaving(),
                  .lost_at_start = lost_at_start};
  std::ranges::copy_if(promise.suspects, std::back_inserter(promise.silent), [&](Rank suspect) {
    return environment_.reachable(environment_.layout().ranks_on(environment_.machine_of(suspect)))
        .empty();
  });
  checkpoints_.describe(promise);
  flaps_.describe(promise);
  if (checkpoints_.change_is_due()) lookout_.describe(promise);
  term_.suspected_at_promise = environment_.suspected;
  return promise;
}

/// A cut that the limit hides from one leader revokes the next view. The ranks that are dead are
/// no participants of that one, so the cut comes to the front.
std::vector<Rank> Member::main_suspects() const {
  std::vector<Rank> suspects;
  if (suspect_count_ == 0) return suspects;
  std::set<int> machines;
  const auto add = [&](const std::vector<Rank>& ranks) {
    for (const Rank rank : ranks) {
      if (!environment_.suspects(rank) || suspects.size() == suspect_limit) continue;
      if (machines.insert(environment_.machine_of(rank)).second) suspects.push_back(rank);
    }
  };
  add(view()->participants);
  add(view()->members);
  add(environment_.all_ranks());
  return suspects;
}

void Member::adopt(SharedView view, const std::function<void()>& pass_on) {
  freeze();
  std::vector<bool> was_suspected = term_.suspected_at_promise;
  was_suspected.resize(environment_.suspected.size());
  // Nothing needs memory from here until the checkpoints have been reset.
  environment_.view = std::move(view);
  has_been_member_ |= environment_.is_member();
  if (environment_.is_member() && !is_needed()) asked_for_repair_in_ = 0;
  term_ = {.agreed = environment_.view->agreed,
           .waiting_since = environment_.now,
           .hello_at = environment_.now};
  election_.close();
  proposer_.stop();
  relay_.clear();
  checkpoints_.reset();
  lookout_.reset();
  if (environment_.view->outcome != Ending::running) return end(environment_.view->outcome);
  if (is_leaving() && !environment_.is_member()) has_left_ = true;

  pass_on();
  if (!environment_.host.enter_view(environment_.view, environment_.is_member())) {
    term_.saw_fault = true;
    return election_.open();
  }
  checkpoints_.start();
  if (is_leaving() && !has_left_) announce_leave();
  if (suspect_count_ == 0) return;
  for (const Rank member : environment_.view->members) {
    if (!environment_.suspects(member)) continue;
    const bool is_news = !was_suspected[member.value];
    if (is_news) note_lost_bystander(member);
    // An old cut that the view avoids is no fault of this view, and must not excuse its failure.
    if (is_news || works_with(member)) suspect(member);
  }
}

bool Member::works_with(Rank other) const {
  if (environment_.is_participant() && view()->has_participant(other)) return true;
  const Rank self = environment_.self.rank;
  return std::ranges::any_of(view()->transfers, [&](const Transfer& transfer) {
    return (transfer.from == self && transfer.to == other) ||
           (transfer.from == other && transfer.to == self);
  });
}

void Member::freeze() {
  if (revoked()) return;
  checkpoints_.freeze();
  environment_.host.leave_view();
  term_.waiting_since = environment_.now;
  if (environment_.is_member()) term_.hello_at = environment_.now + phase_limit;
  election_.open();
}

void Member::end(Ending outcome) {
  end(outcome, outcome == Ending::finished ? checkpoints_.confirmed().id.view : 0);
}

void Member::end(Ending outcome, std::uint32_t finished_in) {
  freeze();
  outcome_ = outcome;
  finished_in_ = finished_in;
  begin_flood();
}

/// It is tried again if it finds no memory.
void Member::begin_flood() {
  if (is_agreed(outcome_) && !flood_) flood_.emplace(environment_, Ended{outcome_, finished_in_});
}

/// The first prepare may wait for seconds, and a leaver that got a slot would go without a vote.
void Member::note_founders_that_leave() {
  for (const auto& [rank, token] : leavers_) proposer_.note_leaver(rank, token);
  if (is_leaving()) proposer_.note_leaver(environment_.self.rank, environment_.self.token);
}

void Member::drive_proposer() {
  if (const auto ballot = election_.tick()) proposer_.lead(*ballot, term_.obstacle);
  while (outcome_ == Ending::running) {
    if (const auto request = proposer_.take_own_request()) {
      hear(environment_.self.rank, answer(*request));
    }
    const auto before = proposer_.phase();
    if (before == Phase::prepare && view()->number == 0) note_founders_that_leave();
    proposer_.tick();
    if (const auto obstacle = proposer_.take_failure()) {
      // Members that give up take the quorum with them, which must not hide why they did.
      if (*obstacle != Ending::no_quorum && *obstacle != Ending::running)
        term_.obstacle = *obstacle;
      election_.back_off(*obstacle);
    } else if (const auto chosen = proposer_.take_chosen()) {
      SharedView next = environment_.host.unpack(chosen->proposal, view());
      if (!next) return election_.back_off(Ending::running);
      adopt(std::move(next), [&] { proposer_.announce(chosen->ballot); });
    }
    if (proposer_.phase() == before) return;
  }
}

/// A bystander has no part in the view's work, nor in an election. It never revokes a view for a
/// loss, or a cut between it and one participant would end every view.
bool Member::is_bystander() const {
  return !environment_.is_member() || (!revoked() && !environment_.is_participant());
}

Instant Member::out_of_patience_at() const {
  return revoked() || is_bystander() ? term_.waiting_since + environment_.patience : never;
}

/// A member that has long waited for a view may have been left out of one, and must ask to hear so.
Instant Member::hello_due_at() const {
  if (revoked() || is_bystander()) return term_.hello_at;
  const bool has_outsiders = view()->members.size() < view()->entries.size();
  const bool greets = has_outsiders && view()->participants.front() == environment_.self.rank;
  return greets ? term_.hello_at : never;
}

/// A process that has been left out may have noticed no loss, and think that its view goes on.
void Member::greet_outsiders() {
  term_.hello_at = environment_.now + phase_limit;
  for (const Rank rank : environment_.reachable(environment_.all_ranks())) {
    if (!view()->has_member(rank)) environment_.send(rank, Hello{environment_.self.token});
  }
}

/// With no participant left there is no ballot, from which a spare could learn why no view comes.
void Member::judge_silence() {
  if (!environment_.is_member() || revoked()) return;
  if (term_.lost_participants.size() < view()->participants.size()) {
    term_.obstacle = Ending::no_quorum;
  } else if (environment_.now + 2 * hello_interval < out_of_patience_at()) {
    // Any later, the other spares may have given up already.
    const std::vector<Rank> voters = environment_.reachable(view()->members);
    const bool has_quorum =
        view()->is_quorum(voters.size(), voters.front() == view()->members.front());
    term_.obstacle = has_quorum ? Ending::checkpoint_lost : Ending::no_quorum;
  }
}

/// Any process can tell of a later view, but only a participant can tell that this one works. At
/// first, the processes of a machine all try the same other machines, which takes few links.
std::optional<Rank> Member::choose_contact() {
  constexpr int orderly_tries = 3;
  const Rank self = environment_.self.rank;
  const int tries = term_.contacts_tried++;
  const std::vector<Rank>& neighbours = environment_.neighbours();
  if (tries == 0 && view()->number == 0) {
    if (const Rank first = environment_.reachable(neighbours).front(); first != self) return first;
  }
  const bool is_orderly = tries < orderly_tries;
  const bool asks_anybody =
      view()->participants.empty() || (!is_orderly && environment_.random_below(4) == 0);
  auto others =
      environment_.reachable(asks_anybody ? environment_.all_ranks() : view()->participants);
  std::erase(others, self);
  if (others.empty()) return std::nullopt;
  if (!is_orderly) return others[environment_.random_below(others.size())];
  return others[(self.value + (neighbours.size() << tries) - 1) % others.size()];
}

void Member::say_hello() {
  judge_silence();
  term_.hello_at = environment_.now + hello_interval;
  std::optional<Rank> contact = std::exchange(term_.contact, {});
  if (!contact) contact = choose_contact();
  if (!contact) return;
  Repair repair = Repair::none;
  if (wants_repair()) {
    if (asked_for_repair_in_ == 0) asked_for_repair_in_ = view()->number;
    repair =
        view()->number - asked_for_repair_in_ < urgent_repairs ? Repair::urgent : Repair::routine;
  }
  environment_.send(*contact, Hello{environment_.self.token, repair, lookout_.take_trial()});
}

bool Member::wants_repair() const {
  if (!environment_.is_member()) return !is_leaving();
  const auto suspected = [&](Rank rank) {
    return environment_.suspects(rank) || flaps_.distrusts(rank);
  };
  return is_needed() && std::ranges::none_of(view()->participants, suspected);
}

bool Member::is_needed() const {
  return std::ranges::binary_search(view()->needed, environment_.self.rank);
}

}  // namespace orrery::team
