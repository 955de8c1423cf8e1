#include <gtest/gtest.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

/// Rank 0 has a budget of 10,000 bytes, and 8,700 of them are on their way to rank 1 at 11 s.
class BufferedBudget : public testing::Test, public Story {
 protected:
  BufferedBudget() { large.length = 8700; }

  Entry& refuse(Process to, double time) {
    Entry& entry = call(0, Kind::send_buffered, to, time, time, Cause::try_again);
    entry.subject = 10'000;
    entry.length = 2000;
    return entry;
  }

  Entry& large = send(0, 1, 11, Kind::send_buffered);
};

TEST_F(BufferedBudget, ASilentPeerLeavesTheOthersAShare) {
  cut();
  Entry& refusal = refuse(2, 12);
  EXPECT_EQ(failures(), "");
  refusal.length = 400;
  EXPECT_EQ(failures(), "starved");
  refusal.peer = Rank{1};
  EXPECT_EQ(failures(), "");
}

TEST_F(BufferedBudget, AShareEndsWhereTheBudgetDoes) {
  cut();
  large.length = 9700;
  Entry& refusal = refuse(2, 12);
  refusal.length = 301;
  EXPECT_EQ(failures(), "");
  refusal.length = 300;
  EXPECT_EQ(failures(), "starved");
}

TEST_F(BufferedBudget, ALostPeerHoldsNothing) {
  cut();
  refuse(2, 12.9);
  EXPECT_EQ(failures(), "");
  refuse(2, 13.1);
  EXPECT_EQ(failures(), "starved");
}

TEST_F(BufferedBudget, ADeliveredMessageHoldsNothing) {
  refuse(2, 12);
  Entry& got = receive(1, large, 12);
  got.length = large.length;
  EXPECT_EQ(failures(), "");
  got.posted = from_seconds(11);
  end_at(got, 11.1);
  EXPECT_EQ(failures(), "starved");
}

}  // namespace
}  // namespace orrery::faults
