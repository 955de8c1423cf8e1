// The way from the agent to the application.
#include "rank/session/session.hpp"

namespace orrery::rank {
namespace {

constexpr std::size_t ring_records = ipc::Ring::capacity / cache_line_bytes;
constexpr const char* black_hole_detail =
    "small packets pass but large ones are lost, so check the MTU along the path";

}  // namespace

void Session::check_idle_rings() {
  await_backlog();
  const Lock held(lock_);
  reports_.call(&core::PairReceiver::check_dormant);
}

bool Session::try_to_tend() {
  if (!reports_.has_input() && !reports_.has_stale_list() && disturbances() == disturbances_told_ &&
      copies_seen_ == 0 && !reports_.lacks_memory() && !reports_.has_farewells()) {
    return true;
  }
  const Lock held(lock_, std::try_to_lock);
  if (!held) return false;
  if (phase() != Phase::attached) return true;
  reports_.review_memory();
  if (is_starved()) lock_.call_progress_thread();
  const std::uint64_t copy = reports_.placer().placing() ? reports_.placer().copies() : 0;
  if (std::exchange(copies_seen_, copy) == copy && copy != 0) {
    for (std::size_t count = 0; count < ring_records && reports_.ring_reader().ready();
         count += ReportReader::batch_records) {
      reports_.read(Caller::watchdog);
    }
    reports_.call(&core::PairRings::expire, Clock::now());
    commands_.flush();
  }
  reports_.list_messages();
  const bool has_passed_on = pass_farewells_on();
  // The agent would refuse the last messages of the collectives that may still finish.
  if (is_in_grace() && !tasks_.empty()) {
    groups_.let_breaks_age(Clock::now(), end_of_grace_);
    tell_of_old_breaks();
    return has_passed_on && copy == 0;
  }
  const bool told = tell_of_broken_groups();
  if (told) disturbances_told_ = disturbances();
  return told && has_passed_on && copy == 0;
}

void Session::prefetch(wire::RequestId request, std::uint64_t address) {
  if (request.value < requests_.capacity()) orrery::prefetch(requests_[request]);
  if (address != 0) prefetch_line(reinterpret_cast<std::byte*>(address));
}

/// A member may be waiting for this one in a group that is broken.
void Session::foresee(const wire::PeerReport& report) {
  if (report.kind != wire::ReportKind::peer) return;
  const bool while_away = report.change == PeerChange::lost
                              ? report.own_absence != 0
                              : peers_.was_lost_while_away(report.peer);
  groups_.note_loss(report.peer, while_away);
}

void Session::take_completion(const wire::CompletionReport& report) {
  ORRERY_INVARIANT(report.request.value < requests_.capacity());
  RequestState& request = requests_[report.request];
  // The name that a preview gives to a peer may still mean another here.
  const Cause cause =
      request.operation == Operation::group && is_starved() ? Cause::system : report.cause;
  if (cause == Cause::system && is_starved()) request.detail = out_of_memory.detail;
  request.matched = report.matched != 0;
  fill_in(request.completion, report,
          request.members != nullptr ? request.members->table.rank_of(report.peer) : request.peer);
  if (request.operation == Operation::group) request.completion.immediate = report.peer.packed();
  if (cause == Cause::peer_unreachable && peers_.is_behind_black_hole(report.peer))
    request.detail = black_hole_detail;
  if (cause == Cause::bad_buffer && request.operation == Operation::receive && request.matched)
    request.detail = "the message that it had matched is lost";
  if (cause == Cause::none) {
    has_sent_ |= request.operation == Operation::send;
    if (request.operation == Operation::group && !is_rank(report.peer))
      peers_.acquaint(report.peer, report.incarnation);
  } else if (request.owner == Owner::step) {
    steps_.note_failure(request, report.peer, cause);
  }
  const auto sighting = wire::Sighting::in(report);
  if (sighting && request.operation == Operation::receive)
    found_memory_for([&] { sightings_.add(*sighting); });
  finish(request, cause);
}

bool Session::awaits_sighted(RequestState& request) {
  const Lock held(lock_);
  return sightings_.has(request.id) && reports_.has_yet_to_hear_for(request.id);
}

void Session::forget_sighting(RequestState& request) {
  const Lock held(lock_);
  sightings_.forget(request.id);
}

void Session::take_peer_report(const wire::PeerReport& report) {
  if (report.kind == wire::ReportKind::acquaintance)
    return peers_.acquaint(report.peer, report.incarnation);
  if (report.kind == wire::ReportKind::vacancy) {
    if (report.peer.slot == wire::no_slot) return peers_.forget_machine(report.peer.machine);
    reports_.forget(report.peer);
    return peers_.forget_leaver(report.peer);
  }
  const wire::PeerRange peers = wire::peers_of(report);
  const Rank first = world_->table.rank_of(report.peer);
  const auto follows_first = [&](wire::PeerId peer) {
    return world_->table.rank_of(peer).value == first.value + (peer - report.peer);
  };
  // A job's ranks need not be numbered machine by machine.
  if (first != no_rank && !std::ranges::all_of(peers.each(), follows_first)) {
    for (const wire::PeerId peer : peers.each()) take_peer_report(report.of(peer));
    return;
  }
  if (epoch() != Epoch{} && first != no_rank) {
    const wire::AgentId& agent_id = job_.machines[report.peer.machine.value];
    peers_.acquaint(peers, wire::incarnation_of(agent_id, report.peer.slot, 0));
  }
  peers_.record({.change = report.change,
                 .cause = report.cause,
                 .never_heard = report.never_heard != 0,
                 .rank = first,
                 .incarnation = report.incarnation,
                 .peer = report.peer.packed(),
                 .serial = report.serial,
                 .epoch = epoch().value},
                report.black_hole != 0, report.own_absence != 0, report.further);
  // A return implies a loss, even if none was reported.
  for (const wire::PeerId peer : peers.each())
    groups_.note_loss(peer, peers_.was_lost_while_away(peer));
  // Each group counts from the first death among its own members, so a run of them delays no error.
  if (!peers_.is_dead(report.peer)) {
    end_of_grace_ = std::min(end_of_grace_, Clock::now());
  } else if (!tasks_.empty()) {
    end_of_grace_ = Clock::now() + grace_after_death;
  }
  has_events_ = true;
  note_disturbance();
}

void Session::finish(RequestState& request, Cause cause) {
  ORRERY_INVARIANT(lock_.is_held() && !request.finished());
  request.cause = cause;
  if (cause != Cause::none) request.claims = false;
  courier_buffers_.end(request.id, cause, attachment_.couriers);
  packed_.end(request.id, cause, attachment_.couriers);
  holds_.end(request.id);
  reports_.status().note_gone(request.id);
  if (!sightings_.empty()) sightings_.forget(request.id);
  if (request.members != nullptr) std::exchange(request.members, nullptr)->release();
  give_back(request.copy);
  request.pending.store(false, std::memory_order_release);
  tasks_.note_finished(request.id);
  if (&request != being_posted_) {
    progress_.publish_news();
    progress_.wake_sleepers();
  }
  switch (request.owner) {
    case Owner::handle:
    case Owner::task:
      if (request.announced) list_finished(request);
      return;
    case Owner::flush:
      copy_budget_.give_back(request.charged, request.copy.size());
      buffered_.note_finished(request);
      return release(request);
    case Owner::leave: --awaited_by_leave_; return release(request);
    case Owner::step: steps_.note_finished(); return release(request);
    case Owner::nobody: return release(request);
  }
}

void Session::list_finished(RequestState& request) {
  finished_.push_back(request);
  has_finished_.store(true, std::memory_order_relaxed);
}

}  // namespace orrery::rank
