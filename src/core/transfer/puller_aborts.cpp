// The transfers that end early, because their endpoint, their source or its machine has gone.
#include <ranges>

#include "core/transfer/puller.hpp"

namespace orrery::core {

void Puller::abort(const Endpoint& endpoint, Cause cause) {
  std::vector<PoolIndex> aborted;
  for (PoolIndex index = 0; index < transfers_.extent(); ++index) {
    if (transfers_[index].pull.endpoint == &endpoint) aborted.push_back(index);
  }
  abort(aborted, cause);
}

void Puller::abort(const std::vector<PoolIndex>& aborted, Cause cause) {
  for (const PoolIndex index : aborted) {
    Transfer& transfer = transfers_[index];
    if (transfer.failure == Cause::none) transfer.failure = cause;
    transfer.awaits_death_notice = false;
    withdraw_turn(transfer);
  }
  const std::vector<wire::SliceId> recalled = recall_slices(aborted);
  cancel_landings(aborted);
  for (const PoolIndex index : aborted) review(index);
  for (const wire::SliceId id : recalled) settle(route_from(directory_.self().id), id, cause);
}

/// Returns those of their slices that this machine's own lanes have given up, now or before, and
/// that are not stranded.
std::vector<wire::SliceId> Puller::recall_slices(const std::vector<PoolIndex>& transfers) {
  const auto route = routes_.find(directory_.self().id);
  if (transfers.empty() || route == routes_.end()) return {};
  std::vector<wire::SliceId> recalled;
  for (auto next = route->second.slices.begin(); next != route->second.slices.end();) {
    auto& [id, slice] = *next++;
    if (slice.in_stream || std::ranges::find(transfers, slice.transfer) == transfers.end())
      continue;
    if (!slice.recalled) {
      slice.recalled = environment_.network.recall_slice(id);
      if (!slice.recalled || strand_if_in_use(route->second, id)) continue;
    }
    recalled.push_back(id);
  }
  return recalled;
}

void Puller::forsake(wire::PeerId source, Cause cause) {
  Route& route = route_from(source.machine);
  for (auto next = route.slices.begin(); next != route.slices.end();) {
    const auto& [id, slice] = *next++;
    const Transfer& transfer = transfers_[slice.transfer];
    if (transfer.pull.report.peer == source && transfer.failure != Cause::none)
      settle(route, id, cause);
  }
}

void Puller::forsake(const Endpoint& endpoint, Cause cause) {
  for (auto& [machine, route] : routes_) {
    for (auto next = route.slices.begin(); next != route.slices.end();) {
      const auto& [id, slice] = *next++;
      if (slice.in_stream && transfers_[slice.transfer].pull.endpoint == &endpoint)
        settle(route, id, cause);
    }
  }
}

void Puller::collect_sources(const Endpoint& endpoint, std::set<wire::MachineId>& machines) const {
  for (const auto& [machine, route] : routes_) {
    for (const Slice& slice : route.slices | std::views::values) {
      if (!slice.in_stream && transfers_[slice.transfer].pull.endpoint == &endpoint)
        machines.insert(machine);
    }
  }
}

void Puller::collect_unfinished_aborts(const Machine& machine, Starts& members) const {
  for (const PoolIndex index : by_machine_.of(machine.id)) {
    const Transfer& transfer = transfers_[index];
    if (transfer.failure != Cause::none && transfer.outstanding > 0)
      members.emplace(transfer.pull.report.peer.slot, transfer.pull.report.incarnation);
  }
}

bool Puller::has_slices_after_stop(const Machine& machine) const {
  const auto route = routes_.find(machine.id);
  return route != routes_.end() &&
         std::ranges::any_of(route->second.slices | std::views::values, [&](const Slice& slice) {
           return !slice.in_stream && is_stop(transfers_[slice.transfer].failure);
         });
}

void Puller::forsake_stream_after_stop(const Machine& machine) {
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return;
  Route& route = found->second;
  for (auto next = route.slices.begin(); next != route.slices.end();) {
    const auto& [id, slice] = *next++;
    const Cause failure = transfers_[slice.transfer].failure;
    if (slice.in_stream && is_stop(failure)) settle(route, id, failure);
  }
}

void Puller::end_writes(wire::PeerId origin, const Endpoint& target, Cause cause) {
  const std::vector<PoolIndex> writes = by_machine_.of(origin.machine, [&](PoolIndex index) {
    const Pull& pull = transfers_[index].pull;
    return pull.purpose == Pull::Purpose::write && pull.report.peer == origin &&
           pull.endpoint == &target;
  });
  if (writes.empty()) return;
  abort(writes, cause);
  if (directory_[origin.machine].link.connection == ConnectionState::up) fence_writes(origin);
}

void Puller::fence_writes(wire::PeerId party) {
  const auto is_stray = [&](const Slice& slice) {
    const Transfer& transfer = transfers_[slice.transfer];
    const Pull& pull = transfer.pull;
    return !slice.in_stream && pull.purpose == Pull::Purpose::write &&
           transfer.failure != Cause::none &&
           (pull.report.peer == party || pull.endpoint->id == party);
  };
  const auto fence = [&](wire::MachineId source, Route& route) {
    // Within this machine, the slices were recalled when the write was aborted.
    if (source == directory_.self().id) return;
    for (auto next = route.slices.begin(); next != route.slices.end();) {
      const auto& [id, slice] = *next++;
      if (!is_stray(slice)) continue;
      if (!environment_.network.discard_slice(source, id))
        return links_.reconnect(directory_[source]);
      links_.reply(directory_[source], wire::SliceAckFrame{.slice = id});
      settle(route, id, Cause::none);
    }
  };
  if (party.machine == directory_.self().id) {
    for (auto& [source, route] : routes_) fence(source, route);
  } else if (const auto found = routes_.find(party.machine); found != routes_.end()) {
    fence(found->first, found->second);
  }
}

void Puller::abort(Machine& machine, Cause cause) {
  const auto found = routes_.find(machine.id);
  for (const PoolIndex index : by_machine_.of(machine.id)) transfers_[index].needs_no_answer = true;
  abort(by_machine_.of(machine.id), cause);
  if (found == routes_.end()) return;
  Route& route = found->second;
  while (!route.slices.empty()) {
    const auto& [id, slice] = *route.slices.begin();
    settle(route, id, cause);
  }
  route.end_stall();
}

void Puller::note_left(wire::PeerId source) {
  for (const PoolIndex index : transfers_from(source)) {
    Transfer& transfer = transfers_[index];
    if (std::exchange(transfer.awaits_death_notice, false)) transfer.failure = Cause::peer_left;
    review(index);
  }
}

bool Puller::has_stuck_slices() const {
  const auto route = routes_.find(directory_.self().id);
  return route != routes_.end() && !route->second.stuck.empty();
}

void Puller::abort_stuck_leftovers(absl::FunctionRef<bool(wire::SequenceNumber)> is_on_offer) {
  const Route& route = route_from(directory_.self().id);
  std::set<PoolIndex> stuck;
  for (const wire::SliceId id : route.stuck) stuck.insert(route.slices.at(id).transfer);
  for (const PoolIndex index : stuck) {
    const Transfer& transfer = transfers_[index];
    const Pull& pull = transfer.pull;
    if (transfer.awaits_death_notice) continue;
    if (pull.purpose != Pull::Purpose::receive && !regions_.is_open(pull.key)) {
      abort(std::vector{index}, source_has_left(transfer) ? Cause::peer_left : Cause::bad_key);
    } else if (pull.purpose != Pull::Purpose::read && !is_on_offer(pull.sequence)) {
      abort(std::vector{index}, Cause::message_withdrawn);
    }
  }
}

void Puller::end_writes_to(const std::set<Key>& keys) {
  const auto is_meant = [&](PoolIndex index) {
    const Pull& pull = transfers_[index].pull;
    return pull.endpoint != nullptr && pull.purpose == Pull::Purpose::write &&
           keys.contains(pull.key) && !transfers_[index].awaits_death_notice;
  };
  std::vector<PoolIndex> writes;
  std::set<wire::PeerId> origins;
  for (PoolIndex index = 0; index < transfers_.extent(); ++index) {
    if (!is_meant(index)) continue;
    writes.push_back(index);
    origins.insert(transfers_[index].pull.report.peer);
  }
  abort(writes, Cause::bad_key);
  for (const wire::PeerId origin : origins) {
    Route& route = route_from(origin.machine);
    for (auto next = route.slices.begin(); next != route.slices.end();) {
      const auto& [id, slice] = *next++;
      if (slice.in_stream && is_meant(slice.transfer)) settle(route, id, Cause::bad_key);
    }
    if (directory_[origin.machine].link.connection == ConnectionState::up) fence_writes(origin);
  }
}

bool Puller::source_has_left(const Transfer& transfer) const {
  const Member* source = directory_.find(transfer.pull.report.peer);
  return source != nullptr && source->state == wire::MemberState::left;
}

}  // namespace orrery::core
