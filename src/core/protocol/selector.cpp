#include "core/protocol/selector.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// Waking a mover at each end, and then the control thread.
constexpr Duration cost_of_lanes = 60us;
/// A cost is ignored once the transfer takes this many times as long.
constexpr int negligible = 16;
/// How long one message may keep the control stream from halos and reads.
constexpr Duration longest_eager_turn = 4ms;

double in_seconds(Duration span) {
  return std::chrono::duration<double>(span).count();
}

std::uint64_t bytes_in(Duration span, const LinkFacts& link) {
  return static_cast<std::uint64_t>(in_seconds(span) * link.bytes_per_second);
}

}  // namespace

Thresholds Thresholds::on(const LinkFacts& link) {
  if (link.local) return {cost_of_lanes, wire::payload_limit};
  const Duration asking = link.round_trip + cost_of_lanes;
  const std::uint64_t worth_it = bytes_in(std::min(negligible * asking, longest_eager_turn), link);
  return {asking, std::clamp<std::uint64_t>(worth_it, eager_limit, wire::payload_limit)};
}

void RateGauge::sample(std::uint64_t bytes, Duration turnaround, Duration round_trip, Instant now) {
  const Duration on_the_wire = std::max<Duration>({turnaround - round_trip, turnaround / 64, 1us});
  // A sample can only be too slow, so it takes several to lower the estimate much.
  rate_ =
      std::max(static_cast<double>(bytes) / in_seconds(on_the_wire), bytes_per_second(now) * 0.75);
  sampled_at_ = now;
}

Protocol select_protocol(std::uint64_t length, const LinkFacts& link, StreamLoad load) {
  if (length <= always_eager_limit) return Protocol::eager;
  // A proposal of pipeline would have these fetched through the control stream after all.
  if (length <= eager_limit)
    return load == StreamLoad::backed_up ? Protocol::pull : Protocol::eager;
  const bool fits = load == StreamLoad::idle && length <= Thresholds::on(link).idle_eager_limit;
  return fits ? Protocol::eager : Protocol::pull;
}

}  // namespace orrery::core
