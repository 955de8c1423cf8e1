#include "agent/evening/move_policy.hpp"

#include <algorithm>
#include <numeric>

namespace orrery::agent {
namespace {

/// A core's share is a moving average over this much time in which a rank wanted it.
constexpr Duration share_memory = 250ms;
/// A single stall says nothing about a core, so one span adds no more loss than this to a share.
constexpr Duration longest_telling_loss = 10ms;
/// Cores whose shares differ by less are alike.
constexpr double least_gain = 0.06;
/// A move costs a cold cache, and a lead costs the step once, at its end. So the lead that is
/// tolerated is this part of the time since the rank last waited, within limits.
constexpr int time_per_margin = 64;
constexpr Duration least_margin = 3ms;
constexpr Duration most_margin = 16ms;
/// Ranks that wait for each other all the time go at the pace of the worst core, whoever has it.
/// A change helps only if it finds a rank with less work, so that search is slow.
constexpr Duration margin_in_lockstep = 64ms;
/// No rank counts as further ahead, since the ranks may have met in a way that the agent can't see.
constexpr Duration longest_lead = 128ms;

}  // namespace

MovePolicy::MovePolicy(const std::vector<int>& zones) {
  for (const int zone : zones) {
    ranks_.push_back({.core = cores_.size()});
    cores_.push_back({.zone = zone});
  }
}

void MovePolicy::note(Index rank, const Span& span) {
  Rank& self = ranks_[rank];
  self.waits_often = span.has_slack() && span.waited < span.length;
  if (span.has_slack()) {
    for (Index other = 0; other < ranks_.size(); ++other) {
      if (may_swap(rank, other)) self.behind = std::min(self.behind, ranks_[other].behind);
    }
    self.since_wait = {};
    return;
  }
  const auto part = [](Duration time) {
    return std::chrono::duration<double>(time) / share_memory;
  };
  const Duration lost = std::clamp(span.lost, -longest_telling_loss, longest_telling_loss);
  double& share = cores_[self.core].lost_share;
  share += part(lost) - share * std::clamp(part(span.ran + lost), 0.0, 1.0);
  self.since_wait += span.length;
  self.behind += span.lost;
  for (Index other = 0; other < ranks_.size(); ++other) {
    Duration& behind = ranks_[other].behind;
    if (may_swap(rank, other)) behind = std::max(behind, self.behind - longest_lead);
  }
}

bool MovePolicy::is_calm() const {
  for (Index rank = 0; rank < ranks_.size(); ++rank) {
    for (Index partner = 0; share_of(rank) >= least_gain && partner < ranks_.size(); ++partner) {
      if (gain_of(rank, partner) > 0) return false;
    }
  }
  return true;
}

/// The rank on the worst core chooses first.
std::vector<MovePolicy::Swap> MovePolicy::choose() const {
  std::vector<Index> free(ranks_.size());
  std::iota(free.begin(), free.end(), 0);
  std::ranges::sort(free, {}, [&](Index rank) { return share_of(rank); });
  std::vector<Swap> swaps;
  while (free.size() >= 2 && share_of(free.back()) >= least_gain) {
    const Index rank = free.back();
    free.pop_back();
    const auto worth = [&](Index partner) {
      const Duration lead = ranks_[rank].behind - ranks_[partner].behind;
      return lead >= margin(rank, partner) ? lead / 1.0ms * gain_of(rank, partner) : 0;
    };
    const auto best = std::ranges::max_element(free, {}, worth);
    if (worth(*best) <= 0) continue;
    swaps.emplace_back(rank, *best);
    free.erase(best);
  }
  return swaps;
}

bool MovePolicy::may_swap(Index one, Index other) const {
  return one != other && !is_fixed(one) && !is_fixed(other) &&
         cores_[core_of(one)].zone == cores_[core_of(other)].zone;
}

double MovePolicy::share_of(Index rank) const {
  return std::max(cores_[core_of(rank)].lost_share, 0.0);
}

double MovePolicy::gain_of(Index rank, Index partner) const {
  const double gain = share_of(rank) - share_of(partner);
  return gain >= least_gain && may_swap(rank, partner) ? gain : 0;
}

Duration MovePolicy::margin(Index rank, Index partner) const {
  if (ranks_[partner].waits_often) return margin_in_lockstep;
  return std::clamp(ranks_[rank].since_wait / time_per_margin, least_margin, most_margin);
}

}  // namespace orrery::agent
