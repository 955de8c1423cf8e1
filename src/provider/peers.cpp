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

bool Peers::acknowledge(Cause failure) {
  if (!is_loss_of_peer(failure)) return false;
  take_events();
  for (const PeerEvent& event : std::exchange(unacknowledged_, {})) endpoint_.give_up(event);
  untold_loss_.reset();
  return true;
}

bool Peers::acknowledge_silently(const Error& failure) {
  if (!is_loss_of_peer(failure.cause)) return false;
  take_events();
  // Otherwise a call has reported it, since that operation failed.
  if (unacknowledged_.empty()) return true;
  acknowledge(failure.cause);
  untold_loss_ = failure;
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
