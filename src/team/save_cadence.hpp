// Decides how long the copies of a save may take, from how often the application saves.
//
// Copies that go all at once hold up the messages of one step. Spread out, they mostly use time in
// which ranks wait anyway, but the checkpoint is confirmed later. See journal/spreading-a-save.md.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace orrery::team {

class SaveCadence {
 public:
  /// Half of the shorter of the last two intervals between saves, or no time if there are not two.
  Duration spread_for_save_at(Instant now) {
    const Duration interval = now - std::exchange(saved_at_, now).value_or(now);
    const Duration before = std::exchange(last_interval_, interval);
    return std::min({interval / 2, before / 2, longest_spread});
  }

 private:
  static constexpr Duration longest_spread = 10s;

  std::optional<Instant> saved_at_;
  Duration last_interval_{};
};

}  // namespace orrery::team
