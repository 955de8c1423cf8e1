// Sends and writes: into a pair ring if that takes them, and otherwise to the agent.
//
// A page of the caller's may be slow to come in, and must not be waited for under the lock. A short
// buffer is touched first, so that its send takes the lock only once.
#include "rank/memory/page_check.hpp"
#include "rank/session/post_patience.hpp"
#include "rank/session/session.hpp"
#include "rank/session/test_policy.hpp"

namespace orrery::rank {
namespace {

using Prospect = core::PairSender::Prospect;
using Route = core::PairSender::Route;

constexpr Refusal over_budget{
    Cause::try_again,
    "unfinished buffer-only sends leave this one no room in ORRERY_BUFFERED_BYTES"};
constexpr Refusal beyond_budget{Cause::try_again,
                                "this message alone is longer than ORRERY_BUFFERED_BYTES"};

bool is_short(ByteView data) {
  return data.size() <= wire::inline_limit;
}

}  // namespace

/// Whatever would refuse the send is left to the usual way, which reports it.
bool Session::may_use_ring(const Intent& intent, const wire::SendCommand& command) {
  if (reports_.has_reports()) progress_.drain();
  // The peer's loss may be among the reports that are still unread.
  if (channel_->reports_wait.load(std::memory_order_relaxed) != 0 || is_starved()) return false;
  const Refusal refusal =
      intent.buffered ? admit_copy(intent, command.buffer.length) : admit(intent);
  return !refusal && takes_sends_ && !is_of_broken_group(intent, command.context) &&
         reports_.pairs() != nullptr;
}

[[gnu::flatten]] Route Session::try_ring(const Intent& intent, const wire::SendCommand& command,
                                         ByteView data) {
  if (!may_use_ring(intent, command)) return Route::agent;
  Route route = Route::agent;
  const auto copy = [](std::byte* target, ByteView source) { return copy_buffer(target, source); };
  found_memory_for([&] { route = reports_.pairs()->sender().send(command, data, copy); });
  has_sent_ |= route == Route::ring;
  return route;
}

inline bool Session::put_into_ring(Lock& held, const Intent& intent, wire::SendCommand& command,
                                   ByteView data) {
  command.buffer = extent_of(data);
  if (reports_.pairs() == nullptr || !is_current(*intent.members)) return false;
  command.peer = intent.members->table.peer_of(intent.peer);
  core::PairSender& sender = reports_.pairs()->sender();
  if (!sender.is_neighbour(command.peer)) return false;
  if (!is_short(data) && sender.is_itself(command.peer)) {
    if (copy_to_itself(intent, command, data)) return true;
    if (reports_.pairs() == nullptr) return false;
  }
  if (!core::PairSender::suits(command, data.size())) {
    if (data.size() > wire::PairRing::longest_payload && command.protocol == Protocol::automatic)
      found_memory_for([&] { sender.note_long_message(command.peer); });
    return false;
  }
  const Route route = is_short(data) ? try_ring(intent, command, data) : Route::no_room;
  return route == Route::ring ||
         (route != Route::agent && wait_for_ring(held, intent, command, data));
}

/// Waits for the message's pages, and then for room.
[[gnu::noinline]] bool Session::wait_for_ring(Lock& held, const Intent& intent,
                                              wire::SendCommand& command, ByteView data) {
  for (std::optional<PostPatience> patience;;) {
    held.unlock();
    const bool is_good = patience || is_usable(data, Use::read);
    if (patience) waits_.pause();
    held.lock();
    if (!is_good || !is_current(*intent.members)) return false;
    command.peer = intent.members->table.peer_of(intent.peer);
    const Route route = try_ring(intent, command, data);
    if (route == Route::ring || route == Route::agent) return route == Route::ring;
    core::PairSender& sender = reports_.pairs()->sender();
    if (!patience) patience.emplace(sender.patience(command, route), waits_.layout());
    if (route == Route::behind) commands_.wake_agent(ipc::AgentState::batching);
    const bool has_time = route == Route::behind || !test_policy.overlaps();
    if (!patience->lasts(has_time && sender.is_attentive(command.peer))) {
      found_memory_for([&] { sender.give_up(command, route); });
      return false;
    }
    // The receiver may itself be waiting for room in its ring to this endpoint.
    progress_.drain();
  }
}

/// Threads that take turns in different contexts have those separated.
inline std::uint8_t Session::note_sender(const wire::SendCommand& command) {
  constexpr std::uint32_t changes_before_separating = 8;
  if (command.context.value >= wire::private_contexts) return RequestState::no_stripe;
  core::PairSender& sender = reports_.pairs()->sender();
  if (std::exchange(last_sender_, &stripe_hints) != &stripe_hints &&
      std::exchange(last_senders_context_, command.context) != command.context &&
      ++changes_of_sender_ >= changes_before_separating) {
    sender.separate_contexts();
  }
  if (!sender.has_own_ring(command)) return RequestState::no_stripe;
  stripe_hints.sends = true;
  return core::PairReceiver::stripe_of(command.context);
}

template <Plain Command>
RequestState& Session::post_bytes(const Intent& intent, Command& command, ByteView data,
                                  Protocol wish) {
  command.buffer = extent_of(data);
  if (!is_plausible(data)) return refuse(intent, unreadable_data);
  Lock held(lock_);
  const ByteSpan copy = take_from_pool(intent, data.size(), wish);
  held.unlock();
  const bool is_good =
      copy.empty() ? is_mapped(memory_map_, data, Use::read) : copy_buffer(copy.data(), data);
  held = lock_with_room(sizeof(command));
  if (is_good) return admit_and_submit(intent, command, copy);
  give_back(copy);
  return create_refused(intent, unreadable_data);
}

inline RequestState& Session::begin_finished(const Intent& intent) {
  RequestState& request = begin(intent);
  request.cause = Cause::none;
  request.matched = false;
  request.pending.store(false, std::memory_order_relaxed);
  return request;
}

RequestState& Session::send(const Intent& intent, wire::SendCommand& command, ByteView data) {
  if (is_short(data) && !is_usable(data, Use::read)) return refuse(intent, unreadable_data);
  if (RequestState* sent = nullptr;
      stripe_hints.sends && send_in_stripe(intent, command, data, &sent))
    return *sent;
  // A neighbour that waits for this thread must not take its copies for compute.
  if (!is_short(data) && !test_policy.overlaps())
    channel_->note_test(Clock::now() +
                        std::min(data.size(), core::PairSender::longest_offer) * 1ns);
  Lock held(lock_);
  if (put_into_ring(held, intent, command, data)) {
    ++handle_count_;
    RequestState& request = begin_finished(intent);
    const Incarnation receiver = reports_.pairs()->sender().incarnation_of(command);
    fill_in(request.completion, wire::success_of(command, receiver), intent.peer);
    request.stripe = note_sender(command);
    return request;
  }
  if (const Prospect prospect = prospect_of_offer(intent, command); prospect != Prospect::none) {
    // There might be none to be had once the send has succeeded.
    RequestState& request = begin_finished(intent);
    if (const auto receiver = offer(held, intent, command, data, prospect)) {
      ++handle_count_;
      fill_in(request.completion, wire::success_of(command, *receiver), intent.peer);
      return request;
    }
    release(request);
  }
  const ByteSpan copy =
      is_short(data) ? take_from_pool(intent, data.size(), command.protocol) : ByteSpan{};
  if (copy.size() == data.size() && copy_buffer(copy.data(), data) &&
      commands_.has_room(sizeof(command)))
    return admit_and_submit(intent, command, copy);
  give_back(copy);
  // A collective's buffers stay mapped, so a step that is waited for needs no copy.
  Intent in_place = intent;
  in_place.is_resident = intent.fingerprint != nullptr && !intent.may_go_on_alone &&
                         !is_short(data) && data.size() <= wire::direct_payload_limit &&
                         may_go_directly(intent);
  held.unlock();
  if (!in_place.is_resident || !is_usable(data, Use::read))
    return post_bytes(intent, command, data, command.protocol);
  held = lock_with_room(sizeof(command));
  return admit_and_submit(in_place, command, {});
}

RequestState& Session::write_remotely(const Intent& intent, wire::AccessCommand command,
                                      ByteView data) {
  return post_bytes(intent, command, data, Protocol::automatic);
}

Result<> Session::send_buffered(const Intent& intent, wire::SendCommand& command, ByteView data) {
  const auto refused = [&](Refusal refusal) {
    return error(Operation::send, refusal, intent.peer);
  };
  // A bad buffer must not pass for one that is too long for the budget.
  if (!is_usable(data, Use::read)) return refused(unreadable_data);
  if (stripe_hints.sends && send_in_stripe(intent, command, data, nullptr)) return {};
  Lock held(lock_);
  if (put_into_ring(held, intent, command, data)) {
    note_sender(command);
    return {};
  }
  if (const Prospect prospect = prospect_of_offer(intent, command);
      prospect != Prospect::none && offer(held, intent, command, data, prospect)) {
    return {};
  }
  if (const Refusal refusal = admit_copy(intent, data.size())) return refused(refusal);
  ByteSpan copy = take_from_pool(intent, data.size(), command.protocol);
  if (copy.size() != data.size()) {
    if (!copies_.has_spare(data.size())) progress_.drain();
    std::byte* block = copies_.take(data.size());
    if (block == nullptr) return refused({Cause::system, "there is no memory for the copy"});
    copy = {block, data.size()};
  }
  const wire::PeerId peer = intent.members->table.peer_of(intent.peer);
  if (!found_memory_for([&] { copy_budget_.take(peer, copy.size()); })) {
    give_back(copy);
    return refused(out_of_memory);
  }

  if (!is_short(data)) held.unlock();
  const bool copied = copy_buffer(copy.data(), data);
  if (!held) held.lock();
  if (!commands_.has_room(sizeof(command))) await_room(held, sizeof(command));
  if (const Refusal refusal = copied ? admit_buffered(intent) : unreadable_data) {
    give_back(copy);
    copy_budget_.give_back(peer, copy.size());
    return refused(refusal);
  }

  RequestState& request = submit(intent, command, copy);
  request.charged = peer;
  buffered_.add(request, command.peer);
  return {};
}

Refusal Session::admit_copy(const Intent& intent, std::size_t length) {
  if (const Refusal refusal = admit_buffered(intent)) return refusal;
  if (!copy_budget_.could_ever_admit(length)) return beyond_budget;
  const wire::PeerId peer = intent.members->table.peer_of(intent.peer);
  if (copy_budget_.admits(peer, length)) return {};
  progress_.drain();
  return copy_budget_.admits(peer, length) ? Refusal{} : over_budget;
}

bool Session::may_go_directly(const Intent& intent) const {
  return intent.operation != Operation::write && reports_.direct() != nullptr &&
         is_current(*intent.members) &&
         reports_.direct()->is_connected_to(intent.members->table.peer_of(intent.peer));
}

/// A caller that only ever sends must still get its copies back, so this takes in reports before
/// it uses more memory.
ByteSpan Session::take_from_pool(const Intent& intent, std::size_t length, Protocol wish) {
  const bool is_direct = length > wire::inline_limit && may_go_directly(intent);
  if (!send_pool_.wants(length, wish == Protocol::automatic ? protocol_ : wish, is_direct))
    return {};
  ByteSpan copy = send_pool_.take(length);
  if (!copy.empty()) return copy;
  progress_.drain();
  do {
    copy = send_pool_.take(length);
  } while (copy.empty() && send_pool_.grow());
  return copy;
}

}  // namespace orrery::rank
