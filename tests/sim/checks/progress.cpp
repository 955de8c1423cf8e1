#include "sim/checks/progress.hpp"

#include "sim/checks/open_bugs.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

constexpr Duration allowance = 50ms;
/// The contract reports apart the transfers that overlap a pause or a cut, or this long after one.
constexpr Duration aftermath = 2s;
/// It gives as long after packet loss. This check gives that only to a first contact, which is set
/// up by datagrams, and otherwise much less.
constexpr Duration aftermath_of_loss = 100ms;

/// What a holdup has put off is tried again at each tick, a little of it at first.
constexpr TimeLimit aftermath_of_holdup = 2 * core::tick_interval;

bool has_bytes(const Operation& operation) {
  return operation.succeeded() || operation.ended_with(Cause::truncated);
}

/// Whether a one-sided operation had any bytes to move, even if a fault then stopped it.
bool was_admitted(const Operation& access) {
  return access.region != nullptr && access.posted.step != 0 &&
         (access.succeeded() || !access.at_once) && !access.ended_with(Cause::bad_key) &&
         !access.ended_with(Cause::out_of_bounds) && !access.ended_with(Cause::access_denied);
}

/// A completion that is ready counts for a rank that is stopped. Any other must have got it.
Instant end_of(const Operation& operation) {
  return operation.owner->was_stopped(operation.ready_at, operation.completed.time)
             ? operation.ready_at
             : operation.completed.time;
}

/// A rank that is stopped matches nothing, and places no small read.
bool needs_its_rank(const Operation& operation) {
  return operation.kind != Kind::access || operation.access_mode == wire::AccessMode::read;
}

/// A lost peer's messages are set aside until the application has acknowledged its return, or its
/// loss if it has left.
Instant receivable_from(const Operation& receive, const Process& sender) {
  Instant since = Instant::min();
  const auto standing = receive.owner->standings.find(receive.report->peer);
  if (standing == receive.owner->standings.end()) return since;
  const auto wait_for = [&](const std::vector<Moment>& acknowledgements) {
    for (const Moment moment : acknowledgements) {
      if (moment.step < receive.completed.step) since = std::max(since, moment.time);
    }
  };
  wait_for(standing->second.resumptions);
  if (sender.leave_operation != nullptr) wait_for(standing->second.loss_acknowledgements);
  // A successor may itself have left and been succeeded before its arrival is acknowledged.
  if (sender.leave_operation == nullptr) return since;
  const std::vector<wire::PeerReport>& reports = receive.owner->reports;
  const auto arrival = std::ranges::find_if(reports, [&](const wire::PeerReport& report) {
    return report.change == PeerChange::restarted && report.incarnation == sender.incarnation();
  });
  if (arrival == reports.end()) return since;
  const auto& overtaken = standing->second.overtaken_resumptions;
  if (const auto first = overtaken.lower_bound(arrival->serial); first != overtaken.end())
    wait_for({first->second});
  return since;
}

}  // namespace

void ProgressCheck::conclude(bool /*drained*/) {
  std::vector<Transfer> transfers = transfers_by_start();
  note_first_contacts(transfers);
  schedule(transfers);
  timings_ = {};
  for (Transfer& transfer : transfers) {
    if (transfer.end) judge(transfer);
  }
  if (timings_.late + timings_.slow_apart > 0) blame(transfers);
}

std::vector<ProgressCheck::Transfer> ProgressCheck::transfers_by_start() const {
  std::vector<Transfer> transfers;
  for (const Operation& operation : world_.history) {
    if (operation.kind == Kind::access && was_admitted(operation)) {
      transfers.push_back(transfer_of_access(operation));
    } else if (operation.done() && operation.report->matched != 0) {
      transfers.push_back(transfer_of_match(operation));
    }
  }
  std::ranges::stable_sort(transfers, {}, &Transfer::start);
  return transfers;
}

ProgressCheck::Transfer ProgressCheck::transfer_of_match(const Operation& receive) const {
  const Operation& send = world_.history[receive.report->value];
  Transfer transfer{.operation = &receive,
                    .source = &send.owner->agent(),
                    .target = &receive.owner->agent(),
                    .length = std::min(send.buffer.length, receive.buffer.length),
                    .start = std::max({send.posted.time, receive.posted.time,
                                       receivable_from(receive, *send.owner)})};
  if (!has_bytes(receive)) return transfer;
  const bool ends_send = receive.receive_mode == wire::ReceiveMode::take && send.succeeded();
  transfer.end = std::max(receive.completed.time, ends_send ? end_of(send) : Instant::min());
  return transfer;
}

ProgressCheck::Transfer ProgressCheck::transfer_of_access(const Operation& access) {
  Transfer transfer{.operation = &access,
                    .source = &access.owner->agent(),
                    .target = &access.region->owner->agent(),
                    .length = access.buffer.length,
                    .start = access.posted.time};
  if (access.access_mode == wire::AccessMode::read) std::swap(transfer.source, transfer.target);
  const bool is_read = access.access_mode == wire::AccessMode::read;
  if (access.succeeded()) transfer.end = is_read ? access.completed.time : end_of(access);
  return transfer;
}

/// Two agents are in contact once an operation between them, in either direction, has had its
/// answer. A reset ends that, and they have to make contact again.
void ProgressCheck::note_first_contacts(std::vector<Transfer>& transfers) const {
  const auto pair_of = [](const Transfer& transfer) {
    return std::pair<const Agent*, const Agent*>(std::minmax(transfer.source, transfer.target));
  };
  std::map<std::pair<const Agent*, const Agent*>, std::set<Instant>> answers;
  for (const Transfer& transfer : transfers) {
    const Operation& operation = *transfer.operation;
    const Operation& answered =
        operation.kind == Kind::access ? operation : world_.history[operation.report->value];
    if (answered.succeeded()) answers[pair_of(transfer)].insert(answered.ready_at);
  }
  for (Transfer& transfer : transfers) {
    const std::set<Instant>& times = answers[pair_of(transfer)];
    const auto first = times.lower_bound(last_reset_before(transfer));
    transfer.first_contact = first == times.end() || *first > transfer.start;
  }
}

Instant ProgressCheck::last_reset_before(const Transfer& transfer) const {
  Instant last = Instant::min();
  for (const Outage& outage : world_.outages.all()) {
    if (outage.kind == Outage::Kind::reset && outage.start <= transfer.start &&
        outage.touches(transfer.source->site(), transfer.target->site())) {
      last = outage.start;
    }
  }
  return last;
}

/// After each, the two machines have to make a first contact again.
std::int64_t ProgressCheck::resets_during(const Transfer& transfer) const {
  return std::ranges::count_if(world_.outages.all(), [&](const Outage& outage) {
    return outage.kind == Outage::Kind::reset && outage.start > transfer.start &&
           outage.start <= *transfer.end &&
           outage.touches(transfer.source->site(), transfer.target->site());
  });
}

/// Unless the network limits what a machine receives, each transfer passes one link alone, and
/// sharing each link by itself is max-min fair.
void ProgressCheck::schedule(std::vector<Transfer>& transfers) {
  const NetworkShape& shape = world_.network.shape;
  links_.clear();
  for (Transfer& transfer : transfers) {
    const auto pass = [&](const Agent* agent, Passage passage, std::uint64_t rate) {
      IdealLink& link = links_.try_emplace({agent->site(), passage}, rate).first->second;
      transfer.places.emplace_back(&link, link.add(transfer.start, transfer.length));
    };
    if (transfer.source == transfer.target) {
      pass(transfer.source, Passage::memory, Agent::copied_bytes_per_microsecond);
      continue;
    }
    pass(transfer.source, Passage::outward, shape.bytes_per_microsecond);
    if (shape.inward_bytes_per_microsecond != 0)
      pass(transfer.target, Passage::inward, shape.inward_bytes_per_microsecond);
  }
  for (auto& [name, link] : links_) link.schedule();
}

void ProgressCheck::judge(Transfer& transfer) {
  const Duration took = *transfer.end - transfer.start;
  // No bound is below the allowance, so a quick transfer's wire time need not be worked out.
  const Duration bound = took <= allowance / 2 ? allowance : bound_of(transfer);
  const bool late = took > bound;
  const Instant until = transfer.start + std::min(took, bound);
  const bool disturbed = is_disturbed(transfer, until);
  const Operation& operation = *transfer.operation;
  transfer.met_stop =
      needs_its_rank(operation) && operation.owner->was_stopped(transfer.start, until);
  if (disturbed || transfer.met_stop) {
    ++timings_.apart;
    timings_.slow_apart += late ? 1 : 0;
  } else {
    timings_ += {.timed = 1, .late = late ? 1U : 0U, .worst = seconds(took) / seconds(bound)};
  }
  if (!late || disturbed) return;
  transfer.lateness = fmt::format(
      "promise 5: {} took {:.3f} s from {:.6f}, over its bound of {:.3f} s", *transfer.operation,
      seconds(took), seconds(transfer.start.time_since_epoch()), seconds(bound));
}

/// A late transfer shows the open bug only if it would be in time, had it and all others been
/// posted when their ranks' holdups were over. One that a stop has put off is timed from its end.
void ProgressCheck::blame(std::vector<Transfer>& transfers) {
  for (Transfer& transfer : transfers) {
    transfer.places.clear();
    if (transfer.met_stop) {
      for (const auto& [start, end] : transfer.operation->owner->stops) {
        if (start <= *transfer.end) transfer.start = std::max(transfer.start, end);
      }
    }
    transfer.put_off = put_off(transfer);
  }
  std::ranges::stable_sort(transfers, {}, &Transfer::start);
  schedule(transfers);
  for (const Transfer& transfer : transfers) {
    if (transfer.lateness.empty()) continue;
    const Duration bound = bound_of(transfer);
    Instant due = transfer.start + bound;
    // A holdup may have put it off into a stop.
    for (const auto& [start, end] : transfer.operation->owner->stops) {
      if (needs_its_rank(*transfer.operation) && start <= due) due = std::max(due, end + bound);
    }
    const bool is_explained = (transfer.put_off || transfer.met_stop) &&
                              (*transfer.end <= due || is_disturbed(transfer, due));
    world_.timeline.require(is_explained, "{}", transfer.lateness);
    if (is_explained && transfer.put_off)
      world_.timeline.show_open_bug(late_transfers_in_holdups, transfer.lateness);
  }
}

Duration ProgressCheck::bound_of(const Transfer& transfer) const {
  Duration wire_time{};
  for (const auto& [link, index] : transfer.places)
    wire_time = std::max(wire_time, link->wire_time(index));
  const std::int64_t round_trips = (transfer.first_contact ? 3 : 1) + 3 * resets_during(transfer);
  return 2 * (wire_time + round_trips * round_trip_of(transfer)) + allowance;
}

Duration ProgressCheck::round_trip_of(const Transfer& transfer) const {
  const NetworkShape& shape = world_.network.shape;
  return transfer.source != transfer.target ? 2 * (shape.latency + shape.jitter) : 0ns;
}

/// Moves its start behind the holdups of its own two processes. False if it has met none.
bool ProgressCheck::put_off(Transfer& transfer) const {
  const Operation& operation = *transfer.operation;
  const Process* other = operation.kind == Kind::access
                             ? operation.region->owner
                             : world_.history[operation.report->value].owner;
  const Instant posted = transfer.start;
  const Instant ended = transfer.end.value_or(operation.done() ? operation.completed.time : posted);
  // A refusal may still be on its way when the holdup ends.
  const Duration delay = aftermath_of_holdup + round_trip_of(transfer);
  for (const Process* process : {other, static_cast<const Process*>(operation.owner)}) {
    for (const auto& [start, end] : process->holdups) {
      if (start <= ended)
        transfer.start = std::max(transfer.start, std::min(end, world_.now()) + delay);
    }
  }
  return transfer.start != posted;
}

bool ProgressCheck::is_disturbed(const Transfer& transfer, Instant until) const {
  const Site one = transfer.source->site();
  const Site other = transfer.target->site();
  const auto overlaps = [&](const Outage& outage) {
    if (outage.start > until || !outage.touches(one, other)) return false;
    if (outage.kind == Outage::Kind::reset) return false;
    if (outage.kind != Outage::Kind::crash) return outage.end >= transfer.start - aftermath;
    // An agent that has a successor is not connected to the job, even if it runs.
    const auto ended = [&](const Agent* agent) {
      return outage.near[agent->site()] && outage.start > agent->started_at();
    };
    return ended(transfer.source) || ended(transfer.target);
  };
  const Instant since = transfer.start - (transfer.first_contact ? aftermath : aftermath_of_loss);
  return std::ranges::any_of(world_.outages.all(), overlaps) ||
         (one != other && world_.network.lost_a_datagram(one, other, since, until));
}

}  // namespace orrery::sim
