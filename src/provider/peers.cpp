#include "provider/peers.hpp"

#include "provider/provider.hpp"

namespace orrery::provider {
namespace {

/// After the other losses it is this endpoint that no peer can reach again, so that a wildcard
/// receive would wait for ever. Those are never acknowledged.
bool is_loss_of_peer(Cause cause) {
  return cause == Cause::peer_died || cause == Cause::peer_stopped ||
         cause == Cause::peer_unreachable || cause == Cause::peer_returned;
}

}  // namespace

void Peers::append(std::span<const Address> addresses) {
  if (try_append(addresses)) return;
  for (const Address& address : addresses) {
    if (!try_append({&address, 1})) ranks_.push_back(no_rank);
  }
}

bool Peers::try_append(std::span<const Address> addresses) {
  const auto first = group_.add(addresses);
  if (!first) {
    if (addresses.size() == 1) warn(first.error().message());
    return false;
  }
  for (Rank rank = *first; rank.value < group_.size(); ++rank.value) {
    members_.push_back({ranks_.size()});
    ranks_.push_back(rank);
  }
  std::erase_if(lost_strangers_, [&](const PeerEvent& loss) { return mark_lost(loss); });
  return true;
}

void Peers::remove(fi_addr_t position) {
  const Rank rank = std::exchange(ranks_[position], no_rank);
  if (rank != no_rank) members_[rank.value].position = FI_ADDR_NOTAVAIL;
}

void Peers::acknowledge(const Error& failure, bool wildcard) {
  if (!is_loss_of_peer(failure.cause)) return;
  take_events();
  std::erase_if(untold_, [&](const Error& loss) { return wildcard || loss.peer == failure.peer; });
  std::erase_if(unacknowledged_, [&](const PeerEvent& loss) {
    const bool told = wildcard || group_.rank_of(loss) == failure.peer;
    if (told) endpoint_.give_up(loss);
    return told;
  });
}

/// A loss that is acknowledged already has been reported by some call since that wildcard failed.
bool Peers::acknowledge_silently(const Error& failure) {
  if (!is_loss_of_peer(failure.cause)) return false;
  take_events();
  for (const PeerEvent& loss : std::exchange(unacknowledged_, {})) {
    endpoint_.give_up(loss);
    const Rank rank = group_.rank_of(loss);
    if (rank == no_rank && rank != failure.peer) continue;
    untold_.push_back({.operation = failure.operation, .cause = loss.cause, .peer = rank});
  }
  return true;
}

void Peers::take(const PeerEvent& event) {
  if (event.change != PeerChange::lost) return;
  if (!mark_lost(event)) lost_strangers_.push_back(event);
  if (is_loss_of_peer(event.cause)) unacknowledged_.push_back(event);
}

bool Peers::mark_lost(const PeerEvent& loss) {
  const Rank rank = group_.rank_of(loss);
  if (rank != no_rank) members_[rank.value].loss = loss.cause;
  return rank != no_rank;
}

}  // namespace orrery::provider
