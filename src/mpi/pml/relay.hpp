// Tells the other ranks that two have lost each other, which only those two see.
//
// In a small world each of the two tells everybody. A large one uses the revoke of ULFM, MPI's
// proposal for fault tolerance. A notice is about a set of members and not about the loss. Each
// member passes it on once, to those a power of two away in the set, so the cost is the same
// however many have seen the loss. Any such loss revokes the world. From then on, a rank asks the
// members of each set that it cares about, in the same way, and one that has lost another of them
// revokes it.
//
// A thread does all this too, since a rank may compute for minutes while the
// others wait.
#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "mpi/pml/loss.hpp"
#include "mpi/pml/ticker.hpp"

namespace orrery::mpi::pml {

class Relay {
 public:
  /// `world` has every rank, in the context for notices. In a small world, a notice with that tag
  /// lists the ranks that its sender has lost. In a large one the thread looks out for the tag, so
  /// that no wildcard has to wait for it and keep every link in use.
  Relay(const Endpoint& endpoint, Group world, Tag tag);

  [[nodiscard]] bool has_large_world() const;
  /// In place of the endpoint's, since the thread may have taken the event from there.
  std::optional<PeerEvent> next_event();
  /// For a loss of which no event tells.
  void note(Loss loss);

  /// Whether another of these ranks has said that it has lost one. Only a large world says so here.
  [[nodiscard]] bool is_revoked(std::span<const Rank> ranks);
  /// The ranks for whose loss sets have been revoked.
  [[nodiscard]] std::vector<Rank> blamed_ranks();
  [[nodiscard]] bool is_sending();

  /// Whether another rank has revoked a set since this was last asked.
  bool take_news() { return take(has_news_); }
  /// The same for whether a message with the tag has been seen.
  bool take_sighting() { return take(has_sighting_); }

 private:
  /// Has a bit for each rank of the world.
  using RankSet = std::vector<std::byte>;

  /// In a large world, its bytes are a set and the ranks lost in that. A question has none lost.
  struct Notice {
    Rank to;
    std::uint64_t immediate;  ///< In a large world, the rank that has lost those.
    std::shared_ptr<const std::vector<std::byte>> bytes;
    Request send;
  };

  static bool take(std::atomic<bool>& flag) { return flag && flag.exchange(false); }
  [[nodiscard]] RankSet set_of(std::span<const Rank> ranks) const;
  [[nodiscard]] std::vector<Rank> ranks_in(const RankSet& set) const;
  void look();
  void receive_notices();

  // These are called under the mutex.
  void take_events();
  void tell_of(std::span<const Loss> losses);
  void ask_about(const RankSet& set);
  /// Revokes the set, and returns true, if this rank has lost one of its members.
  bool answer(const RankSet& set);
  /// False if that is no news.
  bool revoke(const RankSet& set, const RankSet& lost, Rank witness);
  void pass_on(const RankSet& set, const RankSet& lost, Rank witness);
  /// Has only that rank, in a context of its own. Null if it can't be had.
  const Group* inbox_of(Rank rank);
  void send_notices();

  const Endpoint& endpoint_;
  const Group world_;
  const Tag tag_;
  RankSet everybody_;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_sighting_ = false;

  std::mutex mutex_;  ///< Guards all below but the ticker.
  std::deque<PeerEvent> events_;
  bool is_isolated_ = false;
  RankSet cut_off_;  ///< The lost ranks that are not known to be dead.
  std::set<RankSet> questioned_;
  std::set<RankSet> revoked_;
  std::set<Rank> blamed_;
  std::map<Rank, Group> inboxes_;
  std::list<Notice> outgoing_;
  std::optional<Ticker> ticker_;
};

}  // namespace orrery::mpi::pml
