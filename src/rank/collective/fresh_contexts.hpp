#pragma once

#include <algorithm>
#include <set>

#include "wire/blame.hpp"

namespace orrery::rank {

/// The contexts that this endpoint has given to groups that were split or duplicated. None is used
/// twice, as a broken one stays closed. It is used under the session's lock.
class FreshContexts {
 public:
  static constexpr Context first{0x7000'0000};
  static constexpr Context end{0x7e00'0000};

  /// Begins an agreement with other members. No context from the result up has been taken here.
  /// Each incarnation starts elsewhere, so a successor is unlikely to take one of its
  /// predecessor's.
  Context begin_agreement(Incarnation incarnation) {
    constexpr std::uint32_t starts = 1U << 26;
    const auto start = static_cast<std::uint32_t>(wire::stir(0, incarnation.value) % starts);
    if (next_ < first) next_ = {first.value + start};
    ++agreements_;
    return next_;
  }
  /// For a context that is no lower than the result above. False if another thread has taken it.
  bool take(Context context) {
    next_ = std::max(next_, Context{context.value + 1});
    return taken_.insert(context).second;
  }
  void end_agreement() {
    if (--agreements_ == 0) taken_.clear();
  }

 private:
  Context next_;
  unsigned agreements_ = 0;
  std::set<Context> taken_;  ///< Since there was last no agreement under way.
};

}  // namespace orrery::rank
