// The way from the agent to the application.
#include "rank/memory/fault_guard.hpp"
#include "rank/session/session.hpp"

namespace orrery::rank {
namespace {

constexpr std::size_t reports_ahead = 32;
constexpr const char* black_hole_detail =
    "small packets pass but large ones are lost, so check the MTU along the path";

/// Returns the outcome of the report's request, whose buffer may have gone bad since its post.
Cause place(const wire::CompletionReport& report, ByteView payload) {
  auto* buffer = reinterpret_cast<std::byte*>(report.address);
  return guarded_copy(buffer, payload) ? report.cause : Cause::bad_buffer;
}

}  // namespace

void Session::drain_and_advance() {
  Lock held(lock_);
  take_reports();
  advance_due_tasks(held);
}

void Session::drain() {
  take_reports();
  delegate_due_tasks();
}

void Session::take_reports() {
  if (phase() == Phase::orphaned || phase() == Phase::closed || !reports_.ready()) return;
  const bool deep = requests_.in_use() >= RequestTable::cached_count;
  for (std::size_t count = 0;; ++count) {
    if (deep && count % reports_ahead == 0) prefetch_requests();
    const ByteView record = reports_.next();
    if (record.empty()) break;
    take_report(record);
  }
  release_reports();
}

Duration Session::work_in_background() {
  constexpr Duration task_tick = 50ms;
  Lock held(lock_);
  drain_in_background(held);
  if (!tasks_.empty() && Clock::now() >= next_task_tick_) {
    next_task_tick_ = Clock::now() + task_tick;
    tasks_.wake_all();
  }
  advance_due_tasks(held);
  return tasks_.empty() ? Duration(1h) : task_tick;
}

void Session::drain_in_background(Lock& held) {
  while (phase() == Phase::attached || phase() == Phase::leaving) {
    const ByteView record = reports_.next();
    if (record.empty()) break;
    if (record.size() > sizeof(wire::CompletionReport)) {
      ByteView payload = record;
      const auto report = take<wire::CompletionReport>(payload).value();
      place_without_lock(held, report, payload);
    } else {
      take_report(record);
    }
    if (reports_.unreleased_bytes() >= ipc::Ring::capacity / 4) release_reports();
  }
  release_reports();
}

/// The payload leaves the ring first, so that the ring can go round while its page is awaited.
void Session::place_without_lock(Lock& held, const wire::CompletionReport& report,
                                 ByteView payload) {
  std::array<std::byte, wire::inline_limit> copy;  // NOLINT(*-member-init)
  ORRERY_INVARIANT(payload.size() <= copy.size() && report.request.value < requests_.capacity());
  copy_bytes(copy.data(), payload);
  placing_ = &requests_[report.request];
  reports_.begin_placing(report);
  publish_news();
  next_report_.store(reports_.word_to_poll(), std::memory_order_release);

  held.unlock();
  const Cause cause = place(report, std::span{copy}.first(payload.size()));
  held.lock();

  reports_.end_placing();
  RequestState& request = *std::exchange(placing_, nullptr);
  if (std::exchange(placing_in_vain_, false)) {
    fail_unmatched(request, Cause::agent_lost);
  } else {
    take_completion(report, cause);
  }
  // A thread may have found the ring empty meanwhile, and gone to sleep.
  publish_news();
  wake_sleepers();
}

void Session::take_report(ByteView record) {
  if (is_completion(record)) [[likely]] {
    const auto report = take<wire::CompletionReport>(record);
    ORRERY_INVARIANT(report && report->unplaced == record.size());
    take_completion(*report, place(*report, record));
  } else {
    take_peer_report(take<wire::PeerReport>(record).value());
  }
}

void Session::release_reports() {
  // The agent may have found the ring full, and gone to sleep on the rest.
  if (reports_.release() >= ipc::Ring::capacity / 4) wake_agent();
  next_report_.store(reports_.word_to_poll(), std::memory_order_release);
  publish_news();
}

/// So that the next reports miss the cache together, and not one after another.
void Session::prefetch_requests() {
  ipc::RingReader reader = reports_.ring_reader();
  for (std::size_t count = 0; count < reports_ahead; ++count) {
    ByteView record = reader.read();
    const auto report = take<wire::CompletionReport>(record);
    if (!report || report->kind != wire::ReportKind::completion) return;
    if (report->request.value < requests_.capacity()) prefetch(requests_[report->request]);
    if (report->unplaced != 0) prefetch_line(reinterpret_cast<std::byte*>(report->address));
  }
}

/// For an application that computes, while a member waits for it in a group that is broken. The
/// reports stay where they are, since placing a payload could hold the watchdog up.
void Session::look_ahead_for_losses() {
  ipc::RingReader reader(channel_->reports,
                         std::max(looked_ahead_to_, reports_.ring_reader().position()));
  for (ByteView record = reader.read(); !record.empty(); record = reader.read()) {
    if (static_cast<wire::ReportKind>(record[0]) != wire::ReportKind::peer) continue;
    const auto report = take<wire::PeerReport>(record);
    if (!report) continue;
    const bool while_away = report->change == PeerChange::lost
                                ? report->own_absence != 0
                                : peers_.was_lost_while_away(report->peer);
    groups_.note_loss(report->peer, while_away);
  }
  looked_ahead_to_ = reader.position();
}

void Session::take_completion(const wire::CompletionReport& report, Cause cause) {
  ORRERY_INVARIANT(report.request.value < requests_.capacity());
  RequestState& request = requests_[report.request];
  ORRERY_INVARIANT(!request.finished());

  request.matched = report.matched != 0;
  request.completion = {
      .peer =
          request.members != nullptr ? request.members->table.rank_of(report.peer) : request.peer,
      .incarnation = report.incarnation,
      .tag = report.tag,
      .length = report.length,
      .immediate = request.operation == Operation::group ? report.peer.packed() : report.value,
      .protocol = report.protocol};
  if (cause == Cause::peer_unreachable && peers_.is_behind_black_hole(report.peer))
    request.detail = black_hole_detail;
  if (cause == Cause::bad_buffer && request.operation == Operation::receive && request.matched)
    request.detail = "the message that it had matched is lost";
  if (cause == Cause::none) {
    has_sent_ |= request.operation == Operation::send;
    if (request.operation == Operation::group && !is_rank(report.peer))
      peers_.acquaint(report.peer, report.incarnation);
  }
  const auto sighting = wire::Sighting::in(report);
  if (sighting && request.operation == Operation::receive)
    found_memory_for([&] { sightings_.add(*sighting); });
  finish(request, cause);
}

bool Session::take_sighting(RequestState& request, const Deadline& missed) {
  if (missed.immediate()) return false;
  const Lock held(lock_);
  return sightings_.take(request.id);
}

void Session::take_peer_report(const wire::PeerReport& report) {
  if (report.kind == wire::ReportKind::acquaintance)
    return peers_.acquaint(report.peer, report.incarnation);
  if (report.kind == wire::ReportKind::vacancy) return peers_.forget_machine(report.peer.machine);
  if (epoch() != Epoch{} && is_rank(report.peer)) {
    const wire::AgentId& agent_id = job_.machines[report.peer.machine.value];
    peers_.acquaint(report.peer, wire::incarnation_of(agent_id, report.peer.slot, 0));
  }
  peers_.record({.change = report.change,
                 .cause = report.cause,
                 .never_heard = report.never_heard != 0,
                 .rank = world_->table.rank_of(report.peer),
                 .incarnation = report.incarnation,
                 .peer = report.peer.packed(),
                 .serial = report.serial,
                 .epoch = epoch().value},
                report.black_hole != 0, report.own_absence != 0);
  // A return implies a loss, even if none was reported.
  groups_.note_loss(report.peer, peers_.was_lost_while_away(report.peer));
  has_events_ = true;
  note_disturbance();
}

void Session::finish(RequestState& request, Cause cause) {
  request.cause = cause;
  if (cause != Cause::none) request.claims = false;
  courier_buffers_.end(request.id, cause, attachment_.couriers);
  holds_.end(request.id);
  if (!sightings_.empty()) sightings_.take(request.id);
  if (request.members != nullptr) std::exchange(request.members, nullptr)->release();
  give_back(request.copy);
  request.pending.store(false, std::memory_order_release);
  tasks_.note_finished(request.id);
  switch (request.owner) {
    case Owner::handle:
    case Owner::task:
      if (request.announced) list_finished(request);
      return;
    case Owner::flush: finish_buffered(request); return release(request);
    case Owner::leave: --awaited_by_leave_; return release(request);
    case Owner::nobody: return release(request);
  }
}

void Session::finish_buffered(RequestState& request) {
  if (request.cause != Cause::none) [[unlikely]] {
    Error loss = request.error();
    loss.operation = Operation::flush;
    flushes_.note_loss(request.mark, loss, senders_[request.id.value]);
  }
  copy_budget_.give_back(request.charged, request.copy.size());
  buffered_.remove(request);
  const RequestState* oldest = buffered_.front();
  buffered_settled_.store(oldest != nullptr ? oldest->mark : buffered_count_,
                          std::memory_order_release);
}

void Session::list_finished(RequestState& request) {
  finished_.push_back(request);
  has_finished_.store(true, std::memory_order_relaxed);
}

void Session::publish_news() {
  news_.store(news_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
}

}  // namespace orrery::rank
