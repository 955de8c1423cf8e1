// The other ranks of the world, and which of them are lost.
//
// MPI has no way to take a rank back, so a loss is for good, and a return is never acknowledged.
// A cut is seen only at its two ends, while a collective stalls at every member. So the Relay
// tells the others of each loss that they might not see for themselves.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "mpi/pml/forks.hpp"
#include "mpi/pml/loss.hpp"
#include "mpi/pml/relay.hpp"
#include "mpi/pml/skipped_calls.hpp"

namespace orrery::mpi::pml {

/// A message has a serial as its immediate, or 0 if it is buffer-only. That of a synchronous one
/// has this bit.
inline constexpr std::uint64_t synchronous_bit = std::uint64_t{1} << 62;
/// In that of a blocking collective, these bits say which call it belongs to.
inline constexpr int stamp_shift = 45;
inline constexpr std::uint64_t stamp_mask = std::uint64_t{UINT16_MAX} << stamp_shift;

/// Up to here a send is over once the library has a copy, as programs expect of small messages.
inline constexpr std::size_t longest_buffer_only = 8192;

/// The endpoint gives this cookie when `Peers::take_news` has something to take.
inline constexpr std::uint64_t news_cookie = 0;

/// A receiver's word that it will never receive a message whose send may be unfinished.
struct Rejection {
  Rank receiver;  ///< In the world.
  std::uint64_t serial;
};

/// A member's word that a communicator's collectives have failed, though nobody need be lost.
struct Revocation {
  std::uint64_t communicator;
  Rank culprit;  ///< In the world.
  std::uint32_t unused = 0;
};

class Peers {
 public:
  struct News {
    bool losses = false;         ///< This rank's, or those of others.
    std::vector<Loss> verdicts;  ///< This rank's.
    /// Whether the agent doesn't know of one of those, and so fails nothing for it.
    bool overrules_agent = false;
    std::vector<Rejection> rejections;
    std::vector<Revocation> revocations;
    std::vector<std::pair<Rank, Skip>> skips;
    std::vector<std::pair<Rank, Fork>> forks;
  };

  /// `world` has every rank, in the context for notices.
  Peers(const Endpoint& endpoint, Group world);

  [[nodiscard]] const Group& world() const { return world_; }
  /// Takes in all that the agent and the other ranks have reported, and the windows' losses.
  News take_news(std::vector<Loss> adopted);

  [[nodiscard]] bool is_lost(Rank rank) const { return lost_[rank.value]; }
  /// Unlike one that is only stopped or cut off.
  [[nodiscard]] bool has_died(Rank rank) const { return dead_.contains(rank); }
  [[nodiscard]] bool any_lost() const { return any_lost_; }
  [[nodiscard]] std::vector<Rank> lost_ranks() const;
  /// Those that are lost to this rank or, by hearsay, to another.
  [[nodiscard]] std::vector<Rank> blamed_ranks() const;
  /// Whether one of these ranks, which are in order, is lost to this one or to another of them.
  /// In a large world, this also asks them, or tells them, once there has been any cut.
  [[nodiscard]] bool divided(std::span<const Rank> ranks) const;

  /// Dropping the claim would let its send succeed. So it is kept until the sender has confirmed
  /// that the send has ended, or until the endpoint has left.
  void reject(Rank sender, Claim claim);
  void confirm(const Rejection& rejection);
  using Word = std::variant<Revocation, Skip, Fork>;
  /// It leaves out this rank, and those that are lost.
  void tell(std::span<const Rank> ranks, const Word& word);
  /// For an `Assembly`. The request ends with the other's value as its immediate.
  Request trade(Rank to, Rank from, Tag tag, std::uint64_t value);
  /// Whether something that this rank had to tell another is still on its way.
  [[nodiscard]] bool notifying() const {
    return !unsent_.empty() || !outgoing_.empty() || relay_->is_sending();
  }

 private:
  void take_notice(News& news, std::vector<Loss>& adopted);
  void take_losses(News& news);
  void adopt(std::span<const Loss> losses, News& news);
  void lose(Loss loss, News& news);
  void lose_all(Cause cause, News& news);
  void listen();
  void listen_again();
  void notify(Rank rank, Tag tag, ConstBytes bytes, std::uint64_t immediate);
  void send_notices();

  struct Notice {
    Rank to;
    Tag tag;
    std::uint64_t immediate;
    std::vector<std::byte> bytes;
    Request send;
  };

  struct Rejected {
    Claim claim;
    Request confirmation;
  };

  const Endpoint& endpoint_;
  Group world_;
  std::vector<bool> lost_;
  std::set<Rank> dead_;
  bool any_lost_ = false;
  bool isolated_ = false;  ///< The others have given up this rank.
  /// In each pair, the first rank has said that it has lost the second.
  std::set<std::pair<Rank, Rank>> cuts_;
  std::unique_ptr<Relay> relay_;
  std::deque<Notice> unsent_;
  std::deque<Notice> outgoing_;
  std::list<Rejected> rejected_;
  std::vector<std::byte> incoming_;
  /// As a wildcard, this also makes the agent watch every machine. In a large world it is posted
  /// only for a notice that the Relay has seen.
  Request listening_;
};

}  // namespace orrery::mpi::pml
