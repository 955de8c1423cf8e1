// A value for some keys, of which consecutive ones that have the same value share an entry.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <utility>

namespace orrery {

/// Both ends are included. An int can be added to a key, and the difference of two is one.
template <typename Key>
struct Range {
  constexpr Range(Key from, Key to) : first(from), last(to) {}
  constexpr Range(Key only) : first(only), last(only) {}

  [[nodiscard]] constexpr std::size_t size() const { return last - first + 1; }
  [[nodiscard]] constexpr bool contains(Key key) const { return first <= key && key <= last; }
  [[nodiscard]] auto each() const {
    return std::views::iota(0, last - first + 1) |
           std::views::transform([start = first](int distance) { return start + distance; });
  }

  Key first;
  Key last;
};

template <typename Key, typename Value, template <typename> typename Allocator = std::allocator>
class Runs {
 public:
  Runs() = default;
  explicit Runs(const Allocator<Key>& allocator) : runs_(allocator) {}

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::size_t run_count() const { return runs_.size(); }

  /// Null if the key has no value. The pointer lasts until the next change.
  [[nodiscard]] const Value* find(Key key) const { return start_of(key).second; }

  /// The longest start of the range whose keys have one value, or have none.
  [[nodiscard]] std::pair<Range<Key>, const Value*> start_of(Range<Key> range) const {
    const auto run = runs_.lower_bound(range.first);
    if (run == runs_.end()) return {range, nullptr};
    const bool is_in_run = run->second.first <= range.first;
    const Key last = std::min(range.last, is_in_run ? run->first : run->second.first + -1);
    return {{range.first, last}, is_in_run ? &run->second.value : nullptr};
  }

  /// If none of the keys had a value and memory runs out, nothing has changed.
  void assign(Range<Key> range, Value value) {
    erase(range);
    const auto next = runs_.lower_bound(range.first);
    typename decltype(runs_)::node_type joined;
    if (next != runs_.begin()) {
      const auto previous = std::prev(next);
      if (previous->first + 1 == range.first && previous->second.value == value) {
        range.first = previous->second.first;
        joined = runs_.extract(previous);
      }
    }
    if (next != runs_.end() && next->second.first == range.last + 1 &&
        next->second.value == value) {
      next->second.first = range.first;
    } else if (joined) {
      joined.key() = range.last;
      runs_.insert(next, std::move(joined));
    } else {
      runs_.emplace_hint(next, range.last, Run{range.first, std::move(value)});
    }
  }

  void clear() { runs_.clear(); }
  void erase(Range<Key> range) {
    auto run = runs_.lower_bound(range.first);
    if (run != runs_.end() && run->second.first < range.first) {
      runs_.emplace_hint(run, range.first + -1, run->second);
      run->second.first = range.first;
    }
    while (run != runs_.end() && run->first <= range.last) run = runs_.erase(run);
    if (run != runs_.end() && run->second.first <= range.last) run->second.first = range.last + 1;
  }

  /// Visits the runs in order, each with its range and value, until a visit returns true.
  template <typename Visit>
  bool find_run(Visit visit) const {
    return std::ranges::any_of(runs_, [&](const auto& run) {
      return visit(Range<Key>{run.second.first, run.first}, run.second.value);
    });
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [last, run] : runs_) visit(Range<Key>{run.first, last}, run.value);
  }

 private:
  struct Run {
    Key first;
    Value value;
  };

  /// By their last keys.
  std::map<Key, Run, std::less<>, Allocator<std::pair<const Key, Run>>> runs_;
};

}  // namespace orrery
