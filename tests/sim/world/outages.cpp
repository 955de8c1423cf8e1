#include "sim/world/outages.hpp"

namespace orrery::sim {
namespace {

/// The contract's: a pause or cut of up to this causes no error.
constexpr Duration harmless_length = 2s;
/// Outages closer together than this count as one, since nothing need have got through between.
constexpr Duration recovery_time = 2s;

}  // namespace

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

Instant Outages::last_end(Site here, Site there) const {
  Instant last = Instant::min();
  for (const Outage& outage : all_) {
    if (outage.kind == Outage::Kind::reset || outage.lasts()) continue;
    if (outage.kind == Outage::Kind::cut ? outage.touches(here, there) : outage.near[there])
      last = std::max(last, outage.end);
  }
  return last;
}

Instant Outages::last_long_pause(Site site) const {
  Instant last = Instant::min();
  Instant start = Instant::min();
  Instant end = Instant::min();
  for (const Outage& pause : all_) {
    if (pause.kind != Outage::Kind::pause || !pause.near[site] || pause.lasts()) continue;
    if (pause.start > end + recovery_time) start = pause.start;
    end = pause.end;
    if (end - start > harmless_length) last = end;
  }
  return last;
}

Duration Outages::time_awake(Site site, Instant since) const {
  Duration awake = timeline_.now() - since;
  for (const Outage& outage : all_) {
    if (outage.kind != Outage::Kind::pause || !outage.near[site] || outage.end <= since) continue;
    awake -= std::min(outage.end, timeline_.now()) - std::max(outage.start, since);
  }
  return awake;
}

Instant Outages::last_passage(Site one, Site other, Instant until) const {
  Instant last = until;
  for (const Outage& cut : all_) {
    if (cut.kind == Outage::Kind::cut && cut.touches(one, other) && cut.end > until)
      last = std::min(last, cut.start);
  }
  return last;
}

bool Outages::justify_loss(Site one, Site other, Instant since) const {
  Instant start = Instant::min();
  Instant end = Instant::min();
  for (const Outage& outage : all_) {
    if (outage.kind == Outage::Kind::reset || !outage.touches(one, other)) continue;
    if (outage.start > end + recovery_time) start = outage.start;
    if (outage.kind == Outage::Kind::crash) start = Instant{-1h};
    end = std::max(end, std::min(outage.end, timeline_.now()));
    if (end - start > harmless_length && end >= since) return true;
  }
  return false;
}

}  // namespace orrery::sim
