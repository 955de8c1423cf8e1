#include "rank/collective.hpp"

namespace orrery::rank {
namespace {

/// No collective has this tag, so a receive for it only waits for the context to be closed.
constexpr Tag unused_tag{~std::uint64_t{0}};

/// A send that ends within this time costs no receive for a farewell.
constexpr auto usual_send = std::chrono::milliseconds(20);

Context private_context(const GroupState& group) {
  return {group.context().value | private_contexts};
}

bool is_about_peer(Cause cause) {
  return cause >= Cause::message_withdrawn && cause <= Cause::peer_returned;
}

}  // namespace

Collective::Collective(GroupState& group, Operation operation)
    : group_(group),
      operation_(operation),
      context_(private_context(group)),
      number_(group.begin_collective()) {
  group_.session().progress();
  notice_breakage();
}

void Collective::send(int to, unsigned round, ByteView data) {
  if (failed()) return;
  sends_.at(send_count_++) = {group_.send(context_, Rank{to}, tag_of(round), data, {}), Rank{to}};
}

void Collective::receive(int from, unsigned round, ByteSpan buffer) {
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
  if (failed()) return tl::unexpected(*failure_);
  return {};
}

/// Only receives hear a farewell, and a send that the envelope cap holds back may never end.
void Collective::listen_beside(Send& send) {
  const RequestState& sending = *Handles::state(send.request);
  const auto over = [&] { return sending.finished() || group_.broken(); };
  while (!group_.session().wait_until(over, Deadline(usual_send))) {
    Request listener = group_.receive(context_, group_.self(), unused_tag, {});
    const RequestState& listening = *Handles::state(listener);
    group_.session().wait_until([&] { return over() || listening.finished(); }, Deadline(forever));
    if (listening.finished()) std::ignore = await(listener, send.to);
  }
}

Result<Completion> Collective::await(Request& request, Rank partner) {
  RequestState& state = *Handles::state(request);
  group_.session().wait_until([&] { return state.finished() || group_.broken(); },
                              Deadline(forever));
  if (!state.finished()) {
    notice_breakage();
    group_.session().cancel(state, true);
  }
  auto done = request.wait();
  if (!done && done.error().cause == Cause::group_broken) {
    fail(Cause::group_broken, Rank{static_cast<std::int32_t>(state.completion.immediate)},
         fmt::format("a member failed while this one waited for rank {}", partner.value));
  }
  return done;
}

void Collective::notice_breakage() {
  if (!group_.broken()) return;
  const Rank culprit = *group_.history().broken_by;
  fail(Cause::group_broken, culprit, "that member was lost, or failed a collective");
}

void Collective::fail(Cause cause, Rank culprit, std::string detail) {
  if (failed()) return;
  failure_ = error(operation_, cause, std::move(detail), culprit).value();
  if (!group_.history().broken_by) {
    group_.history().broken_by = cause == Cause::group_broken ? culprit : group_.self();
  }
  bid_farewell(group_);
}

void Collective::fail_over(const Error& error, Rank partner) {
  if (is_about_peer(error.cause)) {
    // The partner may only have left because of a loss, which is the better answer.
    notice_breakage();
    fail(Cause::group_broken, partner, error.message());
  } else if (error.cause == Cause::truncated) {
    fail(Cause::bad_argument, partner, "the members' lengths differ");
  } else {
    fail(error.cause, no_rank, error.detail);
  }
}

void bid_farewell(GroupState& group) {
  if (group.self() == no_rank || std::exchange(group.history().bade_farewell, true)) return;
  const auto culprit = static_cast<std::uint32_t>(group.history().broken_by->value);
  // Closing it here too drops what has arrived, and what still will.
  group.close_context(private_context(group), group.self(), culprit);
  for (const Rank partner : possible_partners(group.meeting(), group.self().value)) {
    group.close_context(private_context(group), partner, culprit);
  }
}

}  // namespace orrery::rank
