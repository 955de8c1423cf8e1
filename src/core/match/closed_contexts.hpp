// The contexts that `wire::AccessMode::close_context` has ended at one endpoint.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "orrery/types.hpp"

namespace orrery::core {

class ClosedContexts {
 public:
  /// Past this, the oldest is forgotten, and so is open again.
  static constexpr std::size_t limit = 4096;

  /// False if it was closed already.
  bool close(Context context, std::uint64_t value) {
    if (!values_.emplace(context, value).second) return false;
    by_age_.push_back(context);
    if (by_age_.size() > limit) {
      values_.erase(by_age_.front());
      by_age_.pop_front();
    }
    return true;
  }

  /// The value that the context's errors carry, if it is closed.
  [[nodiscard]] std::optional<std::uint64_t> find(Context context) const {
    const auto found = values_.find(context);
    return found != values_.end() ? std::optional{found->second} : std::nullopt;
  }

 private:
  std::map<Context, std::uint64_t> values_;
  std::deque<Context> by_age_;
};

}  // namespace orrery::core
