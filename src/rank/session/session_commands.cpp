// The way from the application to the agent.
#include "rank/session/session.hpp"
#include "rank/session/wait_policy.hpp"

namespace orrery::rank {

void Session::await_room(Lock& held, std::size_t length) {
  const Instant spin_end = Clock::now() + WaitPolicy::times_for(waits_.layout()).sleep_after;
  while (phase() == Phase::attached && !commands_.has_room(length)) {
    commands_.wake_agent();
    progress_.drain();
    held.unlock();
    if (Clock::now() < spin_end) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(50us);
    }
    held.lock();
  }
}

Session::Lock Session::lock_with_all_reports(std::size_t length) {
  await_backlog();
  Lock held = lock_with_room(length);
  progress_.drain();
  return held;
}

Refusal Session::admit_unusual(const Intent& intent) {
  if (phase() == Phase::orphaned) return {Cause::agent_lost};
  if (phase() != Phase::attached) return {Cause::closed};
  if (intent.members != nullptr && !is_current(*intent.members)) return {Cause::agent_lost};
  progress_.drain();
  const bool urgent = intent.urgent || intent.operation == Operation::withdraw;
  // The very last number is for leaving.
  if (requests_.in_use() >= (urgent ? wire::request_limit - 1 : ordinary_request_limit))
    return {Cause::try_again, "the endpoint has too many requests"};
  make_spare_requests();
  return requests_.spare() > (urgent ? 1 : spare_requests) ? Refusal{} : out_of_memory;
}

void Session::make_spare_requests() {
  if (requests_.spare() > spare_requests || requests_.capacity() == wire::request_limit) return;
  found_memory_for([&] {
    const std::uint32_t count = requests_.capacity() + RequestTable::chunk_length;
    holds_.reserve(count);
    packed_.reserve(count);
    buffered_.reserve(count);
    tasks_.reserve(count);
    reports_.status().reserve(count);
    requests_.grow();
  });
}

RequestState& Session::refuse(const Intent& intent, Refusal refusal) {
  const Lock held(lock_);
  return create_refused(intent, refusal);
}

/// It lives outside the table, so that a full table can be reported too.
RequestState& Session::create_refused(const Intent& intent, Refusal refusal) {
  ++handle_count_;
  auto* refused = new (std::nothrow) RequestState{.session = this,
                                                  .operation = intent.operation,
                                                  .cause = refusal.cause,
                                                  .peer = intent.peer,
                                                  .detail = refusal.detail};
  if (refused != nullptr) return *refused;
  RequestState& shared = last_resorts_.at(static_cast<std::size_t>(intent.operation));
  if (shared.session == nullptr) {
    shared.session = this;
    shared.operation = intent.operation;
    shared.cause = out_of_memory.cause;
    shared.peer = no_rank;
    shared.detail = out_of_memory.detail;
  }
  return shared;
}

RequestState& Session::receive_claimed(const RequestState& claim, ByteSpan buffer,
                                       Refusal refusal) {
  const Intent intent{.operation = Operation::receive, .peer = claim.completion.peer};
  wire::ReceiveClaimedCommand command{.claim = claim.id, .buffer = extent_of(buffer)};
  const Lock held = lock_for_receive();
  if (const Refusal unusual = admit(intent)) {
    refusal = unusual;
  } else if (!claim.claims) {
    refusal = {Cause::agent_lost};
  }
  if (refusal) return create_refused(intent, refusal);
  ++handle_count_;
  return submit(intent, command, {});
}

/// Discards the message, unless that has been received.
[[gnu::noinline]] void Session::end_claim(RequestState& claim) {
  claim.claims = false;
  claim.pending.store(true, std::memory_order_relaxed);
  write(wire::ReceiveClaimedCommand{.request = claim.id, .claim = claim.id});
}

[[gnu::noinline]] void Session::cancel(RequestState& request, bool abandon) {
  // A receive whose message has arrived is past cancelling.
  const Lock held = lock_with_all_reports(sizeof(wire::CancelCommand));
  if (request.finished()) return;
  if (request.owner == Owner::task) {
    tasks_.cancel(tasks_.task_of(request.id), abandon);
    progress_.delegate_due_tasks();
  } else if (phase() == Phase::attached) {
    write(wire::CancelCommand{.abandon = abandon, .request = request.id});
  }
}

[[gnu::flatten]] void Session::drop(RequestState& request) {
  if (request.stripe != RequestState::no_stripe && give_back_to_stripe(request)) return;
  if (!request.finished() || request.owner == Owner::task) [[unlikely]] {
    bring_to_end(request);
  }
  arena_.reclaim();
  detach(request);
}

[[gnu::noinline]] void Session::bring_to_end(RequestState& request) {
  // Its cookie may point to whatever is dropping it, so another thread must not get that now.
  if (request.announced) {
    const Lock held(lock_);
    take_back_cookie(request);
  }
  if (!request.finished() && !wait(request, Deadline({}))) {
    cancel(request, true);
    wait(request);
  }
  if (request.owner == Owner::task) {
    Lock held(lock_);
    Task& task = tasks_.task_of(request.id);
    held.unlock();
    task.released();
  }
}

void Session::take_back_cookie(RequestState& request) {
  request.announced = false;
  if (!request.listed) return;
  finished_.remove(request);
  has_finished_.store(finished_.front() != nullptr, std::memory_order_relaxed);
}

void Session::detach(RequestState& request, Owner heir) {
  Lock held(lock_);
  if (request.announced) take_back_cookie(request);
  if (request.claims && phase() == Phase::attached) [[unlikely]] {
    end_claim(request);
  }
  request.owner = heir;
  if (heir == Owner::leave && !request.finished()) ++awaited_by_leave_;
  if (heir == Owner::step && !request.finished()) steps_.add(request);
  if (request.finished()) release(request);
  --handle_count_;
  if (disowned_) unlock_or_destroy(std::move(held));
}

void Session::release(RequestState& request) {
  if (request.id == RequestState::never_posted) [[unlikely]] {
    if (&request != &last_resorts_.at(static_cast<std::size_t>(request.operation))) delete &request;
  } else {
    requests_.give_back(request);
  }
}

void Session::acknowledge(const PeerEvent& event, bool give_up) {
  const wire::AcknowledgeCommand command{
      .give_up = give_up, .peer = wire::PeerId::unpack(event.peer), .serial = event.serial};
  Lock held(lock_);
  // Once it has this command, the agent confirms the peer's parts of any collective that it does
  // not know to be broken.
  while (phase() == Phase::attached &&
         !(tell_of_broken_groups() && commands_.has_room(sizeof(command))))
    await_room(held, sizeof(wire::BreakGroupsCommand));
  if (phase() != Phase::attached || event.epoch != epoch().value) return;
  if (!peers_.knows(event)) return;
  if (peers_.acknowledge(event)) {
    if (command.peer == attachment_.reply.self) sent_in_vain_ = false;
    buffered_.note_recovery(event.peer);
    steps_.note_recovery(command.peer);
  }
  write(command);
}

void Session::close_context(Context context, std::uint64_t value) {
  const wire::CloseContextsCommand command{.first = context, .last = context, .value = value};
  const Lock held = lock_with_room(sizeof(command));
  if (closed_.find(context)) return;
  // Without memory for the record, the present agent at least is told.
  found_memory_for([&] { closed_.close({context, context, value}); });
  // The tasks of that context are woken by their failed steps, or else by their next tick.
  ++disturbances_;
  if (phase() == Phase::attached) write(command);
}

bool Session::tell_of_broken_groups() {
  groups_.end_grace();
  return tell_of_old_breaks();
}

bool Session::tell_of_old_breaks() {
  while (const auto* block = groups_.next_to_tell()) {
    if (!commands_.has_room(sizeof(wire::BreakGroupsCommand))) return false;
    write(wire::BreakGroupsCommand{.further_blocks = block->further_blocks,
                                   .fingerprint = block->fingerprint.value,
                                   .first = block->first,
                                   .culprit = block->culprit,
                                   .contexts = block->contexts});
    groups_.note_told();
  }
  return true;
}

}  // namespace orrery::rank
