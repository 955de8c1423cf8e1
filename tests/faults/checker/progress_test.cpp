// Promise 5, on links of 100 MB/s with a round trip of 1 ms.
#include "faults/checker/progress.hpp"

#include <gtest/gtest.h>

#include "faults/checker/ideal_schedule.hpp"
#include "faults/checker/lateness.hpp"
#include "faults/story.hpp"

namespace orrery::faults {
namespace {

constexpr std::uint32_t megabyte = 1'000'000;

class Progress : public testing::Test, public Story {
 protected:
  /// Returns the receive, which is posted at the same time.
  Entry& transfer(Process from, Process to, double time, std::uint32_t bytes = 8) {
    Entry& sent = send(from, to, time);
    sent.length = bytes;
    Entry& got = receive(to, sent, time);
    got.length = bytes;
    return got;
  }
};

TEST_F(Progress, TheBoundIsTwiceTheWireTimePlusFiftyMilliseconds) {
  transfer(0, 1, 1);
  Entry& got = transfer(0, 1, 10, 10 * megabyte);
  end_at(got, 10.251);
  EXPECT_EQ(punctuality().late, 0);
  end_at(got, 10.253);
  EXPECT_EQ(punctuality().late, 1);
  EXPECT_NEAR(punctuality().worst_ratio, 253.0 / 252, 1e-4);
  EXPECT_EQ(failures(), "");
}

TEST_F(Progress, TheClockStartsAtTheLaterOfTheTwoCalls) {
  Entry& sent = send(0, 1, 10);
  Entry& got = receive(1, sent, 5);
  end_at(got, 10.1);
  EXPECT_EQ(punctuality().late, 1);
  sent.preparation_us = 60'000;
  EXPECT_EQ(punctuality().late, 0);
}

TEST_F(Progress, TheSendersCompletionAndOneSidedAccessCountToo) {
  Entry& sent = send(0, 1, 10);
  receive(1, sent, 10);
  Entry& read = call(0, Kind::read, 1, 20, 20.01);
  EXPECT_EQ(punctuality().late, 0);
  end_at(sent, 10.1);
  end_at(read, 20.1);
  EXPECT_EQ(punctuality().late, 2);
}

TEST_F(Progress, BeingSlowEarnsNoAllowance) {
  end_at(transfer(0, 1, 10, 10 * megabyte), 12);
  Entry& later = transfer(0, 1, 11, 10 * megabyte);
  end_at(later, 11.4);
  EXPECT_EQ(punctuality().late, 2);
  transfer(0, 2, 11, 10 * megabyte);
  EXPECT_EQ(punctuality().late, 1);
}

TEST_F(Progress, ACollectiveSharesTheLink) {
  end_at(transfer(0, 1, 10, 10 * megabyte), 10.4);
  Entry& collective = barrier(0, 10, 10.4);
  EXPECT_EQ(punctuality().late, 1);
  collective.collective_bytes = 10 * megabyte;
  EXPECT_EQ(punctuality().late, 0);
}

TEST_F(Progress, OnlyLossAPauseOrACutBetweenTheTwoSetsATransferApart) {
  end_at(transfer(0, 1, 10), 10.5);
  for (const char* no_excuse :
       {"9 11 reset 0", "9 11 cut 2", "9 11 stop-rank 2", "6 7.9 cut 0", "10.1 11 cut 0"}) {
    fault(no_excuse);
    EXPECT_EQ(punctuality().late, 1) << no_excuse;
  }
  fault("6 8.1 loss 1");
  const Punctuality result = punctuality();
  EXPECT_EQ(result.late, 0);
  EXPECT_EQ(result.judged, 0);
  EXPECT_EQ(result.apart, 1);
  EXPECT_EQ(result.apart_over_bound, 1);
}

TEST_F(Progress, PeersAreConnectedOnceBothHaveAcknowledged) {
  const Process successor = restart();
  end_at(transfer(successor, 1, 11.05), 11.25);
  EXPECT_EQ(punctuality().late, 0);
  end_at(transfer(successor, 1, 11.3), 11.5);
  EXPECT_EQ(punctuality().late, 1);
}

TEST_F(Progress, TheStallsOfOneCoreAreSubtractedAndCounted) {
  end_at(transfer(0, 1, 10), 10.1);
  EXPECT_EQ(punctuality("stall 0 9 10.03\nstall 1 10.05 10.08\n").late, 1);
  const Punctuality result = punctuality("stall 0 9 10.03\nstall 0 10.05 10.08\n");
  EXPECT_EQ(result.late, 0);
  EXPECT_EQ(result.saved_by_stalls, 1);
  EXPECT_THROW(std::ignore = punctuality("stall 0 soon\n"), std::runtime_error);
}

TEST_F(Progress, ABoundThatFallsBetweenTwoLooksIsCounted) {
  transfer(0, 1, 10).finished = from_seconds(10.1);
  EXPECT_EQ(punctuality().late, 0);
  EXPECT_EQ(punctuality().unsure, 1);
}

TEST(IdealSchedule, WhatOneFlowCannotUseGoesToTheOthers) {
  // Three flows share machine 2's way in, so the fourth gets two thirds of machine 0's way out.
  std::vector<Flow> flows{{second, 10 * megabyte, 0, 2},
                          {second, 10 * megabyte, 1, 2},
                          {second, 10 * megabyte, 1, 2},
                          {second, 10 * megabyte, 0, 1},
                          {second, 10 * megabyte, 0, 0}};
  schedule_ideally(flows, 3, {.network_rate = 1e8, .copy_rate = 1e9});
  EXPECT_NEAR(flows[0].wire_time, 300 * millisecond + 3 * microsecond, 10);
  EXPECT_NEAR(flows[3].wire_time, 150 * millisecond + 2 * microsecond, 10);
  EXPECT_NEAR(flows[4].wire_time, 10 * millisecond + microsecond, 10);
}

TEST(IdealSchedule, FirstContactTakesThreeRoundTrips) {
  std::vector<Flow> flows{{2 * second, 0, 1, 0}, {second, 0, 0, 1}};
  schedule_ideally(flows, 2, {.network_rate = 1e8, .copy_rate = 1e9, .round_trip = millisecond});
  EXPECT_EQ(flows[0].wire_time, millisecond + microsecond);
  EXPECT_EQ(flows[1].wire_time, 3 * millisecond + microsecond);
}

TEST(Lateness, NamesEachJobThatWasLateWithTheWorstFirst) {
  Lateness lateness;
  lateness.add("some", {.late = 2, .worst_ratio = 1.5});
  lateness.add("none", {.worst_ratio = 0.5});
  lateness.add("worst", {.late = 1, .worst_ratio = 3});
  EXPECT_EQ(lateness.total(), 3);
  EXPECT_EQ(lateness.worst_ratio(), 3);
  EXPECT_EQ(lateness.by_job(),
            R"("worst": {"late": 1, "worst": 3.00}, "some": {"late": 2, "worst": 1.50})");
}

}  // namespace
}  // namespace orrery::faults
