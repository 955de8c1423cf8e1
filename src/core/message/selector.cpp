#include "core/message/selector.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// Waking a mover at each end, and then the control thread.
constexpr Duration cost_of_lanes = 60us;
/// A cost is ignored once the transfer takes this many times as long.
constexpr int negligible = 16;
/// How long one message may keep the control stream from halos and reads.
constexpr Duration longest_eager_turn = 4ms;
/// Past this, registering goes on beside the transfer, and a card would save the copy.
constexpr std::uint64_t always_register_from = 8 * mebibyte;
/// What has to be registered before the first byte of a long message can move.
constexpr std::uint64_t first_slice_bytes = 2 * mebibyte;
/// Within a machine, asking costs less than the two further copies of an eager payload above this.
constexpr std::uint64_t local_eager_limit = 128 * kibibyte;

double in_seconds(Duration span) {
  return std::chrono::duration<double>(span).count();
}

std::uint64_t bytes_in(Duration span, const LinkFacts& link) {
  return static_cast<std::uint64_t>(in_seconds(span) * link.bytes_per_second);
}

}  // namespace

Thresholds Thresholds::on(const LinkFacts& link, const NetworkProfile& profile) {
  if (link.local) return {cost_of_lanes, {}, local_eager_limit, 0};
  const Duration asking = link.round_trip + cost_of_lanes;
  const std::uint64_t worth_it = bytes_in(std::min(negligible * asking, longest_eager_turn), link);

  // The target is registered before the fetch, and the source after it.
  const Duration registering = 2 * profile.registration_time(first_slice_bytes);
  const Duration to_hide_it = std::max(negligible * registering - asking, Duration{});
  const LinkFacts at_best{.bytes_per_second = profile.bytes_per_second()};
  return {asking, registering,
          std::clamp<std::uint64_t>(worth_it, eager_limit, wire::payload_limit),
          std::min(bytes_in(to_hide_it, at_best), always_register_from)};
}

void RateGauge::sample(std::uint64_t bytes, Duration turnaround, Duration round_trip, Instant now) {
  const Duration on_the_wire = std::max<Duration>({turnaround - round_trip, turnaround / 64, 1us});
  // A sample can only be too slow, so it takes several to lower the estimate much.
  rate_ =
      std::max(static_cast<double>(bytes) / in_seconds(on_the_wire), bytes_per_second(now) * 0.75);
  sampled_at_ = now;
}

Choice Selector::choose(SessionId session, wire::Extent buffer, const LinkFacts& link,
                        StreamLoad load) {
  if (buffer.length <= always_eager_limit) return {Protocol::eager};
  const bool fits_stream = link.local || buffer.length <= unasked_share(link.machines);
  if (buffer.length <= eager_limit) {
    // A proposal of pipeline would have these fetched through the control stream after all.
    if (load == StreamLoad::backed_up) return by_lane_if_awaited;
    if (fits_stream) return {Protocol::eager};
    return {.protocol = Protocol::pull, .collectable = 1};
  }
  const Thresholds thresholds = Thresholds::on(link, profile_);
  const bool suits_idle_stream = fits_stream && buffer.length <= thresholds.idle_eager_limit;
  if (load == StreamLoad::idle && suits_idle_stream) return {Protocol::eager};
  // Whether a send needs its receive must not depend on what else is under way.
  const std::uint8_t collectable = suits_idle_stream ? wire::EnvelopeFrame::collectable_later : 0;
  if (buffer.length >= thresholds.register_from || pins_.is_registered(session, buffer.address) ||
      was_sent_before(session, buffer)) {
    return {.protocol = Protocol::pull, .collectable = collectable};
  }
  return {.protocol = Protocol::pipeline, .collectable = collectable};
}

bool Selector::was_sent_before(SessionId session, wire::Extent buffer) {
  // Not a seeded hash, so that a simulation repeats itself.
  const std::uint64_t name = (buffer.address + session.value) * 0x9e3779b97f4a7c15;
  return std::exchange(recent_buffers_.at((name >> 48) % recent_buffers_.size()), name) == name;
}

}  // namespace orrery::core
