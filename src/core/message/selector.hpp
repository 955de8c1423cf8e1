// Which protocol a transfer is proposed under. The other side has the last word: it declines a
// payload that it has no room for, and has a slice copied that it can't pin.
// `orrery explain` prints the ranges, and docs/protocol-choice.md has the measurements.
#pragma once

#include <array>

#include "core/message/first_uses.hpp"
#include "core/transfer/pin_cache.hpp"

namespace orrery::core {

/// Messages up to here need no receive to be sent, whatever the link, and however busy it is.
inline constexpr std::uint64_t always_eager_limit = 8 * kibibyte;
/// Up to here, sending the bytes at once costs less than asking first, on any link.
inline constexpr std::uint64_t eager_limit = 64 * kibibyte;
/// Envelopes keep their order, so every payload in a line delays the halos behind it. Once lines
/// have waited this long, all but the smallest payloads stay behind, and take turns on the lanes.
inline constexpr Duration backlog_allowed = 8ms;

/// What each machine of a job may send another at once, outside the ports' windows.
/// All of them together then fill a port of 1 Gbit/s for 20 ms.
constexpr std::uint64_t unasked_share(std::size_t machines) {
  return std::max<std::uint64_t>(2560 * kibibyte / machines, always_eager_limit);
}

/// The choice by size alone. A wish for eager is granted only as far as one frame can carry.
constexpr Protocol propose(const Settings& settings, Protocol wish, std::uint64_t length) {
  if (wish == Protocol::automatic) wish = settings.protocol;
  if (wish == Protocol::pull || wish == Protocol::pipeline) return wish;
  const std::uint64_t limit = wish == Protocol::eager ? wire::payload_limit : eager_limit;
  return length <= limit ? Protocol::eager : Protocol::pull;
}

/// Whether the payload will come on the lanes, and not in the control stream.
constexpr bool takes_lanes(Protocol proposal, std::uint64_t length) {
  return proposal == Protocol::pull || (proposal == Protocol::pipeline && length > eager_limit);
}

struct LinkFacts {
  bool local = false;
  Duration round_trip{};
  double bytes_per_second = 0;
  std::size_t machines = 1;  ///< As in `Directory::paths_beside`.
};

/// The sizes at which the choice changes on one link.
struct Thresholds {
  static Thresholds on(const LinkFacts& link, const NetworkProfile& profile);

  Duration cost_of_asking;  ///< What a request to send adds to a message's time.
  Duration cost_of_registering;
  /// The longest message that goes eagerly if the control stream has nothing else to carry.
  std::uint64_t idle_eager_limit;
  /// From here a buffer is always registered on its first use, and below only if that is quicker.
  std::uint64_t register_from;
};

/// A link's rate, from how long eager payloads take to be acknowledged.
class RateGauge {
 public:
  /// Shorter ones say more about the hosts than about the link.
  static constexpr std::uint64_t shortest_sample = 32 * kibibyte;
  /// Until there is a sample, and again once the last is old, which allows a fresh try.
  static constexpr double assumed_rate = 1e9 / 8;

  void sample(std::uint64_t bytes, Duration turnaround, Duration round_trip, Instant now);
  [[nodiscard]] double bytes_per_second(Instant now) const {
    return now - sampled_at_ < lifetime ? rate_ : assumed_rate;
  }

 private:
  static constexpr Duration lifetime = 2s;

  double rate_ = 0;
  Instant sampled_at_{-1h};
};

/// How busy the control stream to a machine is.
enum class StreamLoad : std::uint8_t { idle, busy, backed_up };

struct Choice {
  Protocol protocol;
  bool timed = false;            ///< Whether the selector wants to hear how long it took.
  std::uint8_t collectable = 0;  ///< As in the envelope.
};

/// For a payload that is short enough to be eager, but is better off on a lane. Its send must still
/// need no receive.
inline constexpr Choice by_lane_if_awaited{.protocol = Protocol::pull,
                                           .collectable = wire::EnvelopeFrame::collectable_later};

class Selector {
 public:
  Selector(const NetworkProfile& profile, const PinCache& pins) : profile_(profile), pins_(pins) {}

  /// For a message whose sender has no wish.
  Choice choose(SessionId session, wire::Extent buffer, const LinkFacts& link, StreamLoad load);
  void note_time(std::uint64_t length, Protocol protocol, Duration taken) {
    first_uses_.note(length, protocol, taken);
  }

 private:
  /// Remembers the buffer. A wrong answer costs only time.
  bool was_sent_before(SessionId session, wire::Extent buffer);

  const NetworkProfile profile_;
  const PinCache& pins_;
  FirstUses first_uses_;
  std::array<std::uint64_t, 1024> recent_buffers_{};
};

}  // namespace orrery::core
