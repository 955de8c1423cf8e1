// The slices that have left the network, and have yet to leave the target's memory alone.
#include "core/transfer/puller.hpp"

namespace orrery::core {

/// For a slice that has come in the control stream.
void Puller::place(Route& route, wire::SliceId id, ByteView payload, SharedBytes shared) {
  const Slice slice = route.slices.extract(id).mapped();
  retire(route, id, slice);
  const Transfer& transfer = transfers_[slice.transfer];
  if (transfer.failure != Cause::none || payload.empty()) return review(slice.transfer);
  land(slice.transfer, slice.range.offset, payload, std::move(shared));
}

void Puller::land(PoolIndex index, std::uint64_t offset, ByteView payload, SharedBytes shared) {
  Transfer& transfer = transfers_[index];
  const Pull& pull = transfer.pull;
  ++transfer.landing;
  pull.endpoint->landing_bytes += payload.size();
  const CopyOrder order{this, landings_.add({index, payload.size()}), pull.report.peer,
                        pull.purpose == Pull::Purpose::write};
  const wire::Extent memory = pull.target.part(offset, payload.size());
  if (shared) return endpoints_.copies().write(*pull.endpoint, order, memory, std::move(shared));
  copy_bytes(endpoints_.copies().write(*pull.endpoint, order, memory).data(), payload);
}

void Puller::copied(Endpoint& /*endpoint*/, PoolIndex token, const Copy& copy) {
  const PoolIndex index = landings_[token].transfer;
  end_landing(token, copy.outcome == Copy::Outcome::done ? Cause::none : Cause::bad_buffer);
  review(index);
}

/// For transfers that have failed. The caller reviews them.
void Puller::cancel_landings(const std::vector<PoolIndex>& aborted) {
  std::vector<Endpoint*> targets;
  for (const PoolIndex index : aborted) {
    Endpoint* target = transfers_[index].pull.endpoint;
    if (transfers_[index].landing > 0 && std::ranges::find(targets, target) == targets.end())
      targets.push_back(target);
  }
  if (targets.empty()) return;
  const std::set<PoolIndex> all(aborted.begin(), aborted.end());
  const auto is_aborted = [&](PoolIndex token) { return all.contains(landings_[token].transfer); };
  for (Endpoint* target : targets) {
    for (const PoolIndex token : endpoints_.copies().cancel(*target, *this, is_aborted))
      end_landing(token, Cause::none);
  }
}

void Puller::end_landing(PoolIndex token, Cause cause) {
  const Landing landing = landings_[token];
  landings_.remove(token);
  Transfer& transfer = transfers_[landing.transfer];
  ORRERY_INVARIANT(transfer.landing > 0);
  --transfer.landing;
  transfer.pull.endpoint->landing_bytes -= landing.length;
  note_failure(transfer, cause);
}

void Puller::strand_slices(const Machine& machine) {
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return;
  Route& route = found->second;
  for (auto next = route.slices.begin(); next != route.slices.end();) {
    const auto& [id, slice] = *next++;
    if (!slice.in_stream) strand_if_in_use(route, id);
  }
}

/// For a slice that the host has just dropped.
bool Puller::strand_if_in_use(Route& route, wire::SliceId id) {
  const bool is_stuck = environment_.network.still_stores(id);
  if (!is_stuck && !environment_.network.is_being_revoked(id)) return false;
  Slice& slice = stranded_.insert(route.slices.extract(id)).position->second;
  leave_window(route, id, slice);
  Transfer& transfer = transfers_[slice.transfer];
  ++transfer.landing;
  // A revocation is brief, and says nothing of the target's memory, so no other transfer waits.
  slice.is_being_revoked = !is_stuck;
  if (slice.is_being_revoked) return true;
  pins_.unpin(std::exchange(slice.pins, {}));
  Endpoint& target = *transfer.pull.endpoint;
  ++target.stranded_slices;
  if (transfer.pull.purpose == Pull::Purpose::write)
    target.stranded_writers.emplace(id, transfer.pull.report.peer);
  return true;
}

Endpoint* Puller::released(wire::SliceId id) {
  const auto stranded = stranded_.extract(id);
  if (!stranded) return nullptr;
  const Slice& slice = stranded.mapped();
  Transfer& transfer = transfers_[slice.transfer];
  Endpoint& target = *transfer.pull.endpoint;
  ORRERY_INVARIANT(transfer.landing > 0 && (slice.is_being_revoked || target.stranded_slices > 0));
  --transfer.landing;
  if (!slice.is_being_revoked) --target.stranded_slices;
  target.stranded_writers.erase(id);
  keep_as_gap(slice, let_go_of_memory(id, slice));
  review(slice.transfer);
  if (!slice.is_being_revoked) wake_resting();
  return &target;
}

void Puller::leave_window(Route& route, wire::SliceId id, const Slice& slice) {
  Transfer& transfer = transfers_[slice.transfer];
  ORRERY_INVARIANT(transfer.outstanding > 0);
  --transfer.outstanding;
  if (slice.in_stream) {
    if (slice.has_window)
      route.small_window.give_back(sizeof(wire::FetchFrame) + slice.range.length);
    return;
  }
  if (route.stuck.erase(id) == 0) ingress_.settled(route.source, slice.range.length);
  route.unopened.erase(id);
  --route.on_lanes;
  if (transfer.takes_one_turn()) route.short_bytes -= slice.range.length;
}

std::uint64_t Puller::let_go_of_memory(wire::SliceId id, const Slice& slice) {
  pins_.unpin(slice.pins);
  const Pull& pull = transfers_[slice.transfer].pull;
  const bool is_guarded = !slice.in_stream && pull.purpose == Pull::Purpose::write;
  return is_guarded ? environment_.network.take_stored_bytes(id) : 0;
}

/// A write applies at most once, so the bytes that it has stored are not fetched again.
void Puller::keep_as_gap(const Slice& slice, std::uint64_t stored) {
  if (stored < slice.range.length)
    transfers_[slice.transfer].gaps.push_back(
        {slice.range.offset + stored, slice.range.length - stored});
}

}  // namespace orrery::core
