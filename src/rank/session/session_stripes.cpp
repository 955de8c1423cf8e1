// Short messages between neighbours in a context that has a ring of its own, under no other lock
// than that of its stripe. Anything unusual goes the usual way, so nothing fails here.
// journal/shards-for-threads.md has the reasons and the alternatives.
#include "rank/memory/page_check.hpp"
#include "rank/session/post_patience.hpp"
#include "rank/session/session.hpp"
#include "rank/session/wait_policy.hpp"

namespace orrery::rank {

using core::PairReceiver;

/// A loss may be among the reports that are still unread.
inline bool Session::suits_stripe(const Intent& intent) const {
  return phase() == Phase::attached && intent.fingerprint == nullptr && intent.peer != any_source &&
         is_current(*intent.members) && !reports_.has_reports() && !is_starved() &&
         channel_->reports_wait.load(std::memory_order_relaxed) == 0;
}

/// The end of a request in the allocator's memory, or of a task's, concerns the whole session.
inline bool Session::suits_stripe(const wire::ReceiveCommand& command) const {
  const ByteView buffer{reinterpret_cast<const std::byte*>(command.buffer.address),
                        command.buffer.length};
  return command.mode == wire::ReceiveMode::take && command.waits != 0 &&
         buffer.size() <= wire::inline_limit && !wire::is_packed(command.buffer.address) &&
         !overlap(arena_.bytes(), buffer) && sightings_.empty() &&
         (tasks_.empty() || !tasks_.is_advancing());
}

inline RequestState& Session::begin_in_stripe(std::size_t stripe, const Intent& intent) {
  RequestState& request = *std::exchange(spares_[stripe].first, spares_[stripe].first->next);
  --spares_[stripe].count;
  request.operation = intent.operation;
  request.peer = intent.peer;
  request.matched = false;
  request.waits_in_stripe.store(intent.operation == Operation::receive, std::memory_order_relaxed);
  request.copy = {};
  return request;
}

bool Session::give_back_to_stripe(RequestState& request) {
  constexpr std::size_t most_spares = 512;
  if (!request.finished()) return false;
  const auto held = lock_.lock_stripe(request.stripe);
  Spares& spares = spares_[request.stripe];
  if (request.announced || request.cause != Cause::none || disowned_ || spares.count == most_spares)
    return false;
  request.next = std::exchange(spares.first, &request);
  ++spares.count;
  return true;
}

[[gnu::flatten]] bool Session::send_in_stripe(const Intent& intent, wire::SendCommand& command,
                                              ByteView data, RequestState** request) {
  using Outcome = core::PairSender::Outcome;
  const std::size_t stripe = PairReceiver::stripe_of(command.context);
  if (data.size() > wire::inline_limit || !core::PairSender::suits(command, data.size()) ||
      intent.fingerprint != nullptr) {
    return false;
  }
  stripe_hints.sends = false;
  auto held = lock_.lock_stripe(stripe);
  if (!suits_stripe(intent) || reports_.pairs() == nullptr || !has_sent_ || !takes_sends_)
    return false;
  command.buffer = extent_of(data);
  command.peer = intent.members->table.peer_of(intent.peer);
  if (request != nullptr ? spares_[stripe].first == nullptr
                         : !takes_copies_ || !copy_budget_.admits(command.peer, data.size())) {
    return false;
  }
  core::PairSender& sender = reports_.pairs()->sender();
  const auto copy = [](std::byte* target, ByteView source) { return copy_buffer(target, source); };
  const auto outcome = sender.send_apart(command, data, copy);
  if (outcome != Outcome::published && outcome != Outcome::must_wake) return false;
  if (request != nullptr) {
    *request = &begin_in_stripe(stripe, intent);
    fill_in((*request)->completion, wire::success_of(command, sender.incarnation_of(command)),
            intent.peer);
  }
  held.unlock();
  stripe_hints.sends = true;
  if (outcome == Outcome::published) return true;
  const Lock whole(lock_);
  if (reports_.pairs() != nullptr)
    found_memory_for([&] { sender.wake(command.peer, wire::ring_of(command.context)); });
  return true;
}

bool Session::keep_in_stripe(RequestState& request, const wire::ReceiveCommand& command) {
  if (!suits_stripe(command) || is_starved()) return false;
  reports_.call(&PairReceiver::delegate_for, command);
  if (reports_.pairs() == nullptr || !reports_.pairs()->receiver().keep(command)) return false;
  request.stripe = PairReceiver::stripe_of(command.context);
  request.waits_in_stripe = true;
  return stripe_hints.receives = true;
}

[[gnu::flatten]] RequestState* Session::receive_in_stripe(const Intent& intent,
                                                          wire::ReceiveCommand& command) {
  const std::size_t stripe = PairReceiver::stripe_of(command.context);
  stripe_hints.receives = false;
  const auto held = lock_.lock_stripe(stripe);
  if (!suits_stripe(intent) || !suits_stripe(command) || reports_.pairs() == nullptr ||
      spares_[stripe].first == nullptr) {
    return nullptr;
  }
  command.source = source_of(intent);
  command.request = spares_[stripe].first->id;
  if (!reports_.pairs()->receiver().keep(command)) return nullptr;
  RequestState& request = begin_in_stripe(stripe, intent);
  request.pending.store(true, std::memory_order_relaxed);
  stripe_hints.receives = true;
  return &request;
}

bool Session::match_in_stripe(std::size_t stripe) {
  const auto deliver = [&](const wire::CompletionReport& report, ByteView payload) {
    if (!payload.empty() && !fill_buffer(reinterpret_cast<std::byte*>(report.address), payload))
      return false;
    RequestState& request = requests_[report.request];
    request.matched = true;
    request.cause = Cause::none;
    fill_in(request.completion, report, request.peer);
    request.pending.store(false, std::memory_order_release);
    return true;
  };
  const auto held = lock_.lock_stripe(stripe);
  return reports_.pairs() != nullptr && reports_.pairs()->receiver().match(stripe, deliver);
}

/// Only the matcher's receives can wake a thread, so one that may sleep first has its own recalled.
bool Session::wait_in_stripe(RequestState& request, const Deadline& deadline) {
  constexpr int looks_at_stripe = 64;
  constexpr int looks_before_yielding = 16 * looks_at_stripe;
  std::optional<PostPatience> patience;
  for (int looks = 1; request.waits_in_stripe && !request.finished(); ++looks) {
    if (!match_in_stripe(request.stripe)) break;
    if (request.finished() || deadline.immediate()) return request.finished();
    if (sleeps_in_waits) break;
    spin_pause();
    if (looks % looks_at_stripe != 0) continue;
    if (!patience) patience.emplace(50us, waits_.layout());
    if (!patience->lasts(true) || deadline.passed()) break;
    if (!progress_.has_burst_ended()) progress_.end_burst(false);
    progress_with_sockets();
    waits_.pause();
    // The sender may need this very core.
    if (looks >= looks_before_yielding) std::this_thread::yield();
  }
  recall_from_stripe(request);
  return request.finished();
}

void Session::recall_from_stripe(const RequestState& request) {
  if (!request.waits_in_stripe || request.finished()) return;
  const Lock held(lock_);
  reports_.call(&PairReceiver::recall_stripe, request.stripe);
}

}  // namespace orrery::rank
