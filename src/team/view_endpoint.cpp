#include "team/view_endpoint.hpp"

#include "base/bytes.hpp"
#include "wire/team_note.hpp"

namespace orrery::team {
namespace {

constexpr std::size_t piece_bytes = 2 * mebibyte;
/// Transfers share a link equally, so these limit how much of it a process's shards take. The
/// application runs during a save, and waits during a restore.
constexpr std::size_t pieces_while_saving = 2;
constexpr std::size_t pieces_while_restoring = 8;

std::span<std::byte> piece_at(const StoredShard& shard, std::size_t offset) {
  const auto rest = shard.bytes().subspan(offset);
  return rest.first(std::min(rest.size(), piece_bytes));
}

/// Removes the requests at the front that have succeeded, and returns how many they were.
Result<std::size_t> reap(std::deque<Request>& requests) {
  std::size_t count = 0;
  for (; !requests.empty() && requests.front().test(); requests.pop_front(), ++count) {
    if (const auto done = requests.front().wait(); !done) return tl::unexpected(done.error());
  }
  return count;
}

}  // namespace

Result<> ViewEndpoint::enter(SharedView view, Rank self) {
  view_ = std::move(view);
  // The endpoint may have waited through losses and returns that are over by now.
  while (const auto event = endpoint_.next_event()) endpoint_.acknowledge(*event);
  auto peers = endpoint_.group(wire::team_shard_context, {});
  if (!peers) return tl::unexpected(peers.error());
  peers_ = std::move(*peers);
  if (view_->duties[self.value].slot == no_slot) return {};

  std::vector<Address> addresses;
  addresses.reserve(view_->holders.size());
  for (const auto& holders : view_->holders) {
    addresses.push_back(view_->entries[holders.front().value].address);
  }
  return endpoint_.group(Context{0}, addresses).map([&](Group group) {
    slots_ = std::move(group);
  });
}

void ViewEndpoint::leave() {
  (void)endpoint_.leave();  // Its errors tell of the losses for which the view has been revoked.
  outgoing_.clear();
  incoming_.clear();
}

void ViewEndpoint::send(Rank to, ShardId id, SharedShard shard) {
  Outgoing& outgoing = outgoing_.emplace_back(Outgoing{peer(to), id, std::move(shard)});
  outgoing.requests.push_back(
      peers_.send(outgoing.to, tag_of(id), std::span(&outgoing.shard->header, 1)));
  post_due_pieces(outgoing, false);
}

void ViewEndpoint::receive(Rank from, ShardId id) {
  if (is_of_base(id)) last_active_at_ = Clock::now();
  Incoming& incoming = incoming_.emplace_back(Incoming{peer(from), id});
  incoming.requests.push_back(
      peers_.receive(incoming.from, tag_of(id), std::span(&incoming.header, 1)));
}

Result<std::vector<ViewEndpoint::Arrival>> ViewEndpoint::poll(ShardStore& store) {
  for (Outgoing& outgoing : outgoing_) {
    const auto reaped = reap(outgoing.requests);
    if (!reaped) return tl::unexpected(reaped.error());
    post_due_pieces(outgoing, *reaped > 0);
  }
  outgoing_.remove_if([](const Outgoing& outgoing) {
    return outgoing.requests.empty() && outgoing.posted == outgoing.shard->header.length;
  });

  std::vector<Arrival> arrivals;
  for (auto incoming = incoming_.begin(); incoming != incoming_.end();) {
    const Result<bool> complete = advance(*incoming, store);
    if (!complete) return tl::unexpected(complete.error());
    if (*complete) arrivals.push_back({incoming->id, incoming->shard});
    incoming = *complete ? incoming_.erase(incoming) : std::next(incoming);
  }
  return arrivals;
}

bool ViewEndpoint::has_transfers(bool counts_expected) const {
  return !outgoing_.empty() || std::ranges::any_of(incoming_, [&](const Incoming& incoming) {
    return counts_expected || incoming.shard != nullptr;
  });
}

/// An address that can't be added gives `no_rank`, on which the transfer fails.
Rank ViewEndpoint::peer(Rank rank_in_job) {
  const auto [found, is_new] = peer_ranks_.try_emplace(rank_in_job);
  if (is_new) {
    found->second =
        peers_.add(std::span(&view_->entries[rank_in_job.value].address, 1)).value_or(no_rank);
  }
  return found->second;
}

Tag ViewEndpoint::tag_of(ShardId id) const {
  const std::uint64_t sequence = is_of_base(id) ? 1 : id.checkpoint.sequence;
  return {sequence << 32 | id.slot};
}

void ViewEndpoint::post_due_pieces(Outgoing& outgoing, bool has_moved) {
  const std::size_t length = outgoing.shard->header.length;
  while (outgoing.posted < length) {
    if (!is_of_base(outgoing.id) && outgoing.posted > 0) {
      const double share = static_cast<double>(outgoing.posted) / static_cast<double>(length);
      if (Clock::now() - outgoing.started < share * spread_) return;
      if (outgoing.requests.size() >= pieces_while_saving) {
        if (has_moved) last_active_at_ = Clock::now();
        return;
      }
    }
    const auto piece = piece_at(*outgoing.shard, outgoing.posted);
    outgoing.requests.push_back(peers_.send(outgoing.to, tag_of(outgoing.id), piece));
    outgoing.posted += piece.size();
  }
}

Result<bool> ViewEndpoint::advance(Incoming& incoming, ShardStore& store) {
  const auto reaped = reap(incoming.requests);
  if (!reaped) return tl::unexpected(reaped.error());
  if (*reaped > 0 && is_of_base(incoming.id)) last_active_at_ = Clock::now();
  if (incoming.shard) {
    if (is_of_base(incoming.id)) pieces_in_flight_ -= *reaped;
  } else {
    if (*reaped == 0) return false;
    auto shard = store.make(incoming.header);
    if (!shard) return tl::unexpected(shard.error());
    incoming.shard = std::move(*shard);
  }
  while (incoming.posted < incoming.header.length) {
    if (is_of_base(incoming.id)) {
      if (pieces_in_flight_ == pieces_while_restoring) break;
      ++pieces_in_flight_;
    }
    const auto piece = piece_at(*incoming.shard, incoming.posted);
    incoming.requests.push_back(peers_.receive(incoming.from, tag_of(incoming.id), piece));
    incoming.posted += piece.size();
  }
  return incoming.posted == incoming.header.length && incoming.requests.empty();
}

}  // namespace orrery::team
