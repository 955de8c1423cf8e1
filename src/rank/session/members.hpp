#pragma once

#include <atomic>
#include <map>
#include <set>
#include <vector>

#include "orrery/types.hpp"
#include "wire/identity.hpp"

namespace orrery::rank {

/// Counts a session's agents.
using Epoch = Strong<struct EpochKind, std::uint32_t>;

/// Ranks to peers and back, both in constant time.
class RankTable {
 public:
  /// A peer that appears twice is known by its later rank. `any_peer` holds a place for nobody.
  void append(wire::PeerId peer);

  /// Then `append` allocates nothing up to that size.
  void reserve(std::size_t size);

  [[nodiscard]] std::size_t size() const { return peers_.size(); }
  [[nodiscard]] wire::PeerId peer_of(Rank rank) const { return peers_[rank.value]; }
  [[nodiscard]] Rank rank_of(wire::PeerId peer) const { return index_[place_of(peer)]; }
  bool operator==(const RankTable& other) const { return peers_ == other.peers_; }

 private:
  /// Where the index has the peer, or would have it.
  [[nodiscard]] std::size_t place_of(wire::PeerId peer) const {
    const std::size_t mask = index_.size() - 1;
    std::size_t place = peer.packed() * 0x9e3779b97f4a7c15 >> 32 & mask;
    while (index_[place] != no_rank && peer_of(index_[place]) != peer) place = (place + 1) & mask;
    return place;
  }
  void enter(Rank rank);

  std::vector<wire::PeerId> peers_;
  /// Open addressing, at most half full. The keys are those in `peers_`.
  std::vector<Rank> index_ = std::vector<Rank>(8, no_rank);
};

/// Who is in a group, shared by the groups that differ in their context only.
struct Members {
  enum class Origin : std::uint8_t { world, part_of_world, addresses, part_of_addresses };

  explicit Members(Origin from) : origin(from) {}

  /// Holders are groups and unfinished wildcard receives. They are counted under the session's
  /// lock, which a receive takes anyway, so that it needs no atomic count.
  void hold() { ++holders_; }
  void release() {
    if (--holders_ == 0) delete this;
  }

  [[nodiscard]] bool by_address() const { return origin >= Origin::addresses; }
  [[nodiscard]] bool has(Rank rank) const {
    return rank.value >= 0 && rank.value < size.load(std::memory_order_acquire);
  }

  const Origin origin;

  // Changed under both the session's lock and its membership mutex, and read under either.
  RankTable table;
  std::vector<Address> addresses;  ///< By rank, if `by_address`.

  // Under the membership mutex.
  std::map<Context, std::size_t> contexts;  ///< Where they are enrolled, and for how many groups.

  /// By rank, if the group can grow: the PeerLog's stamp when the member was added, or 0 if that
  /// was under an earlier agent. Guarded as `table` is.
  std::vector<std::uint64_t> added_at;

  // Changed under the membership mutex, and read freely.
  std::atomic<int> size = 0;
  std::atomic<Rank> self = no_rank;
  std::atomic<bool> has_one_twice = false;
  std::atomic<Epoch> epoch;  ///< In which the members were last enrolled.

 private:
  std::size_t holders_ = 0;
};

/// The Members of all the groups that an endpoint has. Under the membership mutex.
struct Enrolled {
  std::set<Members*> members;
  Epoch epoch;  ///< Of the last agent that was told of them all.
};

}  // namespace orrery::rank
