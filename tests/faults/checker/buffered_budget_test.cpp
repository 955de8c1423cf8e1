#include <gtest/gtest.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

/// Rank 0 has a budget of 1,000 bytes, and 900 of them are on their way to rank 1 at 11 s.
class BufferedBudget : public testing::Test, public Story {
 protected:
  BufferedBudget() { large.length = 900; }

  Entry& refuse(Process to, double time) {
    Entry& entry = call(0, Kind::send_buffered, to, time, time, Cause::try_again);
    entry.subject = 1000;
    entry.length = 200;
    return entry;
  }

  Entry& large = send(0, 1, 11, Kind::send_buffered);
};

TEST_F(BufferedBudget, APeerThatIsOutOfReachMayNotStarveTheOthers) {
  Entry& refusal = refuse(2, 12);
  EXPECT_EQ(failures(), "");
  cut();
  EXPECT_EQ(failures(), "starved");
  refusal.peer = Rank{1};
  EXPECT_EQ(failures(), "");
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
