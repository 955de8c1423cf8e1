// Short messages between neighbours in a context that has a ring of its own, under no other lock
// than that of its shard. Anything unusual goes the usual way, so nothing fails here.
// journal/shards-for-threads.md has the reasons and the alternatives.
#include "rank/memory/page_check.hpp"
#include "rank/session/session.hpp"

namespace orrery::rank {

using core::PairReceiver;

/// A loss may be among the reports that are still unread.
inline bool Session::suits_shard(const Intent& intent) const {
  return phase() == Phase::attached && intent.fingerprint == nullptr && intent.peer != any_source &&
         is_current(*intent.members) && !reports_.has_reports() && !is_starved() &&
         channel_->reports_wait.load(std::memory_order_relaxed) == 0;
}

/// The end of a request in the allocator's memory, or of a task's, concerns the whole session.
inline bool Session::suits_shard(const wire::ReceiveCommand& command) const {
  const ByteView buffer{reinterpret_cast<const std::byte*>(command.buffer.address),
                        command.buffer.length};
  return command.mode == wire::ReceiveMode::take && command.waits != 0 &&
         buffer.size() <= wire::inline_limit && !wire::is_packed(command.buffer.address) &&
         !overlap(arena_.bytes(), buffer) && sightings_.empty() &&
         (tasks_.empty() || !tasks_.is_advancing());
}

inline RequestState& Session::begin_in_shard(std::size_t shard, const Intent& intent) {
  RequestState& request = *std::exchange(spares_[shard].first, spares_[shard].first->next);
  --spares_[shard].count;
  request.operation = intent.operation;
  request.peer = intent.peer;
  request.matched = false;
  request.copy = {};
  return request;
}

/// Only those that have succeeded are of a shard in the end.
bool Session::give_back_to_shard(RequestState& request) {
  constexpr std::size_t most_spares = 512;
  const std::size_t shard = request.finished() ? request.shard.load() : RequestState::no_shard;
  if (shard == RequestState::no_shard) return false;
  const auto held = lock_.lock_shard(shard);
  Spares& spares = spares_[shard];
  if (request.announced || request.cause != Cause::none || disowned_ || spares.count == most_spares)
    return false;
  request.next = std::exchange(spares.first, &request);
  ++spares.count;
  return true;
}

[[gnu::flatten]] bool Session::send_in_shard(const Intent& intent, wire::SendCommand& command,
                                             ByteView data, RequestState** request) {
  using Outcome = wire::PairWriter::Outcome;
  const std::size_t shard = PairReceiver::shard_of(command.context);
  if (data.size() > wire::inline_limit || !core::PairSender::suits(command, data.size()) ||
      intent.fingerprint != nullptr) {
    return false;
  }
  shard_hints.sends = false;
  auto held = lock_.lock_shard(shard);
  if (!suits_shard(intent) || reports_.pairs() == nullptr || !has_sent_) return false;
  command.buffer = extent_of(data);
  command.peer = intent.members->table.peer_of(intent.peer);
  if (request != nullptr ? spares_[shard].first == nullptr
                         : !takes_copies_ || !copy_budget_.admits(command.peer, data.size())) {
    return false;
  }
  core::PairSender& sender = reports_.pairs()->sender();
  const auto copy = [](std::byte* target, ByteView source) { return copy_buffer(target, source); };
  const auto outcome = sender.send_apart(command, data, copy);
  if (outcome != Outcome::published && outcome != Outcome::must_wake) return false;
  if (request != nullptr) {
    *request = &begin_in_shard(shard, intent);
    fill_in((*request)->completion, sender.report_of(command), intent.peer);
  }
  held.unlock();
  if (outcome == Outcome::must_wake) {
    const Lock whole(lock_);
    if (reports_.pairs() != nullptr)
      found_memory_for(
          [&] { reports_.pairs()->sender().wake(command.peer, wire::ring_of(command.context)); });
  }
  return shard_hints.sends = true;
}

bool Session::keep_in_shard(RequestState& request, const wire::ReceiveCommand& command) {
  if (!suits_shard(command) || is_starved()) return false;
  bool is_kept = false;
  reports_.with_receiver([&](PairReceiver& receiver) {
    receiver.delegate_for(command);
    is_kept = receiver.keep(command);
  });
  if (!is_kept) return false;
  request.shard.store(PairReceiver::shard_of(command.context), std::memory_order_relaxed);
  return shard_hints.receives = true;
}

[[gnu::flatten]] RequestState* Session::receive_in_shard(const Intent& intent,
                                                         wire::ReceiveCommand& command) {
  const std::size_t shard = PairReceiver::shard_of(command.context);
  shard_hints.receives = false;
  const auto held = lock_.lock_shard(shard);
  if (!suits_shard(intent) || !suits_shard(command) || reports_.pairs() == nullptr ||
      spares_[shard].first == nullptr) {
    return nullptr;
  }
  command.source = source_of(intent);
  command.request = spares_[shard].first->id;
  if (!reports_.pairs()->receiver().keep(command)) return nullptr;
  RequestState& request = begin_in_shard(shard, intent);
  request.pending.store(true, std::memory_order_relaxed);
  shard_hints.receives = true;
  return &request;
}

bool Session::match_in_shard(std::size_t shard) {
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
  const auto held = lock_.lock_shard(shard);
  return reports_.pairs() != nullptr && reports_.pairs()->receiver().match(shard, deliver);
}

/// Only the matcher's receives can wake a thread, so one that may sleep first has its own recalled.
bool Session::wait_in_shard(RequestState& request, const Deadline& deadline) {
  constexpr Duration patience = 50us;
  constexpr int looks_at_shard = 64;
  std::optional<Deadline> end;
  for (int looks = 1; !request.finished(); ++looks, spin_pause()) {
    const std::size_t shard = request.shard;
    if (shard == RequestState::no_shard || !match_in_shard(shard)) break;
    if (request.finished() || deadline.immediate()) return request.finished();
    if (looks % looks_at_shard != 0) continue;
    if (!end) end.emplace(patience);
    if (end->passed() || deadline.passed()) break;
    if (!progress_.has_burst_ended()) progress_.end_burst(false);
    progress_.poll();
  }
  recall_from_shard(request);
  return request.finished();
}

void Session::recall_from_shard(const RequestState& request) {
  const std::size_t shard = request.shard;
  if (shard == RequestState::no_shard || request.finished()) return;
  const Lock held(lock_);
  reports_.with_receiver([&](PairReceiver& receiver) { receiver.recall(shard); });
}

}  // namespace orrery::rank
