#include "agent/crew.hpp"

#include <sys/socket.h>

#include "base/error_deadline.hpp"
#include "base/suspension.hpp"

namespace orrery::agent {

bool Crew::read_from_owner(const Descriptor& socket) {
  static_assert(offsetof(wire::RankExit, slot) == 0 && offsetof(wire::RankPause, slot) == 0);
  const std::lock_guard lock(mutex_);
  std::array<std::byte, sizeof(wire::RankExit)> buffer;
  ssize_t length = 0;
  while ((length = ::recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0) {
    wire::PeerId rank;
    if (length == sizeof(wire::RankExit) || length == sizeof(wire::RankPause)) {
      std::memcpy(&rank.slot.value, buffer.data(), sizeof(rank.slot));
      rank = engines_.by_engine(rank);
      copy_bytes(buffer.data(), bytes_of(rank.slot));
    }
    seats_[engines_.index_of(rank.machine)].packets.emplace_back(buffer.begin(),
                                                                 buffer.begin() + length);
  }
  return length != 0;
}

Crew::Packets Crew::take_packets(std::size_t engine) {
  const std::lock_guard lock(mutex_);
  return std::exchange(seats_[engine].packets, {});
}

Duration Crew::take_suspension(std::size_t engine) {
  const std::lock_guard lock(mutex_);
  const Duration news = orrery::take_suspension();
  for (Seat& seat : seats_) seat.suspension += news;
  return std::exchange(seats_[engine].suspension, {});
}

std::size_t Crew::number_loss(wire::MachineId engine) {
  constexpr TimeLimit time_for_all_to_notice = at_least(5s);
  const std::lock_guard lock(mutex_);
  const Instant before = std::exchange(lost_at_[engines_.machine_of(engine)], Clock::now());
  return engines_.further > 0 && Clock::now() - before < time_for_all_to_notice ? 0 : ++losses_;
}

void Crew::introduce(const Session& session) {
  if (engines_.further == 0 || !session.pair_files) return;
  const std::lock_guard lock(mutex_);
  std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
  files_[session.incarnation] = session.pair_files;
}

bool Crew::share_ring_end(const Session& session, const wire::PairNotice& notice) {
  std::unique_lock lock(mutex_);
  const auto found = files_.find(notice.incarnation);
  const auto peer = found != files_.end() ? found->second.lock() : nullptr;
  if (!peer || !session.pair_files) return false;
  if (notice.is_for_sender()) {
    const auto waiting = peer->rings.find({session.incarnation, notice.ring});
    if (waiting == peer->rings.end() || waiting->second.first != notice.number) return false;
    const Descriptor ring = std::move(peer->rings.extract(waiting).mapped().second);
    lock.unlock();
    return session.hand_over(notice.number, std::array{ring.get(), peer->channel.get()});
  }
  lock.unlock();
  auto ring = create_shared_memory("orrery-pair", wire::PairRing::bytes_for(notice.capacity));
  if (!ring || !session.hand_over(notice.number, std::array{ring->get(), peer->pool.get()}))
    return false;
  lock.lock();
  auto& rings = session.pair_files->rings;
  std::erase_if(rings, [&](const auto& entry) { return !files_.contains(entry.first.first); });
  rings[{notice.incarnation, notice.ring}] = {notice.number, std::move(*ring)};
  return true;
}

void Crew::leave(std::size_t engine, const Statistics& statistics) {
  const std::lock_guard lock(mutex_);
  seats_[engine].statistics = statistics;
}

void Crew::leave(std::size_t engine, wire::Snapshot snapshot) {
  const std::lock_guard lock(mutex_);
  seats_[engine].snapshot = std::move(snapshot);
}

void Crew::add_siblings(std::size_t engine, Statistics& statistics) {
  using S = Statistics;
  const std::lock_guard lock(mutex_);
  for (const auto count :
       {&S::eager_messages, &S::pull_messages, &S::pipeline_messages, &S::eager_bytes,
        &S::pull_bytes, &S::pipeline_bytes, &S::staged_bytes, &S::declined_messages,
        &S::waiting_envelopes, &S::registrations, &S::registration_hits, &S::registration_evictions,
        &S::connected_machines}) {
    for (const Seat& seat : seats_)
      statistics.*count += &seat != &seats_[engine] ? seat.statistics.*count : 0;
  }
  statistics.pinned_bytes = budgets_.pinned_bytes;
  statistics.pinned_peak_bytes = budgets_.pinned_peak_bytes;
}

wire::Snapshot Crew::with_siblings(std::size_t engine, wire::Snapshot snapshot) {
  if (engines_.further == 0) return snapshot;
  const auto append = [](auto& list, const auto& more) {
    list.insert(list.end(), more.begin(), more.end());
  };
  const std::lock_guard lock(mutex_);
  for (const Seat& seat : seats_) {
    if (&seat == &seats_[engine]) continue;
    append(snapshot.endpoints, seat.snapshot.endpoints);
    append(snapshot.operations, seat.snapshot.operations);
    append(snapshot.pace.ranks, seat.snapshot.pace.ranks);
    append(snapshot.pace.links, seat.snapshot.pace.links);
    snapshot.pace.stolen = std::max(snapshot.pace.stolen, seat.snapshot.pace.stolen);
  }
  std::erase_if(snapshot.links, [&](const auto& link) { return engines_.index_of(link.id) > 0; });
  std::map<wire::MachineId, wire::LinkPace> links;
  for (const wire::LinkPace& link : std::exchange(snapshot.pace.links, {})) {
    const wire::MachineId peer = engines_.machine_of(link.peer);
    if (peer == machine_) continue;
    wire::LinkPace& sum = links[peer];
    sum = {peer,
           std::max(sum.busy, link.busy),
           std::max(sum.stalled, link.stalled),
           0,
           std::max(sum.round_trip_microseconds, link.round_trip_microseconds),
           sum.bytes_per_second + link.bytes_per_second};
  }
  for (const auto& [peer, link] : links) snapshot.pace.links.push_back(link);
  std::ranges::stable_sort(snapshot.pace.links, std::greater(), &wire::LinkPace::bytes_per_second);
  return snapshot;
}

}  // namespace orrery::agent
