// Each test passes a history, doctors it, and names the check that must fail.
#include <gtest/gtest.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

class BlockingCalls : public testing::Test, public Story {};

TEST_F(BlockingCalls, AWithdrawalDoesNotWaitOutACut) {
  Entry& withdrawal = call(0, Kind::withdraw, 1, 11, 13);
  cut();
  EXPECT_EQ(failures(), "");
  end_at(withdrawal, 20);
  EXPECT_EQ(failures(), "blocked");
}

TEST_F(BlockingCalls, ASecondFaultDoesNotRestartTheClockOfAFlush) {
  cut();
  send(0, 1, 10.5, Kind::send_buffered);
  send(0, 2, 10.5, Kind::send_buffered);
  Entry& flush = add(0, {.kind = Kind::flush}, 11, 15.9);
  fault("14 30 cut 0 2");
  EXPECT_EQ(failures(), "");
  end_at(flush, 16.1);
  EXPECT_EQ(failures(), "blocked");
}

TEST_F(BlockingCalls, AFlushThatBlamesAPeerIsTimedFromThatPeersFault) {
  cut();
  send(0, 1, 9.9, Kind::send_buffered);
  send(0, 2, 9.9, Kind::send_buffered);
  Entry& flush = add(
      0, {.reported_peer = Rank{1}, .kind = Kind::flush, .cause = Cause::peer_unreachable}, 10, 14);
  fault("13 15 stop-agent 2");
  EXPECT_EQ(failures(), "");
  EXPECT_EQ(verdict().slowest_error(), 4 * second);
  end_at(flush, 15.1);
  EXPECT_EQ(failures(), "blocked");
}

TEST_F(BlockingCalls, AFlushMayWaitOnlyForThoseThatItSentTo) {
  send(0, 1, 10, Kind::send_buffered);
  add(0, {.kind = Kind::flush}, 11, 17);
  add(2, {.kind = Kind::compute}, 10, 17);
  fault("14 16 stop-agent 2");
  EXPECT_EQ(failures(), "blocked");
  add(1, {.kind = Kind::compute}, 10, 17);
  EXPECT_EQ(failures(), "");
}

TEST_F(BlockingCalls, AFaultAfterTheDeadlineExcusesNothing) {
  call(0, Kind::withdraw, 1, 10, 18);
  fault("16 18 stop-agent 1");
  EXPECT_EQ(failures(), "blocked");
}

TEST_F(BlockingCalls, ASecondFaultDoesNotRestartTheClockOfALeave) {
  receive(0, send(1, 0, 9), 9);
  Entry& leave = add(0, {.kind = Kind::leave}, 11, 15.9);
  end_without_leaving(0, 11);
  fault("10 30 cut 0 1");
  fault("14 30 cut 0 2");
  EXPECT_EQ(failures(), "");
  end_at(leave, 16.1);
  EXPECT_EQ(failures(), "blocked");
}

TEST_F(BlockingCalls, ALeaveGetsNoTimeForACutBetweenOthers) {
  add(0, {.kind = Kind::leave}, 11, 17);
  end_without_leaving(0, 11);
  fault("14 30 cut 1 2");
  EXPECT_EQ(failures(), "blocked");
}

}  // namespace
}  // namespace orrery::faults
