// Each test passes a history, doctors it, and names the check that must fail.
#include <gtest/gtest.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

class Cancels : public testing::Test, public Story {
 protected:
  Entry& cancel(const Entry& request, double posted, double finished) {
    return add(0, {.subject = position_of(name(request)), .kind = Kind::cancel}, posted, finished);
  }
};

TEST_F(Cancels, ADropWaitsForNoStoppedRank) {
  Entry& dropped = send(0, 1, 10.1);
  dropped.state = State::dropped;
  Entry& drop = cancel(dropped, 10.2, 10.3);
  fault("10 12 stop-rank 1");
  EXPECT_EQ(failures(), "");
  end_at(drop, 12);
  EXPECT_EQ(failures(), "cancel");
  fault("10 12 stop-agent 0");
  EXPECT_EQ(failures(), "");
}

TEST_F(Cancels, ACancelLastsUntilItsRequestHasEnded) {
  Entry& cancelled = call(0, Kind::receive, 1, 9, 10.3, Cause::cancelled);
  cancelled.cancel_asked = true;
  cancel(cancelled, 10.2, 10.2);
  fault("10 12 stop-rank 1");
  EXPECT_EQ(failures(), "");
  end_at(cancelled, 12);
  EXPECT_EQ(failures(), "cancel");
}

TEST_F(Cancels, AWithdrawalWaitsForNoStoppedRank) {
  Entry& withdrawal = call(0, Kind::withdraw, 1, 10.2, 10.3);
  fault("10 12 stop-rank 1");
  EXPECT_EQ(failures(), "");
  end_at(withdrawal, 12);
  EXPECT_EQ(failures(), "cancel");
}

}  // namespace
}  // namespace orrery::faults
