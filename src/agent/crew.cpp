#include "agent/crew.hpp"

#include <sys/socket.h>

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
    const auto ring = peer->rings.extract(session.incarnation);
    lock.unlock();
    return ring && session.hand_over(notice.number, std::array{ring.mapped().get(), peer->channel.get()});
  }
  lock.unlock();
  auto ring = create_shared_memory("orrery-pair", wire::PairRing::bytes_for(notice.capacity));
  if (!ring || !session.hand_over(notice.number, std::array{ring->get(), peer->pool.get()}))
    return false;
  lock.lock();
  auto& rings = session.pair_files->rings;
  std::erase_if(rings, [&](const auto& entry) { return !files_.contains(entry.first); });
  rings[notice.incarnation] = std::move(*ring);
  return true;
}

}  // namespace orrery::agent
