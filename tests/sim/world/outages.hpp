// What has gone wrong between machines, and when: the truth that agents can only guess at.
#pragma once

#include <deque>
#include <vector>

#include "sim/world/timeline.hpp"

namespace orrery::sim {

/// A machine's place in the world, whatever its job and whichever agent runs there.
using Site = std::size_t;

/// The contract's figures. A pause or cut of up to `harmless_silence` causes no error, and two of
/// them with less than `least_gap` in between may count as one.
inline constexpr Duration least_gap = 500ms;

struct Outage {
  enum class Kind : std::uint8_t { cut, pause, crash, reset };

  Kind kind{};
  std::vector<bool> near;  ///< By site.
  std::vector<bool> far;   ///< If empty, every site that is not near.
  bool outward = true;     ///< Whether a cut stops packets from near to far.
  bool inward = true;
  Instant start;
  Instant end = Instant::max();
  bool excuses_errors = true;  ///< False for a machine's part in a suspension of the whole job.

  [[nodiscard]] bool lasts() const { return end == Instant::max(); }
  [[nodiscard]] bool leads(Site from, Site to) const {
    return near[from] && (far.empty() ? !near[to] : far[to]);
  }
  [[nodiscard]] bool touches(Site one, Site other) const {
    const bool of_machine = kind == Kind::pause || kind == Kind::crash;
    return of_machine ? near[one] || near[other] : leads(one, other) || leads(other, one);
  }
};

class Outages {
 public:
  explicit Outages(Timeline& timeline) : timeline_(timeline) {}

  Outage& begin(Outage outage);
  void end(Outage& outage);

  [[nodiscard]] bool passes(Site from, Site to) const {
    return std::ranges::none_of(cuts_, [&](const Outage* cut) {
      return (cut->outward && cut->leads(from, to)) || (cut->inward && cut->leads(to, from));
    });
  }
  [[nodiscard]] bool separate(Site one, Site other) const {
    return !passes(one, other) || !passes(other, one);
  }
  /// When an outage between the two last began or ended. A reset counts only if `resets`.
  [[nodiscard]] Instant last_change(Site one, Site other, bool resets = false) const;
  /// Whether the two have gone without a cut, pause or crash for so long, between the two moments.
  [[nodiscard]] bool had_calm(Site one, Site other, Instant from, Instant until,
                              Duration length) const;
  /// When the oldest of the cuts that lie between the two now began, or now if there is none.
  [[nodiscard]] Instant cut_since(Site one, Site other) const;

  [[nodiscard]] const std::deque<Outage>& all() const { return all_; }

 private:
  Timeline& timeline_;
  std::deque<Outage> all_;  ///< By start.
  std::vector<const Outage*> cuts_;
};

}  // namespace orrery::sim
