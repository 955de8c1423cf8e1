#include "core/pacing/egress_scheduler.hpp"

namespace orrery::core {
namespace {

/// So that no stream of short transfers can starve a long one.
constexpr std::uint32_t most_overtaken = 32;
/// A slice that is overtaken by this much was thrown away.
constexpr Duration presumed_lost = 500ms;

}  // namespace

void EgressScheduler::offer(Machine& machine, const SliceJob& job, const wire::FetchFrame& fetch) {
  if (directory_.is_local(machine.id)) return environment_.network.send_slice(machine.id, job);
  Route& route = routes_.try_emplace(machine.id, &machine).first->second;
  if (!route.has_slices()) listed_.push_back(&route);
  const bool left_behind = fetch.offset + fetch.reach <= eager_limit;
  (left_behind ? route.left_behind : route.waiting).push_back(job);
  route.transfers = std::max(fetch.transfers, 1U);
}

bool EgressScheduler::receive(Machine& machine, const wire::SliceAckFrame& frame) {
  if (frame.probe > wire::Probe::answer) return false;
  if (frame.probe == wire::Probe::question) {
    links_.reply(machine, wire::SliceAckFrame{.probe = wire::Probe::answer});
    return true;
  }
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return true;
  Route& route = found->second;
  if (frame.probe == wire::Probe::answer) {
    port_.probe_answered(route.user, environment_.now);
    return true;
  }
  const auto slice = std::ranges::find(route.under_way, frame.slice, &Departure::slice);
  if (slice == route.under_way.end()) return true;
  const Instant forgotten_before =
      route.user.is_silent() ? Instant::max() : slice->left_at - presumed_lost;
  port_.note_overload(environment_.host_load.overloaded());
  port_.landed(route.user, slice->length, slice->left_at, environment_.now);
  port_.give_back(route.user, slice->length);
  route.under_way.erase(slice);
  while (!route.under_way.empty() && route.under_way.front().left_at < forgotten_before)
    forget_oldest(route);
  return true;
}

void EgressScheduler::flush() {
  if (listed_.empty()) return;
  std::size_t waiting = 0;
  for (const Route* route : listed_) waiting += route->transfers;
  port_.expire(environment_.now, waiting);
  while (Route* next = next_to_send()) send(*next);
  for (Route* route : listed_) {
    if (port_.needs_probe(route->user)) probe(*route);
  }
}

void EgressScheduler::interrupt(wire::MachineId machine) {
  const auto found = routes_.find(machine);
  if (found == routes_.end()) return;
  Route& route = found->second;
  while (!route.under_way.empty()) forget_oldest(route);
  std::erase(listed_, &route);
  routes_.erase(found);
}

bool EgressScheduler::may_send(const Route& route) const {
  // A slice that was asked for before a reset is thrown away, and gets no slice ACK. So a silence
  // must hold nothing up. The receiver's own window limits what this lets through.
  if (route.user.is_silent()) return true;
  if (port_.is_unheard(route.user)) return false;
  // The network takes from each connection in turn, so one that is ahead is never late, and the
  // window alone would let it take its turns at the others' cost.
  return port_.has_room(route.user) && !port_.is_ahead(route.user) &&
         (!route.left_behind.empty() ||
          route.user.under_way_bytes() < sender_.room_beside_stream(*route.machine));
}

EgressScheduler::Route* EgressScheduler::next_to_send() {
  Route* next = nullptr;
  for (Route* route : listed_) {
    if (may_send(*route) &&
        (next == nullptr || route->user.place_in_line() < next->user.place_in_line())) {
      next = route;
    }
  }
  return next;
}

void EgressScheduler::send(Route& route) {
  const bool overtakes =
      !route.left_behind.empty() && (route.waiting.empty() || route.overtaken < most_overtaken);
  route.overtaken = overtakes && !route.waiting.empty() ? route.overtaken + 1 : 0;
  std::deque<SliceJob>& queue = overtakes ? route.left_behind : route.waiting;
  SliceJob job = queue.front();
  queue.pop_front();
  if (!route.has_slices()) std::erase(listed_, &route);
  while (route.under_way.size() >= remembered_limit) forget_oldest(route);
  route.under_way.push_back({job.slice, job.memory.length, environment_.now});
  port_.wake(route.user, environment_.now, sender_.round_trip_to(*route.machine));
  port_.take(route.user, job.memory.length, route.transfers, environment_.now);
  // Those that are ahead still keep one connection busy each.
  if (port_.is_behind(route.user)) job.lanes_due = route.transfers;
  environment_.network.send_slice(route.machine->id, job);
}

void EgressScheduler::probe(Route& route) {
  FairShare::probed(route.user, environment_.now, sender_.round_trip_to(*route.machine));
  links_.reply(*route.machine, wire::SliceAckFrame{.probe = wire::Probe::question});
}

void EgressScheduler::forget_oldest(Route& route) {
  port_.give_back(route.user, route.under_way.front().length);
  route.under_way.pop_front();
}

}  // namespace orrery::core
