// The contexts whose collectives have failed at one endpoint. Its library and its agent both keep
// them, since a member may come to one of them however late.
#pragma once

#include <map>
#include <optional>

#include "orrery/types.hpp"

namespace orrery::wire {

struct ClosedRun {
  Context first;
  Context last;
  std::uint64_t value = 0;  ///< What their errors carry.
};

/// None is ever forgotten. Consecutive ones with the same value share an entry.
template <template <typename> typename Allocator>
class BasicClosedContexts {
 public:
  using Run = ClosedRun;

  /// Those that were closed already keep their value.
  void close(Run run) {
    for (auto known = first_from(run.first); known && known->first <= run.last;
         known = first_from(run.first)) {
      if (run.first < known->first) insert({run.first, {known->first.value - 1}, run.value});
      if (known->last >= run.last) return;
      run.first = {known->last.value + 1};
    }
    insert(run);
  }

  void close_all_of(const BasicClosedContexts& other) {
    for (const auto& [last, run] : other.by_last_) close(run);
  }

  [[nodiscard]] std::optional<std::uint64_t> find(Context context) const {
    const auto run = first_from(context);
    return run && run->first <= context ? std::optional{run->value} : std::nullopt;
  }

  /// The run that holds the context, or else the next one.
  [[nodiscard]] std::optional<Run> first_from(Context context) const {
    const auto found = by_last_.lower_bound(context);
    return found != by_last_.end() ? std::optional{found->second} : std::nullopt;
  }

 private:
  using Runs = std::map<Context, Run, std::less<>, Allocator<std::pair<const Context, Run>>>;

  /// It overlaps no other. If memory runs out, nothing has changed.
  void insert(const Run& run) {
    const auto added = by_last_.emplace(run.last, run).first;
    const auto next = std::next(added);
    if (added != by_last_.begin()) join(std::prev(added), added);
    if (next != by_last_.end()) join(added, next);
  }

  void join(typename Runs::iterator lower, typename Runs::iterator upper) {
    if (lower->second.value != upper->second.value) return;
    if (lower->second.last.value + 1 != upper->second.first.value) return;
    upper->second.first = lower->second.first;
    by_last_.erase(lower);
  }

  Runs by_last_;
};

using ClosedContexts = BasicClosedContexts<std::allocator>;

}  // namespace orrery::wire
