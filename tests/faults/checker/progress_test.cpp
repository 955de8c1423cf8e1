// Promise 5, on links of 100 MB/s with a round trip of 1 ms.
#include "faults/checker/progress.hpp"

#include <gmock/gmock.h>

#include "faults/checker/ideal_schedule.hpp"
#include "faults/checker/lateness.hpp"
#include "faults/story.hpp"

namespace orrery::faults {
namespace {

using testing::HasSubstr;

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

/// Four cores that stall in turn, for 20 ms each.
constexpr const char* stalls_in_turn =
    "stall 0 10 10.02\nstall 1 10.02 10.04\nstall 2 10.04 10.06\nstall 3 10.06 10.08\n";

TEST_F(Progress, StallsInTurnAreSubtractedOnlyWhereTheyHeldTheTransfersOwnThreads) {
  end_at(transfer(0, 1, 10), 10.11);
  const auto with = [&](const std::string& holds) { return punctuality(stalls_in_turn + holds); };
  EXPECT_EQ(with("").late, 1);
  EXPECT_EQ(with("held-rank 2 10 10.08\nheld-agent 2 10 10.08\n").late, 1);
  const Punctuality result = with(
      "held-rank 0 10 10.015\nheld-agent 0 10.02 10.035\n"
      "held-agent 1 10.04 10.055\nheld-rank 1 10.06 10.075\n");
  EXPECT_EQ(result.late, 0);
  EXPECT_EQ(result.saved_by_stalls, 1);
  EXPECT_EQ(result.saved_by_holds, 1);
}

TEST_F(Progress, ATransferThatIsLateBesidesItsHoldsIsCaught) {
  // Its bound is 56 ms, and its threads are held for 80.
  Entry& got = transfer(0, 1, 10);
  const std::string log =
      stalls_in_turn + std::string("held-rank 0 10 10.04\nheld-agent 1 10.04 10.08\n");
  end_at(got, 10.135);
  EXPECT_EQ(punctuality(log).late, 0);
  end_at(got, 10.137);
  EXPECT_EQ(punctuality(log).late, 1);
}

TEST_F(Progress, NoTimeIsSubtractedTwiceOrFromOutsideTheTransfer) {
  end_at(call(0, Kind::read, 1, 10, 10.01), 10.1);
  const Punctuality result = punctuality(
      "stall 0 10.05 10.07\nheld-rank 0 10.01 10.03\nheld-rank 0 9 10.02\nheld-agent 1 10 10.03\n"
      "held-rank 1 10.1 11\n");
  ASSERT_EQ(result.late, 1);
  EXPECT_NEAR(result.latest[0].subtracted, 30 * millisecond, microsecond);
  EXPECT_THAT(result.latest[0].evidence, HasSubstr("rank 0 was held for 30.0 ms: 0.0-30.0"));
}

TEST_F(Progress, EachLateTransferComesWithItsEvidence) {
  end_at(transfer(0, 1, 10), 10.1);
  end_at(transfer(0, 1, 20), 20.2);
  Lateness lateness;
  lateness.add("job", punctuality("stolen 12\nstall 0 9 10.01\nstall 0 10.05 10.06\n"
                                  "stall 1 10.02 10.03\nstall 2 11 12\n"));
  const std::string report = lateness.report();
  EXPECT_THAT(report, HasSubstr("LATE job: 100.0 ms, less 20.0 for the host, with a bound of 56"));
  EXPECT_THAT(report, HasSubstr("core 0 was stalled for 20.0 ms: 0.0-10.0 50.0-60.0\n"
                                "    core 1 was stalled for 10.0 ms: 20.0-30.0\n"
                                "LATE job: 200.0 ms, less 0.0 for the host, with a bound of 52"));
  EXPECT_THAT(lateness.summary(), HasSubstr(R"("stolen_s": 12.0)"));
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
  const LateTransfer some{90 * millisecond, 15 * millisecond, 50 * millisecond};
  const LateTransfer worst{150 * millisecond, 0, 50 * millisecond};
  Lateness lateness;
  lateness.add("some", {.judged = 10, .late = 2, .worst_ratio = 1.5, .latest = {some, some}});
  lateness.add(
      "none",
      {.saved_by_stalls = 4, .saved_by_holds = 1, .worst_ratio = 0.5, .stolen = 7 * second});
  lateness.add("worst",
               {.judged = 5, .late = 1, .worst_ratio = 3, .latest = {worst}, .stolen = second});
  EXPECT_EQ(lateness.total(), 3);
  EXPECT_EQ(lateness.summary(),
            R"("late": 3, "worst_late_ratio": 3.00, "judged": 15, "saved_by_host": 4, )"
            R"("saved_by_holds": 1, )"
            R"("stolen_s": 7.0, "late_by_job": {"worst": {"late": 1, "worst": 3.00, )"
            R"("raw_ms": 150.0, "subtracted_ms": 0.0, "bound_ms": 50.0}, "some": {"late": 2, )"
            R"("worst": 1.50, "raw_ms": 90.0, "subtracted_ms": 15.0, "bound_ms": 50.0}})");
}

}  // namespace
}  // namespace orrery::faults
