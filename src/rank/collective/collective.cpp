#include "rank/collective/collective.hpp"

namespace orrery::rank {
namespace {

using collective::Progress;

constexpr const char* dropped = "its request was dropped";

/// For a collective that has found no request or no memory.
Request fail_at_start(GroupState& group, Intent intent, Refusal refusal) {
  if (group.has_unfinished_collectives()) {
    group.abandon_collectives();
  } else {
    if (group.broken()) {
      refusal = {Cause::group_broken};
      intent.peer = *group.history().broken_by;
    }
    close_collectives(group);
  }
  // That cause would promise that the call can be made again.
  if (refusal.cause == Cause::try_again) {
    refusal.cause = Cause::group_broken;
    intent.peer = group.self();
  }
  return Handles::request(group.session().refuse(intent, refusal));
}

}  // namespace

Request Collective::start(const std::shared_ptr<GroupState>& group, const Invocation& invocation) {
  const Intent intent{.operation = operation_of(invocation.call.kind), .urgent = true};
  std::unique_ptr<Collective> task;
  const bool is_ready = found_memory_for([&] {
    group->begin_collective();
    task = group->schedule_cache().take(invocation.call);
    if (!task) task = std::make_unique<Collective>(*group);
    task->prepare(invocation);
  });
  if (!is_ready) return fail_at_start(*group, intent, out_of_memory);
  task->group_holder_ = group;
  RequestState& state = group->session().start(*task.release(), intent);
  Request request = Handles::request(state);
  if (request.refused()) return fail_at_start(*group, intent, {state.cause, state.detail});
  return request;
}

void Collective::prepare(const Invocation& invocation) {
  if (!has_planned(invocation.call)) {
    runner_.plan(invocation.call, group_.topology());
    planned_size_ = group_.topology().size();
  }
  invocation_ = invocation;
  if (is_sparse()) {
    outgoing_.assign(invocation.outgoing.begin(), invocation.outgoing.end());
    group_.allow_wildcards_in_collectives();
  }
  slots_.begin(invocation.call.kind);
  has_result_ = false;
  phase_ = Phase::started;
}

void Collective::name_buffers(absl::FunctionRef<void(ByteView)> visit) const {
  visit(invocation_.input);
  visit(invocation_.output);
  for (const Parcel& parcel : invocation_.outgoing) visit(parcel.data);
}

/// Beside the application's operator, the longest step copies the member's own block.
bool Collective::may_take_long() const {
  constexpr std::size_t long_bytes = 16 * mebibyte;
  return invocation_.reducer.is_applications() ||
         std::max(invocation_.input.size(), invocation_.output.size()) >= long_bytes;
}

/// The group may end with this, and then destroys all that it has kept.
void Collective::released() {
  const std::shared_ptr<GroupState> group = std::move(group_holder_);
  invocation_.incoming.reset();
  group->schedule_cache().keep(std::unique_ptr<Collective>(this));
}

void Collective::advance() {
  if (phase_ == Phase::started) {
    group_.queue().push(*this);
    phase_ = Phase::queued;
  }
  if (!is_first()) {
    if (!is_dropped()) return wait_for_turn();
    group_.abandon_collectives();
    return end({.cause = Cause::cancelled, .detail = dropped});
  }
  room_made_ = 0;
  bool has_succeeded = false;
  if (failures_.is_watching() && !found_memory_for([&] { has_succeeded = run(); }))
    failures_.fail(out_of_memory.cause, no_rank, out_of_memory.detail);
  if (has_succeeded) return end({});
  if (!failures_.is_watching() && failures_.settle_blame() && runner_.withdraw() &&
      failures_.has_outlasted_culprits_stores()) {
    end(has_result_ ? Ending{} : failures_.ending());
  }
}

void Collective::begin() {
  phase_ = Phase::running;
  group_.session().check_idle_rings();
  group_.session().progress();
  if (group_.queue().has_gap() && !group_.broken()) close_collectives(group_);
  failures_.notice_breakage();
  if (failures_.is_watching() && memory_.segment() != nullptr) failures_.notice_farewell();
  if (!failures_.is_watching()) return;
  runner_.start(
      {invocation_.input.data(), invocation_.output.data(), invocation_.reducer, outgoing_, this});
}

/// Messages that have ended before the news of a loss still count, as they may be the last ones.
bool Collective::run() {
  if (phase_ == Phase::queued) begin();
  if (!failures_.is_watching()) return false;
  const bool was_broken = group_.broken();
  const Progress progress = take_steps();
  if (progress == Progress::finished) return true;
  has_result_ = runner_.has_result();
  if (progress == Progress::failed) {
    failures_.handle(*runner_.messages().failure());
  } else if (was_broken && !may_outlast_death()) {
    failures_.notice_breakage();
  } else if (is_dropped()) {
    failures_.fail(Cause::cancelled, no_rank, dropped);
  } else {
    go_on_waiting(was_broken);
  }
  return false;
}

/// A message from or to the dead member ends by itself, but its publication can't come any more.
bool Collective::may_outlast_death() {
  const collective::InFlight& messages = runner_.messages();
  const bool awaits_dead =
      messages.awaits_segment() && memory_.segment()->awaits(group_.history().broken_by->value);
  return !is_dropped() && !awaits_dead && group_.is_in_grace();
}

void Collective::go_on_waiting(bool is_in_grace) {
  const collective::InFlight& messages = runner_.messages();
  if (messages.awaits_segment()) {
    const Tag tag = slots_.tag_of(collective::Stream::agreement);
    if (const auto failure = probes_.look(*memory_.segment(), messages, tag))
      return failures_.handle(*failure);
    ask_to_be_polled();
  } else {
    probes_.stop();
  }
  slots_.await_detached();
  note_awaited(slots_.needs_agent() ? Awaited::agent : Awaited::peers);
  if (!is_in_grace)
    failures_.ask_now_and_then(Rank{messages.awaited_peer()}, messages.awaits_a_send());
}

Progress Collective::take_steps() {
  if (!invocation_.modes) return runner_.advance();
  const FloatModes::Use starters(*invocation_.modes);
  return runner_.advance();
}

/// A vector fills its pages as it grows, and this thread may have messages to match meanwhile.
std::optional<ByteSpan> Collective::make_room(int from, std::size_t length) {
  constexpr std::size_t most_in_one_go = 2 * mebibyte;
  room_.reserve(length);
  const std::size_t more = std::min(length - room_.size(), most_in_one_go - room_made_);
  room_.resize(room_.size() + more);
  room_made_ += more;
  if (room_.size() < length) {
    pause();
    return std::nullopt;
  }
  invocation_.incoming->push_back({Rank{from}, std::exchange(room_, {})});
  return invocation_.incoming->back().data;
}

void Collective::end(const Ending& ending) {
  if (is_sparse()) {
    room_ = std::vector<std::byte>();
    if (ending.cause != Cause::none) invocation_.incoming->clear();
    std::ranges::stable_sort(*invocation_.incoming, {}, &ReceivedParcel::source);
  }
  failures_.reset();
  probes_.stop();
  finish(ending);
}

}  // namespace orrery::rank
