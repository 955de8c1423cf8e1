#include "core/protocol/pacer.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

constexpr Duration round_trip = 1ms;
constexpr Duration queueing = 10ms;
constexpr std::uint64_t bytes_per_millisecond = 170 * kibibyte;

/// The mean turnaround of a settled window, whose four slices take these shares of that mean.
Duration settled_turnaround(const std::array<double, 4>& shares) {
  Pacer pacer({.least_bytes = 128 * kibibyte,
               .first_bytes = 256 * kibibyte,
               .most_bytes = 32 * mebibyte,
               .queueing = queueing});
  pacer.wake({}, round_trip);
  Duration mean{};
  for (int round = 0; round < 100; ++round) {
    const std::uint64_t slice = pacer.window_bytes() / shares.size();
    mean = slice * shares.size() * 1000 / bytes_per_millisecond * 1us;
    pacer.take(slice * shares.size());
    for (const double share : shares) {
      pacer.resize(slice, std::chrono::duration_cast<Duration>(mean * share), round_trip);
    }
    pacer.give_back(slice * shares.size());
  }
  return mean;
}

TEST(Pacer, SettlesOnTheQueueThatItIsAllowed) {
  const Duration turnaround = settled_turnaround({1, 1, 1, 1});
  EXPECT_GT(turnaround, queueing);
  EXPECT_LT(turnaround, queueing + 2 * round_trip);
}

/// These shares were seen on two lanes of a real link.
TEST(Pacer, SlicesThatOvertakeOthersDoNotLengthenTheQueue) {
  const Duration turnaround = settled_turnaround({0.45, 1.2, 1.4, 0.95});
  EXPECT_GT(turnaround, queueing * 3 / 4);
  EXPECT_LT(turnaround, queueing + 2 * round_trip);
}

TEST(Pacer, TheTimeThatOnePayloadTakesOnASlowLinkIsNoRest) {
  constexpr std::uint64_t least = 80 * kibibyte;
  constexpr std::uint64_t payload = 60 * kibibyte;
  Pacer pacer({.least_bytes = least,
               .first_bytes = least,
               .most_bytes = 2 * mebibyte,
               .queueing = queueing});
  Instant now{};
  for (const Duration probed : {Duration{100us}, Duration{100ms}, Duration{100ms}}) {
    pacer.note_round_trip(now, probed);
    pacer.wake(now, pacer.round_trip());
    EXPECT_LT(pacer.window_bytes(), 2 * least);
    pacer.take(payload);
    now += 500ms;
    pacer.returned(payload, 500ms);
    pacer.give_back(payload);
  }
}

}  // namespace
}  // namespace orrery::core
