#include "bench/deadline/tally.hpp"

#include <gmock/gmock.h>

#include "bench/deadline/host_stalls.hpp"

namespace orrery::bench {
namespace {

using testing::HasSubstr;

/// One transfer with a wire time of 1 s, and so a bound of 2.05 s.
class TallyOfOne : public testing::Test {
 protected:
  std::size_t count_late(bool last_play = false) {
    again_ = tally_.add({"case", {{"group", 0, 1, 1000}}}, timings_,
                        {.layout = {2, 1}, .port = {1000, 1000}, .copy = 1000}, last_play);
    tally_.write(report_);
    return tally_.late().size();
  }

  Timings timings_{1};
  Tally tally_;
  Report report_;
  bool again_ = false;
};

TEST_F(TallyOfOne, PassesJustWithinTheBound) {
  timings_.landed = {2.049};
  EXPECT_EQ(count_late(), 0);
}

TEST_F(TallyOfOne, FailsJustPastTheBound) {
  timings_.landed = {2.051};
  EXPECT_EQ(count_late(), 1);
}

TEST_F(TallyOfOne, SubtractsAStallOfTheHostAndSaysSo) {
  timings_.landed = {2.1};
  timings_.stalled = {0.051};
  EXPECT_EQ(count_late(), 0);
  EXPECT_THAT(report_.as_json(), HasSubstr(R"("saved_by_host_stalls":1)"));
}

TEST_F(TallyOfOne, SubtractsNoMoreThanTheStall) {
  timings_.landed = {2.1};
  timings_.stalled = {0.049};
  timings_.longest_blink = 1;
  EXPECT_EQ(count_late(), 1);
}

TEST_F(TallyOfOne, SubtractsNothingIfAnyMachineCouldNotMeasure) {
  timings_.landed = {2.1};
  timings_.stalled = {1};
  timings_.stalls_measured = false;
  EXPECT_EQ(count_late(), 1);
}

TEST_F(TallyOfOne, FailsIfTheCompletionIsNotReadyAtTheDeadline) {
  timings_.landed = {1};
  timings_.unready_at = {2.051};
  EXPECT_EQ(count_late(), 1);
  EXPECT_FALSE(again_);
}

TEST_F(TallyOfOne, AStallGivesAnUnreadyCompletionAnotherPlayButNoPass) {
  timings_.landed = {1};
  timings_.unready_at = {2.051};
  timings_.stalled = {0.5};
  EXPECT_EQ(count_late(), 0);
  EXPECT_TRUE(again_);
  EXPECT_EQ(count_late(/*last_play=*/true), 1);
  EXPECT_FALSE(again_);
}

TEST(HostStalls, OnlyTheWorstCoreCountsAndOnlyDuringTheTransfer) {
  const Instant zero;
  const StallsByCore stalls{{{zero, zero + 15ms}, {zero + 20ms, zero + 23ms}},
                            {{zero + 30ms, zero + 36ms}, {zero + 50ms, zero + 90ms}}};
  EXPECT_EQ(stalled_between(stalls, zero + 10ms, zero + 40ms), 8ms);
}

}  // namespace
}  // namespace orrery::bench
