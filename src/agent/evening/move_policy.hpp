// Decides which ranks change cores, so that none pays alone for a core that is being taken away.
//
// A core here stands for all the hardware threads of one rank. Each core has the share of time that
// its ranks have lately lost there, and each rank the time by which it is behind. A rank that is
// well behind another, and on a worse core, changes places with it. This class has no clock and
// makes no call.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace orrery::agent {

class MovePolicy {
 public:
  /// Ranks and cores are both numbered from 0, and rank N begins on core N.
  using Index = std::size_t;
  using Swap = std::pair<Index, Index>;

  /// What a rank has done since the last look at it.
  struct Span {
    /// Whether it has waited so much that it has time to spare.
    [[nodiscard]] bool has_slack() const { return waited > length / 8; }

    Duration length{};
    Duration ran{};
    /// Kept from its core by anything but Orrery and its own threads. See `CoreTimes::kept_since`.
    Duration lost{};
    Duration waited{};  ///< In the library.
  };

  /// Ranks change only between cores of the same zone.
  explicit MovePolicy(const std::vector<int>& zones);

  void note(Index rank, const Span& span);
  /// The rank is never chosen again.
  void fix(Index rank) { ranks_[rank].is_fixed = true; }
  [[nodiscard]] bool is_fixed(Index rank) const { return ranks_[rank].is_fixed; }

  /// Whether no core is so much worse than another of its zone that a rank would leave it.
  [[nodiscard]] bool is_calm() const;
  /// The first of each pair is behind. No rank is named twice.
  [[nodiscard]] std::vector<Swap> choose() const;
  void swap(Index one, Index other) { std::swap(ranks_[one].core, ranks_[other].core); }

  [[nodiscard]] Index core_of(Index rank) const { return ranks_[rank].core; }
  [[nodiscard]] bool may_swap(Index one, Index other) const;

 private:
  struct Core {
    int zone = 0;
    double lost_share = 0;
  };
  struct Rank {
    Index core = 0;
    Duration behind{};  ///< Only the differences have a meaning.
    Duration since_wait{};
    bool waits_often = false;
    bool is_fixed = false;
  };

  [[nodiscard]] double share_of(Index rank) const;
  /// By how much the first rank's core is worse, or 0 if they are not to change for that.
  [[nodiscard]] double gain_of(Index rank, Index partner) const;
  [[nodiscard]] Duration margin(Index rank, Index partner) const;

  std::vector<Core> cores_;
  std::vector<Rank> ranks_;
};

}  // namespace orrery::agent
