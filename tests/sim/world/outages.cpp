#include "sim/world/outages.hpp"

namespace orrery::sim {

Outage& Outages::begin(Outage outage) {
  outage.start = timeline_.now();
  Outage& kept = all_.emplace_back(std::move(outage));
  if (kept.kind == Outage::Kind::cut) cuts_.push_back(&kept);
  return kept;
}

void Outages::end(Outage& outage) {
  outage.end = std::min(outage.end, timeline_.now());
  std::erase(cuts_, &outage);
}

Instant Outages::last_change(Site one, Site other, bool resets) const {
  Instant last = Instant::min();
  for (const Outage& outage : all_) {
    if (!outage.touches(one, other) || (outage.kind == Outage::Kind::reset && !resets)) continue;
    last = std::max(last, outage.lasts() ? outage.start : outage.end);
  }
  return last;
}

bool Outages::had_calm(Site one, Site other, Instant from, Instant until, Duration length) const {
  for (const Outage& outage : all_) {
    if (outage.kind == Outage::Kind::reset || !outage.touches(one, other)) continue;
    if (outage.start >= until) break;
    if (outage.start - length > from) return true;
    from = std::max(from, outage.end);
  }
  return until - length > from;
}

Instant Outages::cut_since(Site one, Site other) const {
  const auto oldest =
      std::ranges::find_if(cuts_, [&](const Outage* cut) { return cut->touches(one, other); });
  return oldest != cuts_.end() ? (*oldest)->start : timeline_.now();
}

}  // namespace orrery::sim
