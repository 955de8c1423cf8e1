#include "rank/collective/collective.hpp"

namespace orrery::rank {
namespace {

/// No collective has this tag, so a receive for it only waits for the context to be closed.
constexpr Tag unused_tag{~std::uint64_t{0}};

/// A send that ends within this time costs no receive for a farewell.
constexpr auto usual_send = std::chrono::milliseconds(20);

/// How often a member that waits asks whether its partner has failed.
constexpr auto asking_interval = std::chrono::milliseconds(250);

/// A member that is blamed, and has not answered after this, may have just been lost.
constexpr auto time_to_answer = std::chrono::milliseconds(500);

/// Nobody waits for the answer to a question that no longer matters.
struct Detach {
  void operator()(RequestState* request) const { request->session->detach(*request); }
};
using Question = std::unique_ptr<RequestState, Detach>;

bool is_about_peer(Cause cause) {
  return cause >= Cause::message_withdrawn && cause <= Cause::peer_returned;
}

}  // namespace

Collective::Collective(GroupState& group, Operation operation)
    : group_(group), operation_(operation), context_(group.collective_context()) {
  group_.begin_collective();
  group_.session().progress();
  notice_breakage();
}

void Collective::send(int to, unsigned round, ByteView data) {
  notice_breakage();
  if (failed()) return;
  sends_.at(send_count_++) = {group_.send(context_, Rank{to}, tag_of(round), data, {}), Rank{to}};
}

void Collective::receive(int from, unsigned round, ByteSpan buffer) {
  notice_breakage();
  if (failed()) return;
  const Rank partner{from};
  Request request = group_.receive(context_, partner, tag_of(round), buffer);
  const auto done = await(request, partner);
  if (!done) {
    // A partner withdraws a send only when it has failed, and its farewell says why.
    if (done.error().cause == Cause::message_withdrawn) {
      request = group_.receive(context_, partner, unused_tag, {});
      std::ignore = await(request, partner);
    }
    fail_over(done.error(), partner);
  } else if (done->length != buffer.size()) {
    fail(Cause::bad_argument, partner, "the members' lengths differ");
  }
}

void Collective::settle() {
  for (Send& send : std::span{sends_}.first(std::exchange(send_count_, 0))) {
    listen_beside(send);
    if (const auto done = await(send.request, send.to); !done) fail_over(done.error(), send.to);
    send.request = {};
  }
}

Result<> Collective::finish() {
  settle();
  if (!failed()) return {};
  wait_for_stores_of_culprit();
  return tl::unexpected(*failure_);
}

/// Another member's word can pass the news that a stuck write of the culprit keeps back here. The
/// agent's answer about that member can't. The farewell is out, so nobody else waits for this.
void Collective::wait_for_stores_of_culprit() {
  CollectiveHistory& history = group_.history();
  const Rank culprit = history.broken_by.value_or(no_rank);
  if (!history.heard || culprit == no_rank || culprit == group_.self()) return;
  if (std::exchange(history.waited_for_culprit, true)) return;
  std::ignore = Handles::request(group_.ask_for_last_word(context_, culprit)).wait();
}

template <typename Condition>
void Collective::wait_for(Rank partner, const Condition& over) {
  Question question;
  const auto refused = [&] {
    return question && question->finished() && question->cause == Cause::group_broken;
  };
  const auto decided = [&] { return over() || group_.broken() || refused(); };
  while (!group_.session().wait_until(decided, Deadline(asking_interval))) {
    if (!question || question->finished()) question.reset(&group_.try_context(context_, partner));
  }
  if (over() || !refused()) return;
  fail_as_told(question->completion.immediate, partner,
               fmt::format("the collectives had failed at rank {}", partner.value));
}

/// Only receives hear a farewell, and a send that the envelope cap holds back may never end.
void Collective::listen_beside(Send& send) {
  const RequestState& sending = *Handles::state(send.request);
  const auto over = [&] { return sending.finished() || group_.broken(); };
  while (!group_.session().wait_until(over, Deadline(usual_send))) {
    Request listener = group_.receive(context_, group_.self(), unused_tag, {});
    const RequestState& listening = *Handles::state(listener);
    const auto heard = [&] { return listening.finished() && !listener.refused(); };
    wait_for(send.to, [&] { return sending.finished() || heard(); });
    if (heard()) std::ignore = await(listener, send.to);
  }
}

Result<Completion> Collective::await(Request& request, Rank partner) {
  RequestState& state = *Handles::state(request);
  wait_for(partner, [&] { return state.finished(); });
  if (!state.finished()) {
    notice_breakage();
    group_.session().cancel(state, true);
  }
  auto done = request.wait();
  if (!done && done.error().cause == Cause::group_broken) {
    const Rank closed_at = state.operation == Operation::send ? partner : group_.self();
    fail_as_told(state.completion.immediate, closed_at,
                 fmt::format("a member failed while this one waited for rank {}", partner.value));
  }
  return done;
}

void Collective::notice_breakage() {
  if (failed() || !group_.broken()) return;
  if (CollectiveHistory& history = group_.history(); history.in_doubt && history.heard) {
    wire::Blame blame = *history.heard;
    history.in_doubt = !weigh(blame);
    group_.correct(blame);
  }
  const Rank culprit = *group_.history().broken_by;
  fail(Cause::group_broken, culprit,
       culprit != no_rank ? "that member was lost, or failed a collective"
                          : "another group of this context has failed");
}

void Collective::fail_as_told(std::uint64_t value, Rank closed_at, std::string_view detail) {
  if (failed()) return;
  wire::Blame blame = group_.blame_in(value, closed_at);
  const bool weighed = weigh(blame);
  const bool had_heard = group_.history().heard.has_value();
  group_.believe(blame);
  if (!weighed && !had_heard && group_.history().heard) {
    group_.history().in_doubt = true;
    const Session::Lock held = group_.session().lock();
    found_memory_for([&] { group_.session().groups().in_doubt().insert(context_); });
  }
  fail(Cause::group_broken, *group_.history().broken_by, detail);
}

/// The loss of the witness here may be long past, so the culprit is cleared only if it is there.
bool Collective::weigh(wire::Blame& blame) {
  const auto doubted = group_.doubted_culprit(blame);
  if (doubted == wire::any_peer) return false;
  if (doubted && answers(*doubted)) std::swap(blame.culprit, blame.witness);
  return true;
}

bool Collective::answers(wire::PeerId peer) {
  const Question question(&group_.try_context(context_, peer));
  // A loss that is known at first hand makes the answer needless.
  const bool was_broken = group_.broken();
  group_.session().wait_until([&] { return question->finished() || group_.broken() != was_broken; },
                              Deadline(time_to_answer));
  return question->finished() &&
         (question->cause == Cause::none || question->cause == Cause::group_broken);
}

/// A member that leaves after a failure has bidden farewell first, which only the agent here knows.
/// If the farewell was too slow, the news of the leave has brought its blame.
void Collective::look_for_farewell(Rank leaver) {
  if (failed()) return;
  const Question farewell(&group_.try_context(context_, group_.self()));
  const Question last_word(&group_.ask_for_last_word(context_, leaver));
  group_.session().wait_until([&] { return farewell->finished() && last_word->finished(); },
                              Deadline(time_to_answer));
  for (const RequestState* question : {farewell.get(), last_word.get()}) {
    if (!question->finished() || question->cause != Cause::group_broken) continue;
    fail_as_told(question->completion.immediate, group_.self(),
                 fmt::format("a member failed before rank {} left", leaver.value));
  }
}

void Collective::fail(Cause cause, Rank culprit, std::string_view detail) {
  if (failed()) return;
  failure_ = error(operation_, cause, detail, culprit).value();
  if (!group_.history().broken_by) {
    group_.history().broken_by = cause == Cause::group_broken ? culprit : group_.self();
  }
  close_collectives(group_);
  bid_farewell(group_);
}

void Collective::fail_over(const Error& error, Rank partner) {
  if (is_about_peer(error.cause)) {
    // The partner may only have left because of a loss, which is the better answer.
    group_.consult_log();
    notice_breakage();
    if (error.cause == Cause::peer_left) {
      look_for_farewell(partner);
      // A leave has only one end, so the leaver is its own witness, and nobody need doubt it.
      group_.believe(group_.blame_in(partner.value, partner));
    }
    fail(Cause::group_broken, partner, error.message());
  } else if (error.cause == Cause::truncated) {
    fail(Cause::bad_argument, partner, "the members' lengths differ");
  } else if (error.cause == Cause::try_again) {
    // That cause would promise that the call can be made again.
    fail(Cause::group_broken, group_.self(), error.detail);
  } else {
    fail(error.cause, no_rank, error.detail);
  }
}

/// That also drops what has arrived, and what still will.
void close_collectives(GroupState& group) {
  std::optional<Rank>& culprit = group.history().broken_by;
  if (!culprit) culprit = group.self();
  group.session().close_context(group.collective_context(), group.blame_to_pass_on());
}

void bid_farewell(GroupState& group) {
  if (group.self() == no_rank || std::exchange(group.history().bade_farewell, true)) return;
  const std::uint64_t blame = group.blame_to_pass_on();
  for (const Rank partner : possible_partners(group.meeting(), group.self().value)) {
    group.close_context(group.collective_context(), partner, blame);
  }
}

}  // namespace orrery::rank
