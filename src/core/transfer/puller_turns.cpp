// Which slice is asked for next.
#include "core/message/selector.hpp"
#include "core/transfer/puller.hpp"

namespace orrery::core {
namespace {

/// What small transfers may have asked for, plus what a long link holds. It is divided among the
/// sources, and each may have one under way in any case. The others wait their turn.
constexpr std::uint64_t small_window_bytes = mebibyte;
constexpr std::uint64_t small_bytes_per_microsecond = 512;
/// With this much in its copy queue, no more is fetched through the stream for an endpoint.
constexpr std::uint64_t most_landing_bytes = mebibyte;
/// The transfers that have waited for that return this many at a time, since they may have to wait
/// again. So the work of a round does not grow with their number.
constexpr int most_resumed = 1024;
/// Promise 5 sets transfers apart for 2 s after an outage. The rest is for seeing that it is over.
constexpr Duration time_to_catch_up = 1s;

/// One thread copies a slice, and only once it is registered. So a few transfers are cut finely
/// enough to keep every lane busy, and to have little left to copy after the last registration.
/// Only a lone one gets finer towards its end: among others, that would cost it its share.
constexpr std::uint64_t spread_over_lanes(std::uint64_t length, std::uint64_t asked,
                                          std::size_t transfers, bool has_idle_cores) {
  constexpr std::uint64_t slices = 16;
  const std::uint64_t finest = (has_idle_cores ? 128 : 512) * kibibyte;
  const std::uint64_t to_spread = transfers == 1 ? length - asked : length * transfers;
  return std::max(round_up(to_spread / slices, finest), finest);
}

}  // namespace

bool Puller::Transfer::comes_in_stream() const {
  return confirmation == Confirmation::asked || small;
}

bool Puller::Transfer::takes_one_turn() const {
  return pull.target.length <= eager_limit;
}

std::uint64_t Puller::Transfer::length_in_line() const {
  if (confirmation == Confirmation::asked) return 0;
  return std::max(std::min(pull.target.length, eager_limit),
                  comes_in_stream() ? 0 : pull.target.length - asked);
}

Puller::Range Puller::Transfer::take_range(std::uint64_t most, std::uint64_t longest_on_lane) {
  if (takes_one_turn() && most > IngressScheduler::probe_bytes) most = eager_limit;
  most = std::min(most, comes_in_stream() ? eager_limit : longest_on_lane);
  if (!gaps.empty()) {
    const Range gap = gaps.back();
    gaps.pop_back();
    if (gap.length <= most) return gap;
    gaps.push_back({gap.offset + most, gap.length - most});
    return {gap.offset, most};
  }
  const Range next{asked, std::min(most, pull.target.length - asked)};
  asked += next.length;
  return next;
}

void Puller::flush() {
  resume_congested();
  if (listed_.empty()) return;
  std::optional<SmallLoad> load;
  for (std::size_t index = 0; index < listed_.size(); ++index) {
    take_small_turns(*listed_[index], route_from(listed_[index]->id), load);
  }
  ingress_.expire(environment_.now, transfers_at_port());
  while (take_large_turn()) continue;
  for (Machine* machine : listed_) probe(*machine, route_from(machine->id));
  std::erase_if(listed_, [&](const Machine* machine) {
    Route& route = route_from(machine->id);
    route.listed = !route.large.empty() || !route.small.empty();
    return !route.listed;
  });
}

void Puller::give_turn(PoolIndex index) {
  Transfer& transfer = transfers_[index];
  if (transfer.turn) return;
  Machine& machine = directory_[transfer.pull.report.peer.machine];
  Route& route = route_from(machine.id);
  links_.unpark(machine);
  if (environment_.network.lacks_lanes(machine.id)) transfer.do_without_lanes();
  const bool in_stream = transfer.comes_in_stream();
  FairQueue& turns = in_stream ? route.small : route.large;
  transfer.turn = {turns.push(index, transfer.length_in_line()), in_stream};
  if (!in_stream && transfer.takes_one_turn()) ++route.short_turns;
  if (!std::exchange(route.listed, true)) listed_.push_back(&machine);
}

/// For one that has left its queue.
void Puller::end_turn(Route& route, Transfer& transfer) {
  if (transfer.turn && !transfer.turn->in_stream && transfer.takes_one_turn()) --route.short_turns;
  transfer.turn.reset();
}

void Puller::withdraw_turn(Transfer& transfer) {
  if (!transfer.turn) return;
  Route& route = route_from(transfer.pull.report.peer.machine);
  (transfer.turn->in_stream ? route.small : route.large).erase(transfer.turn->place);
  end_turn(route, transfer);
}

bool Puller::can_ask(const Machine& machine) const {
  return machine.link.state == LinkState::open &&
         (directory_.is_self(machine) || machine.link.connection == ConnectionState::up);
}

Puller::SmallLoad Puller::small_load_of_long_links() {
  SmallLoad load;
  for (const auto& [id, route] : routes_) {
    const CongestionWindow& window = route.small_window;
    if (window.used_bytes() == 0 || window.round_trip() <= long_round_trip) continue;
    if (directory_[id].lease.ignored()) continue;
    load.used_bytes += window.used_bytes();
    load.proven_bytes += window.proven_bytes();
    ++load.sources;
  }
  return load;
}

/// On a long link, a source that has no more to ask for still holds its part for a long time. So
/// all of those count, in `load`, which is worked out when it is first needed.
void Puller::take_small_turns(Machine& machine, Route& route, std::optional<SmallLoad>& load) {
  if (route.small.empty() || !can_ask(machine)) return;
  const Duration round_trip = machine.lease.round_trip();
  const std::uint64_t used_before = route.small_window.used_bytes();
  const std::uint64_t on_the_wire = round_trip / 1us * small_bytes_per_microsecond;
  std::uint64_t share =
      (small_window_bytes + on_the_wire) / listed_.size() / directory_.engines().per_machine();
  if (round_trip > long_round_trip) {
    if (!load) load = small_load_of_long_links();
    // This grows, so it can start from half as much.
    const std::uint64_t for_all = small_window_bytes + on_the_wire / 2 + load->proven_bytes;
    const std::uint64_t of_others = load->used_bytes - std::min(load->used_bytes, used_before);
    const std::uint64_t left = for_all - std::min(for_all, of_others);
    share = std::min(for_all / listed_.size(),
                     std::max(left, small_window_bytes / (load->sources + 1)));
  }
  while (!route.small.empty() && route.small_window.used_bytes() <= share &&
         route.small_window.has_room()) {
    route.small_window.note_round_trip(environment_.now, machine.lease.round_trip());
    route.small_window.wake(environment_.now, route.small_window.round_trip());
    serve(machine, route, route.small, eager_limit);
  }
  if (load) load->used_bytes += route.small_window.used_bytes() - used_before;
}

/// If only a short transfer may, that is moved to the front.
bool Puller::may_take_large_turn(Route& route) {
  if (ingress_.may_ask(route.source)) return true;
  if (route.short_turns == 0 || !ingress_.may_overdraw(route.source, route.short_bytes))
    return false;
  if (!route.large.promote([&](PoolIndex index) { return transfers_[index].takes_one_turn(); }))
    return false;
  transfers_[route.large.front()].turn = {route.large.place_of_front(), false};
  return true;
}

std::size_t Puller::transfers_at_port() {
  std::size_t transfers = 0;
  for (const Machine* machine : listed_) {
    if (can_ask(*machine) && !directory_.is_local(machine->id))
      transfers += route_from(machine->id).large.size();
  }
  return transfers;
}

/// False if no source may be asked.
bool Puller::take_large_turn() {
  Machine* next = nullptr;
  Route* next_route = nullptr;
  for (Machine* machine : listed_) {
    Route& route = route_from(machine->id);
    if (route.large.empty() || !can_ask(*machine)) continue;
    if (may_take_large_turn(route) &&
        (next == nullptr || IngressScheduler::place_in_line(route.source) <
                                IngressScheduler::place_in_line(next_route->source))) {
      next = machine;
      next_route = &route;
    }
  }
  if (next == nullptr) return false;
  ingress_.wake(next_route->source, environment_.now, next->lease.round_trip());
  serve(*next, *next_route, next_route->large,
        ingress_.slice_bytes(next_route->source, next_route->large.size(), transfers_at_port()));
  return true;
}

void Puller::probe(Machine& machine, Route& route) {
  if (route.large.empty() || !can_ask(machine) || !ingress_.may_probe(route.source)) return;
  ingress_.wake(route.source, environment_.now, machine.lease.round_trip());
  serve(machine, route, route.large, IngressScheduler::probe_bytes);
}

/// What has piled up in an outage would ideally have ended long ago, so the bounds of other
/// machines' transfers make no allowance for it. All of it then has one transfer's share of a port.
bool Puller::is_catching_up(const Route& route) const {
  return environment_.now <
         std::max(route.held_up_at, environment_.clock.woke_at()) + time_to_catch_up;
}

void Puller::serve(Machine& machine, Route& route, FairQueue& turns, std::uint64_t most) {
  const PoolIndex index = turns.front();
  Transfer& transfer = transfers_[index];
  // Among many transfers slices shrink, but not far, since shorter transfers go first anyway.
  const std::uint64_t least =
      std::min(transfer.length_in_line(), ingress_.turn_bytes(route.source));
  if (least > eager_limit && most > IngressScheduler::probe_bytes) most = std::max(most, least);
  if (!transfer.comes_in_stream() && environment_.network.lacks_lanes(machine.id)) {
    transfer.do_without_lanes();
  } else if (transfer.pull.purpose == Pull::Purpose::write &&
             !regions_.is_open(transfer.pull.key)) {
    transfer.failure = Cause::bad_key;
  } else if (is_congested(transfer)) {
    transfer.rests = true;
    congested_[transfer.ends()].push(index, std::min(transfer.length_in_line(), eager_limit));
  } else if (would_get_stuck(route, transfer)) {
    rest(index);
  } else {
    const std::uint64_t length = ask(machine, route, index, most);
    if (!turns.serve_in_part(length)) {
      turns.pop();
      end_turn(route, transfer);
    } else if (transfer.wants_more() && !transfer.comes_in_stream()) {
      return review(index);
    }
  }
  withdraw_turn(transfer);
  review(index);
}

bool Puller::would_get_stuck(const Route& route, const Transfer& transfer) const {
  return !transfer.comes_in_stream() && std::ranges::any_of(route.stuck, [&](wire::SliceId id) {
    const Pull& stuck = transfers_[route.slices.at(id).transfer].pull;
    return stuck.endpoint == transfer.pull.endpoint &&
           stuck.report.peer == transfer.pull.report.peer;
  });
}

/// Whether the target's memory is behind with the slices that it has had.
bool Puller::is_congested(const Transfer& transfer) {
  const Endpoint& target = *transfer.pull.endpoint;
  return transfer.comes_in_stream() ? target.landing_bytes >= most_landing_bytes
                                    : target.stranded_slices > 0;
}

/// A queue may hold transfers that have ended, and whose places others have taken.
void Puller::resume_congested() {
  for (auto& [ends, waiting] : congested_) {
    for (int resumed = 0; resumed < most_resumed && !waiting.empty();) {
      Transfer& transfer = transfers_[waiting.front()];
      if (transfer.rests && transfer.ends() == ends && is_congested(transfer)) break;
      const PoolIndex index = waiting.pop();
      if (!std::exchange(transfer.rests, false)) continue;
      ++resumed;
      review(index);
    }
  }
  std::erase_if(congested_, [](const auto& entry) { return entry.second.empty(); });
}

std::uint64_t Puller::ask(Machine& machine, Route& route, PoolIndex index, std::uint64_t most) {
  Transfer& transfer = transfers_[index];
  const Pull& pull = transfer.pull;
  Slice slice{
      .transfer = index, .asked_at = environment_.now, .in_stream = transfer.comes_in_stream()};
  const std::size_t sharers = std::max<std::size_t>(route.large.sharers(), 1);
  const bool has_idle_cores = 2 * transfers_.size() <= environment_.cores_to_lend;
  slice.range = transfer.take_range(
      std::min(most,
               spread_over_lanes(pull.target.length, transfer.asked, sharers, has_idle_cores)),
      route.source.longest_slice());

  wire::FetchFrame fetch{
      .protocol = Protocol::eager,
      .slice = {++last_slice_.value},
      .source = pull.sequence.value,
      .offset = pull.source_offset + slice.range.offset,
      .length = static_cast<std::uint32_t>(slice.range.length),
      .transfers = is_catching_up(route) ? 1 : static_cast<std::uint32_t>(sharers),
      .reach = pull.target.length - slice.range.offset};
  if (transfer.confirmation == Confirmation::owed) fetch.confirms = machine.link.connection_mark();
  if (pull.purpose == Pull::Purpose::read) {
    fetch.owner = pull.report.peer.slot;
    fetch.life = machine.members[fetch.owner].life;
    fetch.source = pull.key.value;
  }

  std::optional<Opening> opening{std::in_place};
  if (slice.in_stream) {
    route.small_window.take(sizeof(fetch) + slice.range.length);
  } else {
    opening = expect_on_lane(machine, route, slice, fetch);
  }
  if (slice.range.offset == 0 && pull.purpose != Pull::Purpose::write) {
    environment_.tracer.reached(wire::Milestone::moving, pull.endpoint->id, pull.report,
                                pull.proposal);
  }
  ++transfer.outstanding;
  if (opening) {
    send_fetch(machine, slice, fetch, *opening);
  } else {
    route.unopened.emplace(fetch.slice, fetch);
  }
  route.slices.emplace(fetch.slice, slice);
  return slice.range.length;
}

void Puller::opened(Machine& machine, wire::SliceId slice, Opening opening) {
  Route& route = route_from(machine.id);
  if (const auto fetch = route.unopened.extract(slice))
    send_fetch(machine, route.slices.at(slice), fetch.mapped(), opening);
}

void Puller::send_fetch(Machine& machine, Slice& slice, wire::FetchFrame fetch, Opening opening) {
  if (!slice.in_stream) fetch.protocol = opening.registered ? Protocol::pull : Protocol::pipeline;
  fetch.remote_key = opening.key;
  slice.fetch_position = machine.link.stream.end();
  links_.stream_to(machine).append(fetch);
}

/// Registers the slice's place if it can.
std::optional<Opening> Puller::expect_on_lane(Machine& machine, Route& route, Slice& slice,
                                              const wire::FetchFrame& fetch) {
  const Transfer& transfer = transfers_[slice.transfer];
  const Pull& pull = transfer.pull;
  SliceJob job{.slice = fetch.slice,
               .session = *pull.endpoint->session,
               .memory = pull.target.part(slice.range.offset, slice.range.length),
               .registered = pull.proposal == Protocol::pull,
               .guarded = pull.purpose == Pull::Purpose::write};
  if (job.registered) {
    slice.pins =
        job.guarded ? regions_.pin(pull.key, job, Access::write) : pins_.pin(job, Access::write);
  }
  ingress_.asked(route.source, slice.range.length, fetch.transfers, environment_.now);
  ++route.on_lanes;
  if (transfer.takes_one_turn()) route.short_bytes += slice.range.length;
  return environment_.network.expect_slice(machine.id, job);
}

}  // namespace orrery::core
