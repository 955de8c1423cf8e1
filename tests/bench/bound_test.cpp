#include "bench/deadline/bound.hpp"

#include <gmock/gmock.h>

namespace orrery::bench {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

/// A thousand bytes take a second between machines, and a tenth of that within one.
Capacity four_machines() {
  return {.layout = {4, 1}, .port = {1000, 1000, 1000, 1000}, .copy = 10'000};
}

auto near(const std::vector<double>& expected) {
  return Pointwise(DoubleNear(1e-4), expected);
}

TEST(Bound, TransfersShareALinkEquallyUntilOneEnds) {
  const std::vector<Transfer> transfers{{"", 0, 1, 1000}, {"", 0, 1, 3000}};
  const std::vector<double> starts{0, 0};
  EXPECT_THAT(ideal_ends(transfers, starts, four_machines()), near({2, 4}));
  EXPECT_THAT(wire_times(transfers, starts, four_machines()), near({2, 4}));
}

TEST(Bound, WhatASlowLinkCannotUseGoesToTheOthers) {
  Capacity capacity = four_machines();
  capacity.port[3] = 100;
  const std::vector<Transfer> transfers{{"", 0, 3, 1000}, {"", 0, 1, 900}};
  EXPECT_THAT(ideal_ends(transfers, std::vector<double>{0, 0}, capacity), near({10, 1}));
}

TEST(Bound, OnlyTransfersThatOverlapOnTheBusierLinkCount) {
  const std::vector<Transfer> transfers{
      {"", 0, 1, 1000}, {"", 2, 1, 1000}, {"", 3, 1, 1000},  // Into one machine.
      {"", 1, 0, 1000},                                      // The other way.
      {"", 1, 1, 1000},                                      // Within it.
      {"", 0, 1, 1000},                                      // Afterwards.
  };
  const std::vector<double> starts{0, 0, 0, 0, 0, 3.5};
  EXPECT_THAT(wire_times(transfers, starts, four_machines()), near({3, 3, 3, 1, 0.1, 1}));
}

TEST(Bound, FirstContactGetsThreeRoundTrips) {
  Capacity capacity = four_machines();
  capacity.round_trip = 0.5;
  const std::vector<Transfer> transfers{
      {.source = 0, .target = 1, .length = 1000, .first_contact = true}, {"", 2, 3, 1000}};
  EXPECT_THAT(wire_times(transfers, std::vector<double>{0, 0}, capacity), near({2.5, 1.5}));
}

TEST(Bound, AHaloBehindBlocksGetsLittleMoreThanTheRoundTrip) {
  Capacity capacity = four_machines();
  capacity.round_trip = 0.5;
  const std::vector<Transfer> transfers{{"", 0, 1, 1'000'000}, {"", 0, 1, 10}};
  EXPECT_NEAR(wire_times(transfers, std::vector<double>{0, 1}, capacity)[1], 0.52, 1e-4);
}

}  // namespace
}  // namespace orrery::bench
