// A session's end: the flush, the farewell, and a leave that lingers for live receivers.
#include "rank/session.hpp"

namespace orrery::rank {
namespace {

/// A leave that has a loss to report waits for its other sends until so long after the call.
constexpr Duration flush_limit = 4s;

}  // namespace

Result<> Session::leave(Lingering lingering) {
  const std::lock_guard only_one(leave_mutex_);
  if (phase() >= Phase::lingering) return leave_result_;
  takes_copies_ = false;
  notify(epoch(), wire::StopReceivingCommand{});
  leave_called_at_ = Clock::now();
  const Deadline limit(lingering == Lingering::allowed ? flush_limit : forever);
  leave_result_ = flush(Deadline(forever), FlushLedger::Thread::none);
  // The farewell cancels what is unfinished, so no loss may cut the other sends short.
  if (!wait_until([&] { return is_flushed(); }, limit) && linger()) return leave_result_;
  Result<> left = finish_leaving(!leave_result_);
  if (leave_result_) leave_result_ = std::move(left);
  return leave_result_;
}

void Session::await_farewell() {
  lingerer_.join();
}

void Session::await_leaving() {
  wait_until([&] { return phase() != Phase::leaving; }, Deadline(forever));
}

/// Closes the endpoint to the application, and leaves the buffer-only sends and the farewell to a
/// thread. False if they are left to the caller.
bool Session::linger() {
  Lock held(lock_);
  if (is_flushed() || !knows_all_regions_) return false;
  phase_ = Phase::leaving;
  key_words_.revoke_all();
  held.unlock();
  if (!cancel_the_rest() || !withdraw_all()) return false;

  const auto finish = [this] {
    found_memory_for([&] { static_cast<void>(finish_leaving(true)); });
  };
  if (!lingerer_.start("orrery-leaver", finish)) return false;
  held.lock();
  if (phase() == Phase::leaving) phase_ = Phase::lingering;
  wake_sleepers();
  return true;
}

/// Ends all requests but the buffer-only sends. False if those have ended first.
bool Session::cancel_the_rest() {
  const auto for_each_other = [&](const auto& visit) {
    for (std::uint32_t id = 0;; ++id) {
      Lock held = lock_with_room(sizeof(wire::CancelCommand));
      if (is_flushed() || id == requests_.capacity()) return;
      RequestState& request = requests_[{id}];
      if (!request.finished() && request.owner != Owner::flush) visit(held, request);
    }
  };
  for_each_other([&](Lock&, RequestState& request) {
    write(wire::CancelCommand{.abandon = 1, .request = request.id});
  });
  for_each_other([&](Lock& held, RequestState& request) { await_unless_flushed(held, request); });
  return !is_flushed();
}

/// False as for `cancel_the_rest`.
bool Session::withdraw_all() {
  for (;;) {
    Lock held = lock_with_room(sizeof(wire::WithdrawCommand));
    if (is_flushed()) return false;
    if (regions_.empty()) return true;
    wire::WithdrawCommand command{.key = regions_.extract(regions_.begin()).value()};
    RequestState& request = submit({Operation::withdraw}, command, {});
    request.owner = Owner::nobody;
    await_unless_flushed(held, request);
  }
}

/// Nobody else can post by now, so the request's number is not used again meanwhile.
void Session::await_unless_flushed(Lock& held, const RequestState& request) {
  held.unlock();
  wait_until([&] { return request.finished() || is_flushed(); }, Deadline(forever));
}

Result<> Session::finish_leaving(bool flush_failed) {
  wait_until([&] { return is_flushed(); }, Deadline(forever));
  Result<> left = say_farewell(Clock::now() - leave_called_at_, flush_failed);
  keeper_.stop();

  const Lock held(lock_);
  attachments_.back().retire();
  fail_unfinished(Cause::closed);
  phase_ = Phase::closed;
  wake_sleepers();
  return left;
}

Result<> Session::say_farewell(Duration flush_time, bool flush_failed) {
  wire::LeaveCommand command{
      .flush_failed = flush_failed,
      .flush_ms = static_cast<std::uint16_t>(std::min<Duration>(flush_time, 1min) / 1ms)};
  Lock held = lock_with_room(sizeof(command));
  if (!has_agent()) {
    phase_ = Phase::closed;
    return error(Operation::leave, Cause::agent_lost);
  }
  key_words_.revoke_all();
  // An error may name any rank of the job.
  RequestState& request = submit({Operation::leave, world_, any_source}, command, {});
  said_farewell_ = true;
  if (phase() == Phase::attached) phase_ = Phase::leaving;
  const bool sent_in_vain = sent_in_vain_;
  held.unlock();
  wait(request);
  if (sent_in_vain) {
    return error(Operation::leave,
                 Refusal{Cause::agent_lost, "what was sent before that may have been dropped"});
  }
  if (request.cause != Cause::none) return tl::unexpected(request.error());
  return {};
}

}  // namespace orrery::rank
