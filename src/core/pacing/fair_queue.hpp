// Serves things in the order in which they would end, if all shared the link equally.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <tuple>

#include "base/pool.hpp"

namespace orrery::core {

/// So none ends later than it would if all shared, and none starves. Those of equal length keep
/// their order.
class FairQueue {
 public:
  struct Place {
    double end = 0;  ///< What `share_` will be then.
    std::uint64_t serial = 0;
  };

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] std::size_t size() const { return waiting_.size(); }
  /// How many would be under way if all shared. That includes those that have been served early.
  [[nodiscard]] std::size_t sharers() const {
    return empty() ? 0 : std::max(size(), sharers_.size());
  }
  [[nodiscard]] PoolIndex front() const { return waiting_.begin()->index; }
  [[nodiscard]] Place place_of_front() const { return waiting_.begin()->place; }

  Place push(PoolIndex index, std::uint64_t length) {
    if (empty()) start_over();
    const auto cost = static_cast<double>(length + handling_bytes);
    const Place place{share_ + cost, ++pushed_};
    waiting_.insert({place, cost, index});
    sharers_.insert(place.end);
    return place;
  }

  PoolIndex pop() {
    const Entry entry = *waiting_.begin();
    waiting_.erase(waiting_.begin());
    share_out(entry.cost);
    return entry.index;
  }

  /// The front has had so much, and keeps its place. False, with nothing done, unless that leaves
  /// some of its length.
  bool serve_in_part(std::uint64_t bytes) {
    double& cost = waiting_.begin()->cost;
    if (static_cast<double>(bytes + handling_bytes) >= cost) return false;
    cost -= static_cast<double>(bytes);
    share_out(static_cast<double>(bytes));
    return true;
  }

  /// Brings the first that is `wanted` to the front, which changes its place. False if there is
  /// none.
  template <typename Wanted>
  bool promote(Wanted wanted) {
    const auto found =
        std::ranges::find_if(waiting_, [&](const Entry& entry) { return wanted(entry.index); });
    if (found == waiting_.end()) return false;
    Entry entry = *found;
    entry.place.end = place_of_front().end - 1;
    waiting_.erase(found);
    waiting_.insert(entry);
    return true;
  }

  /// From now on it counts as having been only as long as what it has had.
  void erase(Place place) {
    const auto entry = waiting_.extract(Entry{place, 0, 0});
    if (!entry || !sharers_.extract(place.end)) return;
    if (const double end = place.end - entry.value().cost; end > share_) sharers_.insert(end);
  }

 private:
  /// What any transfer costs beside its payload.
  static constexpr std::uint64_t handling_bytes = 128;

  struct Entry {
    Place place;
    mutable double cost;  ///< Of what it has yet to be served.
    PoolIndex index;

    bool operator<(const Entry& other) const {
      return std::tie(place.end, place.serial) < std::tie(other.place.end, other.place.serial);
    }
  };

  void start_over() {
    sharers_.clear();
    share_ = 0;
  }

  /// One that has been served early goes on sharing until its ideal end.
  void share_out(double bytes) {
    while (!sharers_.empty()) {
      const auto count = static_cast<double>(sharers_.size());
      const double to_next_end = (*sharers_.begin() - share_) * count;
      if (to_next_end > bytes) {
        share_ += bytes / count;
        return;
      }
      bytes -= to_next_end;
      share_ = *sharers_.begin();
      sharers_.erase(sharers_.begin());
    }
  }

  absl::btree_set<Entry> waiting_;
  absl::btree_multiset<double> sharers_;  ///< The ends of those that are ideally under way.
  double share_ = 0;  ///< The bytes that one would have had, had it always been there.
  std::uint64_t pushed_ = 0;
};

}  // namespace orrery::core
