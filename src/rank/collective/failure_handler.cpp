#include "rank/collective/failure_handler.hpp"

#include "base/error_deadline.hpp"
#include "wire/farewell.hpp"

namespace orrery::rank {
namespace {

/// How often a member that waits asks whether its partner has failed.
constexpr TimeLimit asking_interval = at_most(250ms);

/// A member that is blamed, and has not answered after this, may have just been lost.
constexpr TimeLimit time_to_answer = at_most(500ms);

bool is_about_peer(Cause cause) {
  return cause >= Cause::message_withdrawn && cause <= Cause::peer_returned;
}

bool has_found_closed(const RequestState* question) {
  return question != nullptr && question->finished() && question->cause == Cause::group_broken;
}

wire::GroupSize size_of(const GroupState& group) {
  const std::size_t size = group.topology().size();
  if (size <= collective::Topology::small_group) return wire::GroupSize::small;
  return size == group.session().job().ranks.size() ? wire::GroupSize::large
                                                    : wire::GroupSize::large_part;
}

}  // namespace

void FailureHandler::reset() {
  state_ = State::watching;
  due_ = {};
  at_self_.reset();
  at_other_.reset();
  at_third_.reset();
  times_asked_ = 0;
  weighs_again_ = false;
}

void FailureHandler::notice_breakage() {
  if (!group_.broken()) return;
  const CollectiveHistory& history = group_.history();
  if (history.in_doubt && history.heard && !std::exchange(weighs_again_, true))
    return begin_weighing(*history.heard);
  fail(Cause::group_broken, *history.broken_by,
       history.broken_by != no_rank ? "that member was lost, or failed a collective"
                                    : "another group of this context has failed");
}

void FailureHandler::notice_farewell() {
  const auto value = group_.session().closure_of(group_.collective_context());
  if (!value) return;
  describe("a member had failed before this one entered");
  hear(*value, group_.self());
}

/// Only receives hear a farewell, and a send that the envelope cap holds back may never end. So a
/// member that waits for a send asks its own agent too. So does a successor, whose agent keeps what
/// had failed at its predecessors.
void FailureHandler::ask_now_and_then(Rank partner, bool is_sending) {
  for (const RequestState* question : {at_self_.get(), at_other_.get(), at_third_.get()}) {
    if (!has_found_closed(question)) continue;
    describe("the collectives had failed at rank {}", question->peer.value);
    return hear(question->completion.immediate, question->peer);
  }
  const Instant now = Clock::now();
  if (due_ == Instant{}) due_ = now + asking_interval;
  if (now < due_) return;
  due_ = now + asking_interval;
  const auto ask = [&](Question& question, Rank member) {
    if (!question || question->finished() || question->peer != member)
      question.reset(&group_.try_context(group_.collective_context(), member));
  };
  if (is_sending || group_.session().is_successor()) ask(at_self_, group_.self());
  ask(at_other_, partner);
  ++times_asked_;
  if (const Rank third = third_to_ask(); third != no_rank && third != partner)
    ask(at_third_, third);
}

/// A question needs a link, so in a large group only a successor asks around. Steps of the golden
/// ratio soon leave any run of members, such as those of a rack that was restarted.
Rank FailureHandler::third_to_ask() const {
  constexpr std::uint32_t first_time = 3;
  constexpr std::size_t most_machines = 64;
  constexpr std::uint32_t golden_ratio = 0x9e37'79b9;
  if (times_asked_ < first_time) return no_rank;
  if (group_.topology().machine_count() > most_machines && !group_.session().is_successor())
    return no_rank;
  const std::uint64_t fraction = static_cast<std::uint32_t>(times_asked_ * golden_ratio);
  const auto distance = static_cast<int>(1 + (fraction * (group_.topology().size() - 1) >> 32));
  return {(group_.self().value + distance) % static_cast<int>(group_.topology().size())};
}

void FailureHandler::handle(const collective::Failure& failure) {
  partner_ = Rank{failure.peer};
  if (failure.cause == Cause::group_broken) {
    partner_ == any_source
        ? describe("a member failed while this one waited for parcels")
        : describe("a member failed while this one waited for rank {}", failure.peer);
    hear(failure.immediate, failure.sending ? partner_ : group_.self());
  } else if (failure.cause == Cause::message_withdrawn ||
             (failure.cause == Cause::cancelled && failure.sending)) {
    state_ = State::awaiting_farewell;
    due_ = Clock::now();
  } else if (is_about_peer(failure.cause)) {
    const Operation step = failure.sending ? Operation::send : Operation::receive;
    lose_partner(error(step, failure.cause, failure.detail, partner_).value());
  } else if (failure.cause == Cause::try_again) {
    // That cause would promise that the call can be made again.
    fail(Cause::group_broken, group_.self(), failure.detail);
  } else {
    fail(failure.cause, failure.cause == Cause::bad_argument ? partner_ : no_rank, failure.detail);
  }
}

bool FailureHandler::settle_blame() {
  if (state_ == State::awaiting_farewell) await_farewell();
  if (state_ == State::asking_about_leaver) hear_about_leaver();
  if (state_ == State::weighing) weigh();
  return state_ == State::failed;
}

/// A partner gives up its end of a message only when it has failed, and its farewell says why.
void FailureHandler::await_farewell() {
  notice_breakage();
  if (state_ != State::awaiting_farewell) return;
  const Cause answer = at_other_ && at_other_->finished() ? at_other_->cause : Cause::none;
  if (answer == Cause::none || answer == Cause::group_broken) {
    ask_now_and_then(partner_, true);
  } else if (is_about_peer(answer)) {
    lose_partner(at_other_->error());
  } else {
    fail(answer == Cause::try_again ? Cause::group_broken : answer, partner_, at_other_->detail);
  }
}

/// The partner may only have left because of a loss, which is the better answer.
void FailureHandler::lose_partner(const Error& error) {
  partner_ = error.peer;
  group_.consult_log();
  if (group_.broken()) return notice_breakage();
  describe("{}", error.message());
  if (error.cause != Cause::peer_left) return conclude(Cause::group_broken, partner_);
  at_self_.reset(&group_.try_context(group_.collective_context(), group_.self()));
  at_other_.reset(&group_.ask_for_last_word(group_.collective_context(), partner_));
  due_ = Clock::now() + time_to_answer;
  state_ = State::asking_about_leaver;
}

/// A member that leaves after a failure has bidden farewell first, which only the agent here knows.
/// If the farewell was too slow, the news of the leave has brought its blame.
void FailureHandler::hear_about_leaver() {
  if (!(at_self_->finished() && at_other_->finished()) && Clock::now() < due_) return;
  for (const RequestState* question : {at_self_.get(), at_other_.get()}) {
    if (!has_found_closed(question)) continue;
    describe("a member failed before rank {} left", partner_.value);
    return hear(question->completion.immediate, group_.self());
  }
  // A leave has only one end, so the leaver is its own witness, and nobody need doubt it.
  group_.believe(group_.blame_in(partner_.value, partner_));
  conclude(Cause::group_broken, partner_);
}

void FailureHandler::hear(std::uint64_t value, Rank closed_at) {
  begin_weighing(group_.blame_in(value, closed_at));
}

/// The loss of the witness here may be long past, so the culprit is cleared only if it is there.
void FailureHandler::begin_weighing(wire::Blame blame) {
  blame_ = blame;
  const auto doubted = group_.doubted_culprit(blame);
  could_weigh_ = doubted != wire::any_peer;
  at_other_.reset(doubted && could_weigh_
                      ? &group_.try_context(group_.collective_context(), *doubted)
                      : nullptr);
  was_broken_ = group_.broken();
  due_ = Clock::now() + time_to_answer;
  state_ = State::weighing;
}

/// Swaps the two ends of the blame if it was the witness who was cut off.
void FailureHandler::weigh() {
  const bool has_answer = at_other_ && at_other_->finished();
  // A loss that is known at first hand makes the answer needless.
  if (at_other_ && !has_answer && group_.broken() == was_broken_ && Clock::now() < due_) return;
  if (has_answer && (at_other_->cause == Cause::none || at_other_->cause == Cause::group_broken))
    std::swap(blame_.culprit, blame_.witness);

  CollectiveHistory& history = group_.history();
  if (weighs_again_) {
    history.in_doubt = !could_weigh_;
    group_.correct(blame_);
    return notice_breakage();
  }
  const bool had_heard = history.heard.has_value();
  group_.believe(blame_);
  if (!could_weigh_ && !had_heard && history.heard) {
    history.in_doubt = true;
    Session& session = group_.session();
    const Session::Lock held = session.lock();
    found_memory_for([&] { session.groups().in_doubt().insert(group_.collective_context()); });
  }
  conclude(Cause::group_broken, *history.broken_by);
}

void FailureHandler::fail(Cause cause, Rank culprit, std::string_view detail) {
  describe("{}", detail);
  conclude(cause, culprit);
}

void FailureHandler::conclude(Cause cause, Rank culprit) {
  reset();
  state_ = State::failed;
  cause_ = cause;
  culprit_ = culprit;
  CollectiveHistory& history = group_.history();
  if (!history.broken_by && cause == Cause::group_broken) history.broken_by = culprit;
  close_collectives(group_);
}

/// Another member's word can pass the news that a stuck write of the culprit keeps back here. The
/// agent's answer about that member can't. The farewell is out, so nobody else waits for this.
bool FailureHandler::has_outlasted_culprits_stores() {
  CollectiveHistory& history = group_.history();
  const Rank culprit = history.broken_by.value_or(no_rank);
  if (history.heard && culprit != no_rank && culprit != group_.self() &&
      !std::exchange(history.waited_for_culprit, true)) {
    at_other_.reset(&group_.ask_for_last_word(group_.collective_context(), culprit));
  }
  return !at_other_ || at_other_->finished();
}

/// Closing also drops what has arrived, and what still will.
void close_collectives(GroupState& group) {
  CollectiveHistory& history = group.history();
  if (!history.broken_by) history.broken_by = group.self();
  const std::uint64_t blame = group.blame_to_pass_on();
  group.session().close_context(group.collective_context(), blame);
  if (!group.has_topology() || std::exchange(history.bade_farewell, true)) return;
  // In a small group, a member whose own failure it is tells all. After a loss or a leave, each
  // would tell every other, over links that nothing else needs.
  if (group.session().groups().ends_with_any_member && size_of(group) == wire::GroupSize::small &&
      (history.broken_by != group.self() || group.session().has_stopped_receiving())) {
    return;
  }
  const std::uint64_t value = wire::farewell_of(blame, size_of(group));
  found_memory_for([&] {
    for (const int neighbour : group.topology().neighbours())
      group.close_context(group.collective_context(), Rank{neighbour}, value);
  });
}

}  // namespace orrery::rank
