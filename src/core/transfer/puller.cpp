// A transfer's start, the landing of its slices, and its end.
#include "core/transfer/puller.hpp"

#include <ranges>

#include "core/message/selector.hpp"

namespace orrery::core {
namespace {

/// Only a reset or damage ends a connection sooner than this. A stall never does.
constexpr TimeLimit brief_connection = Stall::first_redial / 2;
/// Confirming costs a round trip, which must be little beside the copies that it saves.
constexpr std::uint64_t least_confirmed_bytes = mebibyte;
constexpr Duration longest_confirmation = 2ms;

/// A link whose first pings were lost has no round trip yet, and may be a long one.
constexpr bool is_worth_confirming(Duration round_trip) {
  return round_trip > 0ns && round_trip <= longest_confirmation;
}

}  // namespace

void Puller::start(const Pull& pull, ByteView payload) {
  const PoolIndex index =
      transfers_.add({.pull = pull, .all_registered = pull.proposal == Protocol::pull});
  by_machine_.add(pull.report.peer.machine, index);
  if (pull.purpose == Pull::Purpose::write) {
    regions_.hold(pull.key);
  } else {
    RequestRecord& request = pull.endpoint->requests[pull.report.request.value];
    request.place = RequestRecord::Place::puller;
    request.index = index;
  }
  Machine& source = directory_[pull.report.peer.machine];
  const std::size_t sharers = directory_.paths_beside(source.id);
  transfers_[index].small = pull.proposal != Protocol::pull &&
                            pull.target.length <= std::min(eager_limit, unasked_share(sharers));
  // Pings are few, and those of a job's start are often slow, so the quickest slice counts too.
  if (pull.purpose == Pull::Purpose::receive && pull.proposal == Protocol::pull &&
      pull.target.length >= least_confirmed_bytes && !directory_.is_self(source) &&
      (is_worth_confirming(source.lease.round_trip()) ||
       is_worth_confirming(route_from(source.id).source.round_trip()))) {
    transfers_[index].confirmation = Confirmation::owed;
  }
  links_.want(source);
  if (!payload.empty()) {
    transfers_[index].asked = payload.size();
    transfers_[index].came_eagerly = true;
    land(index, 0, payload);
  }
  review(index);
}

bool Puller::take_over(PoolIndex index, wire::PeerId source, std::uint64_t copied) {
  Transfer& transfer = transfers_[index];
  if (transfer.pull.report.peer != source || !std::exchange(transfer.pull.is_left_to_ranks, false))
    return false;
  transfer.asked = std::min(copied, transfer.pull.target.length);
  // No page has been lent for what the ranks have copied.
  if (!transfer.wants_more()) transfer.confirmation = Confirmation::needless;
  review(index);
  return true;
}

void Puller::drop(PoolIndex index) {
  Transfer& transfer = transfers_[index];
  if (transfer.failure != Cause::none) return;
  transfer.dropped_at = environment_.now;
  // A slice in the control stream touches no memory by itself, so it need not be waited for.
  Route& route = route_from(transfer.pull.report.peer.machine);
  route.may_have_drop = true;
  if (transfer.outstanding > 0)
    std::erase_if(route.slices, [&](const auto& entry) {
      const auto& [id, slice] = entry;
      const bool is_meant = slice.in_stream && slice.transfer == index;
      if (is_meant) retire(route, id, slice);
      return is_meant;
    });
  abort(std::vector{index}, Cause::cancelled);
}

bool Puller::receive_shared(Machine& machine, const wire::DataFrame& frame, ByteView payload,
                            SharedBytes shared) {
  Route& route = route_from(machine.id);
  const auto found = route.slices.find(frame.slice);
  if (found == route.slices.end()) return true;  // It was interrupted, and asked for again.
  Slice& slice = found->second;
  if (frame.comes_late != 0) {
    if (slice.in_stream && std::exchange(slice.has_window, false))
      route.small_window.give_back(sizeof(wire::FetchFrame) + slice.range.length);
    return slice.in_stream;
  }
  if (slice.in_stream && slice.has_window) {
    route.small_window.note_overload(environment_.host_load.overloaded());
    route.small_window.returned(sizeof(wire::FetchFrame) + slice.range.length,
                                environment_.now - slice.asked_at);
  }
  if (frame.cause == Cause::none) {
    if (!slice.in_stream || payload.size() != slice.range.length) return false;
    place(route, frame.slice, payload, std::move(shared));
    return true;
  }
  if (route.awaited == slice.transfer) route.end_stall();
  Transfer& transfer = transfers_[slice.transfer];
  const bool is_for_now = frame.lacks_lanes != 0 || frame.cause == Cause::try_again;
  if (frame.lacks_lanes != 0) {
    if (slice.in_stream) return false;
    transfer.do_without_lanes();
  } else {
    is_for_now ? rest(slice.transfer) : note_failure(transfer, frame.cause);
  }
  if (!slice.in_stream) {
    environment_.network.forget_slice(machine.id, frame.slice);
    // Its transfer goes on, or ends, once it has been released.
    if (strand_if_in_use(route, frame.slice)) return true;
  }
  is_for_now ? ask_again(route, frame.slice) : settle(route, frame.slice, frame.cause);
  return true;
}

void Puller::note_stuck(wire::SliceId id) {
  Route& route = route_from(directory_.self().id);
  const auto found = route.slices.find(id);
  if (found == route.slices.end() || !route.stuck.insert(id).second) return;
  ingress_.settled(route.source, found->second.range.length);
  pins_.unpin(std::exchange(found->second.pins, {}));
}

/// Nothing of the slice has been stored.
void Puller::ask_again(Route& route, wire::SliceId id) {
  const Slice slice = route.slices.extract(id).mapped();
  retire(route, id, slice);
  transfers_[slice.transfer].gaps.push_back(slice.range);
  review(slice.transfer);
}

void Puller::rest(PoolIndex index) {
  if (!std::exchange(transfers_[index].rests, true)) resting_.push_back(index);
}

void Puller::wake_resting() {
  for (const PoolIndex index : std::exchange(resting_, {})) {
    if (std::exchange(transfers_[index].rests, false)) review(index);
  }
}

void Puller::landed(Machine& machine, wire::SliceId slice, Cause cause, bool source_registered) {
  Route& route = route_from(machine.id);
  const auto found = route.slices.find(slice);
  if (found == route.slices.end()) return;
  if (cause == Cause::try_again) return ask_again(route, slice);
  if (route.stuck.contains(slice)) {
    wake_resting();
  } else {
    machine.link.intake.note(found->second.range.length, found->second.asked_at, environment_.now);
    ingress_.note_overload(route.source, environment_.host_load.overloaded());
    ingress_.landed(route.source, found->second.range.length, found->second.asked_at,
                    environment_.now);
  }
  route.end_stall();
  if (found->second.range.length > IngressScheduler::probe_bytes) {
    ++machine.link.slices_landed;
    route.fruitless_connections = 0;
  }
  if (!directory_.is_self(machine)) links_.reply(machine, wire::SliceAckFrame{.slice = slice});
  if (!source_registered) transfers_[found->second.transfer].all_registered = false;
  settle(route, slice, cause);
}

void Puller::tick(Duration elapsed) {
  wake_resting();
  for (auto& [id, route] : routes_) {
    Machine& machine = directory_[id];
    if (directory_.is_self(machine)) continue;
    // On a very long link, answers always look held up.
    if (machine.answers_are_held_up() && machine.lease.round_trip() < tick_interval)
      route.held_up_at = environment_.now;
    if (route.on_lanes == 0) route.may_have_drop = false;
    if (keeps_a_drop_waiting(route)) {
      links_.reconnect(machine);
    } else if (route.on_lanes > 0) {
      watch_lanes(machine, route, elapsed);
    } else if (route.large.empty()) {
      route.end_stall();
    }
  }
}

bool Puller::keeps_a_drop_waiting(const Route& route) const {
  return route.may_have_drop &&
         std::ranges::any_of(route.slices | std::views::values, [&](const Slice& slice) {
           const Transfer& transfer = transfers_[slice.transfer];
           const Duration patience = transfer.pull.is_of_collective
                                         ? timing::patience_of_failed_collective
                                         : timing::patience_after_drop;
           return transfer.dropped_at && environment_.now - *transfer.dropped_at >= patience;
         });
}

/// This finds lanes that all bring nothing. The sender watches each one by itself.
void Puller::watch_lanes(Machine& machine, Route& route, Duration elapsed) {
  const auto oldest =
      std::ranges::find_if(route.slices, [](const auto& entry) { return !entry.second.in_stream; });
  if (oldest == route.slices.end()) return;
  // Until the fetch has arrived, it is the control stream that is slow or stuck.
  // Lanes that break at once leave no fetch the time for that.
  if (machine.link.stream.acknowledged() <= oldest->second.fetch_position &&
      environment_.now - oldest->second.asked_at > tick_interval) {
    return;
  }
  if (!route.awaited) route.awaited = oldest->second.transfer;
  if (route.progress.rises_to(environment_.network.received_on_lanes(machine.id))) route.stall = {};
  route.stall.length += elapsed;
  // The stall may be older than the connection, which must get its own round trips.
  const Duration tried_for =
      std::min(route.stall.length, environment_.now - machine.link.connected_at);
  // Among many links a slow sender is the likelier cause, and one that meets losses acts by itself.
  const Duration least_try = links_.are_many() ? timing::last_resort.get() : brief_connection.get();
  if (route.stall.length >= timing::longest_lane_stall) {
    links_.give_up(machine, Evidence::no_connection);
  } else if (machine.lease.fresh(environment_.now) &&
             tried_for >= std::max<Duration>(machine.time_to_mend(), least_try) &&
             route.stall.calls_for_redial()) {
    links_.replace_stuck_lanes(machine);
  }
}

void Puller::interrupt(Machine& machine) {
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return;
  Route& route = found->second;
  route.progress.start_over();
  // A path that resets each connection after so many bytes passes only short slices, as noise does.
  // One that drops them instead would take a stall for each slice, and is given up.
  const bool was_brief = environment_.now - machine.link.connected_at < brief_connection;
  if (route.on_lanes > 0 && was_brief &&
      ++route.fruitless_connections >= most_fruitless_connections)
    IngressScheduler::damaged(route.source);
  strand_slices(machine);
  std::erase_if(route.slices, [&](const auto& entry) {
    const auto& [id, slice] = entry;
    if (slice.in_stream) return false;
    keep_as_gap(slice, retire(route, id, slice));
    review(slice.transfer);
    return true;
  });
}

Puller::Route& Puller::route_from(wire::MachineId machine) {
  return routes_.try_emplace(machine, directory_.is_local(machine)).first->second;
}

std::vector<PoolIndex> Puller::transfers_from(wire::PeerId source) const {
  return by_machine_.of(source.machine, [&](PoolIndex index) {
    return transfers_[index].pull.report.peer == source;
  });
}

std::uint64_t Puller::retire(Route& route, wire::SliceId id, const Slice& slice) {
  leave_window(route, id, slice);
  return let_go_of_memory(id, slice);
}

void Puller::settle(Route& route, wire::SliceId id, Cause cause) {
  const Slice slice = route.slices.extract(id).mapped();
  retire(route, id, slice);
  note_failure(transfers_[slice.transfer], cause);
  if (cause != Cause::none) cancel_landings({slice.transfer});
  review(slice.transfer);
}

void Puller::note_failure(Transfer& transfer, Cause cause) {
  if (cause == Cause::none || transfer.failure != Cause::none) return;
  transfer.failure =
      cause == Cause::peer_died && source_has_left(transfer) ? Cause::peer_left : cause;
  transfer.awaits_death_notice = transfer.failure == Cause::peer_died;
  withdraw_turn(transfer);
}

/// Takes whichever step the transfer's state calls for.
void Puller::review(PoolIndex index) {
  Transfer& transfer = transfers_[index];
  if (transfer.confirmation == Confirmation::owed && transfer.outstanding == 0 &&
      transfer.landing == 0 && !transfer.wants_more()) {
    transfer.confirmation = Confirmation::asked;
    transfer.gaps.push_back({transfer.pull.target.length, 0});
  }
  // A leaver's agent would refuse the fetch, and the transfer might rest for long before it asks.
  if (transfer.wants_more() && source_has_left(transfer)) {
    const bool is_read = transfer.pull.purpose == Pull::Purpose::read;
    note_failure(transfer, is_read ? Cause::peer_left : Cause::message_withdrawn);
    cancel_landings({index});
  }
  if (transfer.wants_more()) {
    if (!transfer.rests && !transfer.pull.is_left_to_ranks) give_turn(index);
  } else if (transfer.outstanding == 0 && transfer.landing == 0 && !transfer.awaits_death_notice) {
    finish(index);
  } else if (transfer.outstanding == 0 && !transfer.awaits_death_notice &&
             transfer.failure != Cause::none && transfer.pull.purpose == Pull::Purpose::receive) {
    // Only the receive has to wait for its own slow page. A write's origin must too.
    answer_source(transfer, Protocol::pipeline);
  }
}

void Puller::answer_source(Transfer& transfer, Protocol protocol) {
  if (std::exchange(transfer.needs_no_answer, true)) return;
  const Pull& pull = transfer.pull;
  Cause cause = transfer.failure;
  if (cause == Cause::bad_buffer) cause = environment_.fault_in(*pull.endpoint->session);
  // A receive's buffer is none of the sender's business, as a write's region is.
  if (cause == Cause::bad_buffer && pull.purpose == Pull::Purpose::receive)
    cause = Cause::cancelled;
  if (transfer.dropped_at) cause = Cause::none;
  // The source would take a withdrawal for a fault of its buffer.
  const bool comes_of_leave = cause == Cause::message_withdrawn && source_has_left(transfer);
  cause = comes_of_leave ? Cause::closed : as_seen_by_peer(cause);
  links_.reply(directory_[pull.report.peer.machine],
               wire::FinishFrame{.cause = cause, .protocol = protocol, .sequence = pull.sequence});
}

void Puller::finish(PoolIndex index) {
  Transfer& transfer = transfers_[index];
  Pull& pull = transfer.pull;
  Machine& machine = directory_[pull.report.peer.machine];
  Protocol protocol = transfer.all_registered ? Protocol::pull : Protocol::pipeline;
  if (transfer.came_eagerly && transfer.failure == Cause::none) protocol = Protocol::eager;
  // An address can tell one endpoint of its source's death while the link is still up.
  const Quarantine* loss = pull.endpoint->quarantine(pull.report.peer);
  if (loss != nullptr && pull.purpose == Pull::Purpose::receive && transfer.failure == Cause::none)
    transfer.failure = loss->cause;
  if (transfer.failure == Cause::none) {
    environment_.count_received(protocol, pull.target.length,
                                pull.purpose == Pull::Purpose::receive);
  }
  if (transfer.failure == Cause::bad_buffer)
    transfer.failure = environment_.fault_in(*pull.endpoint->session);
  if (pull.purpose != Pull::Purpose::read) answer_source(transfer, protocol);
  if (pull.purpose == Pull::Purpose::write) {
    regions_.release(pull.key);
  } else {
    if (transfer.failure != Cause::none) pull.report.cause = transfer.failure;
    if (pull.purpose == Pull::Purpose::read)
      pull.report.cause = as_seen_by_origin(pull.report.cause);
    pull.report.protocol = protocol;
    endpoints_.complete(*pull.endpoint, pull.report);
  }
  if (Route& route = route_from(machine.id); route.awaited == index) route.end_stall();
  pull.endpoint = nullptr;
  transfer.rests = false;
  by_machine_.remove(pull.report.peer.machine, index);
  transfers_.remove(index);
}

}  // namespace orrery::core
