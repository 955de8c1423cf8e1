// Sends, receives, probes and one-sided operations: their arguments checked and made into commands.
//
// A bad buffer is refused here, before it can take a message or a receive with it.
#include "rank/collective/group_state.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

/// The library copies no more than this much of a buffer itself.
ByteView own_part(ByteView buffer) {
  return buffer.first(std::min(buffer.size(), wire::inline_limit));
}

Refusal check_buffer(const Session& session, ByteView buffer) {
  const bool good =
      is_usable(own_part(buffer), Use::write) &&
      (buffer.size() <= wire::inline_limit || is_mapped(session.memory_map(), buffer, Use::write));
  return good ? Refusal{} : unwritable_buffer;
}

Refusal check_rank(const GroupState& group, Rank rank) {
  return group.has(rank) ? Refusal{} : Refusal{Cause::bad_rank};
}

Refusal check_source(const GroupState& group, Rank rank) {
  return rank == any_source ? Refusal{} : check_rank(group, rank);
}

inline Refusal check_send(const GroupState& group, Rank to, const SendOptions& options) {
  if (options.protocol > Protocol::pipeline) return {Cause::bad_argument, "no such protocol"};
  if (group.session().has_dropped_too_many())
    return {Cause::try_again, "too many dropped sends still wait for their receivers to have room"};
  return check_rank(group, to);
}

template <Plain Command>
Request post_unless(Refusal refusal, Session& session, const Intent& intent,
                    const Command& command) {
  if (refusal) [[unlikely]] {
    return Handles::request(session.refuse(intent, refusal));
  }
  return Handles::request(session.post(intent, command));
}

Request post_probe(GroupState& group, wire::ReceiveMode mode, Rank from, TagFilter filter,
                   bool waits) {
  Intent intent = group.intent(Operation::probe, from);
  if (!waits) group.session().await_backlog();
  intent.claims = mode == wire::ReceiveMode::claim;
  return post_unless(check_source(group, from), group.session(), intent,
                     wire::ReceiveCommand{.mode = mode,
                                          .waits = waits,
                                          .context = group.context(),
                                          .tag = filter.tag,
                                          .ignore = filter.ignore});
}

/// Leaves `probe` finished, and holding the message if it claims one.
Result<Completion> look(GroupState& group, wire::ReceiveMode mode, Rank from, TagFilter filter,
                        Timeout timeout, Request& probe) {
  const bool waits = timeout > Timeout::zero();
  probe = post_probe(group, mode, from, filter, waits);
  RequestState& state = *Handles::state(probe);
  const bool gave_up = waits && !group.session().wait(state, Deadline(timeout));
  if (gave_up) group.session().cancel(state);
  auto found = probe.wait();
  if (gave_up && !found && found.error().cause == Cause::cancelled) {
    if (group.session().is_starved()) return error(Operation::probe, out_of_memory, from);
    found.error().cause = Cause::no_message;
  }
  // It counts as a test, so that a thread which probes in a loop gives up its core.
  if (!waits) group.session().wait_until([&] { return found.has_value(); }, Deadline({}));
  return found;
}

Request access(GroupState& group, Operation operation, Remote place, wire::AccessCommand command,
               Refusal refusal) {
  if (!group.has(place.owner)) refusal = {Cause::bad_rank};
  command.key = place.key;
  command.offset = place.offset;
  return post_unless(refusal, group.session(), group.intent(operation, place.owner), command);
}

Request atomic(GroupState& group, wire::AccessMode mode, Remote target, Width width,
               std::uint64_t operand, std::uint64_t expected = 0) {
  Refusal refusal;
  if (width != Width::bits32 && width != Width::bits64) {
    refusal = {Cause::bad_argument, "no such width"};
  }
  return access(group, Operation::atomic, target,
                {.mode = mode,
                 .buffer = {.length = static_cast<std::uint64_t>(width)},
                 .operand = operand,
                 .expected = expected},
                refusal);
}

}  // namespace

Request GroupState::send(Context context, Rank to, Tag tag, ByteView data,
                         const SendOptions& options, bool synchronous) {
  const Refusal refusal = check_send(*this, to, options);
  const Intent intent = intent_in(context, Operation::send, to);
  wire::SendCommand command{.protocol = options.protocol,
                            .synchronous = synchronous,
                            .context = context,
                            .tag = tag,
                            .immediate = options.immediate};
  return Handles::request(refusal ? session_->refuse(intent, refusal)
                                  : session_->send(intent, command, data));
}

Request GroupState::send_step(Rank to, wire::SendCommand command, ByteView data,
                              bool may_go_on_alone) {
  const Refusal refusal = check_send(*this, to, {});
  Intent intent = intent_in(command.context, Operation::send, to);
  intent.may_go_on_alone = may_go_on_alone;
  return Handles::request(refusal ? session_->refuse(intent, refusal)
                                  : session_->send(intent, command, data));
}

Request GroupState::receive_step(Rank from, TagFilter filter, ByteSpan buffer) {
  return post_unless(is_usable(own_part(buffer), Use::write) ? Refusal{} : unwritable_buffer,
                     *session_, intent_in(collective_context(), Operation::receive, from),
                     wire::ReceiveCommand{.context = collective_context(),
                                          .tag = filter.tag,
                                          .ignore = filter.ignore,
                                          .buffer = extent_of(buffer)});
}

RequestState& GroupState::probe_for_step(Rank from, TagFilter filter, wire::ReceiveMode mode) {
  return session_->post(intent_in(collective_context(), Operation::probe, from),
                        wire::ReceiveCommand{.mode = mode,
                                             .context = collective_context(),
                                             .tag = filter.tag,
                                             .ignore = filter.ignore});
}

void GroupState::close_context(Context context, Rank at, std::uint64_t value) {
  const wire::AccessCommand command{
      .mode = wire::AccessMode::close_context, .key = {context.value}, .operand = value};
  session_->detach(session_->post(intent_in(context, Operation::send, at), command), Owner::leave);
}

RequestState& GroupState::try_context(Context context, Rank at) {
  const wire::AccessCommand command{.mode = wire::AccessMode::try_context,
                                    .key = {context.value},
                                    .operand = history_.fingerprint.value};
  return session_->post(intent_in(context, Operation::probe, at), command);
}

RequestState& GroupState::try_context(Context context, wire::PeerId at) {
  const wire::AccessCommand command{
      .mode = wire::AccessMode::try_context, .peer = at, .key = {context.value}};
  return session_->post({.operation = Operation::probe, .urgent = true}, command);
}

RequestState& GroupState::ask_for_last_word(Context context, Rank leaver) {
  const wire::AccessCommand command{
      .mode = wire::AccessMode::try_context, .key = {context.value}, .expected = 1};
  return session_->post(intent_in(context, Operation::probe, leaver), command);
}

[[gnu::flatten]] Request GroupState::receive(Context context, Rank from, TagFilter filter,
                                             ByteSpan buffer) {
  Refusal refusal = check_source(*this, from);
  if (!refusal) refusal = check_buffer(*session_, buffer);
  const Intent intent = intent_in(context, Operation::receive, from);
  if (refusal) return Handles::request(session_->refuse(intent, refusal));
  return Handles::request(
      session_->receive(intent, wire::ReceiveCommand{.context = context,
                                                     .tag = filter.tag,
                                                     .ignore = filter.ignore,
                                                     .buffer = extent_of(buffer)}));
}

}  // namespace orrery::rank

namespace orrery {

using rank::Handles;
using wire::AccessMode;

Request Group::send(Rank to, Tag tag, ConstBytes data, SendOptions options) const {
  return state_->send(state_->context(), to, tag, data, options);
}

Request Group::send_synchronous(Rank to, Tag tag, ConstBytes data, SendOptions options) const {
  return state_->send(state_->context(), to, tag, data, options, true);
}

Result<> Group::send_buffered(Rank to, Tag tag, ConstBytes data, SendOptions options) const {
  if (const auto refusal = rank::check_send(*state_, to, options))
    return rank::error(Operation::send, refusal, to);
  rank::Intent intent = state_->intent(Operation::send, to);
  intent.buffered = true;
  wire::SendCommand command{.protocol = options.protocol,
                            .buffered = 1,
                            .context = state_->context(),
                            .tag = tag,
                            .immediate = options.immediate};
  return state_->session().send_buffered(intent, command, data);
}

Request Group::receive(Rank from, TagFilter filter, Bytes buffer) const {
  return state_->receive(state_->context(), from, filter, buffer);
}

Result<Completion> Group::probe(Rank from, TagFilter filter, Timeout timeout) const {
  Request probe;
  return rank::look(*state_, wire::ReceiveMode::peek, from, filter, timeout, probe);
}

Request Group::start_probe(Rank from, TagFilter filter) const {
  return rank::post_probe(*state_, wire::ReceiveMode::peek, from, filter, true);
}

Result<Claim> Group::claim(Rank from, TagFilter filter, Timeout timeout) const {
  Request probe;
  return rank::look(*state_, wire::ReceiveMode::claim, from, filter, timeout, probe)
      .map([&](const Completion& message) { return Handles::claim(message, std::move(probe)); });
}

Request Claim::receive(Bytes buffer) && {
  const rank::RequestState* claim = Handles::state(probe_);
  if (claim == nullptr) return {};
  rank::Session& session = *claim->session;
  return Handles::request(
      session.receive_claimed(*claim, buffer, rank::check_buffer(session, buffer)));
}

Request Group::read(Remote source, Bytes buffer) const {
  return rank::access(*state_, Operation::read, source,
                      {.mode = AccessMode::read, .buffer = rank::extent_of(buffer)},
                      rank::check_buffer(state_->session(), buffer));
}

Request Group::write(Remote target, ConstBytes data) const {
  rank::Session& session = state_->session();
  const rank::Intent intent = state_->intent(Operation::write, target.owner);
  if (const auto refusal = rank::check_rank(*state_, target.owner))
    return Handles::request(session.refuse(intent, refusal));
  return Handles::request(session.write_remotely(
      intent, {.mode = AccessMode::write, .key = target.key, .offset = target.offset}, data));
}

Request Group::fetch_add(Remote target, std::uint64_t addend, Width width) const {
  return rank::atomic(*state_, AccessMode::fetch_add, target, width, addend);
}

Request Group::swap(Remote target, std::uint64_t value, Width width) const {
  return rank::atomic(*state_, AccessMode::swap, target, width, value);
}

Request Group::compare_swap(Remote target, std::uint64_t expected, std::uint64_t value,
                            Width width) const {
  return rank::atomic(*state_, AccessMode::compare_swap, target, width, value, expected);
}

Request Group::load(Remote source, Width width) const {
  return rank::atomic(*state_, AccessMode::load, source, width, 0);
}

Request Group::accumulate(Remote target, std::uint64_t addend, Width width) const {
  return rank::atomic(*state_, AccessMode::accumulate, target, width, addend);
}

Request Group::store(Remote target, std::uint64_t value, Width width) const {
  return rank::atomic(*state_, AccessMode::store, target, width, value);
}

}  // namespace orrery
