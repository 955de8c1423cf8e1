// The contexts whose collectives have failed at one endpoint. Its library and its agent both keep
// them, since a member may come to one of them however late.
#pragma once

#include <optional>

#include "base/runs.hpp"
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
    for (Range rest{run.first.value, run.last.value}; true;) {
      const auto [start, known] = runs_.start_of(rest);
      if (known == nullptr) runs_.assign(start, run.value);
      if (start.last == rest.last) return;
      rest.first = start.last + 1;
    }
  }

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::optional<std::uint64_t> find(Context context) const {
    const std::uint64_t* value = runs_.find(context.value);
    return value != nullptr ? std::optional{*value} : std::nullopt;
  }
  void for_each(auto visit) const {
    runs_.for_each([&](auto range, auto value) { visit(Run{{range.first}, {range.last}, value}); });
  }

 private:
  Runs<std::uint32_t, std::uint64_t, Allocator> runs_;
};

using ClosedContexts = BasicClosedContexts<std::allocator>;

}  // namespace orrery::wire
