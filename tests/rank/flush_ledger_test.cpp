#include "rank/session/flush_ledger.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

class FlushLedgerTest : public testing::Test {
 protected:
  /// What a flush that begins and ends now reports.
  Cause flush_now(std::uint64_t count, FlushLedger::Thread thread = {}) {
    FlushLedger::Flush flush{.count = count, .thread = thread};
    ledger.begin(flush);
    ledger.end(flush);
    return flush.loss ? flush.loss->cause : Cause::none;
  }

  FlushLedger ledger;
};

TEST_F(FlushLedgerTest, TheNextFlushReportsTheFirstLossOnce) {
  ledger.note_loss(1, {.cause = Cause::peer_died});
  ledger.note_loss(0, {.cause = Cause::peer_left});
  EXPECT_EQ(flush_now(2), Cause::peer_died);
  EXPECT_EQ(flush_now(2), Cause::none);
}

TEST_F(FlushLedgerTest, EveryFlushThatIsUnderWayReportsALossThatItCovers) {
  FlushLedger::Flush earlier{.count = 1};
  FlushLedger::Flush later{.count = 2};
  ledger.begin(earlier);
  ledger.begin(later);
  ledger.note_loss(0, {.cause = Cause::peer_died});
  EXPECT_TRUE(earlier.failed && later.failed);
  EXPECT_EQ(flush_now(2), Cause::peer_died);
  EXPECT_EQ(flush_now(2), Cause::none);
}

TEST_F(FlushLedgerTest, AThreadHearsOfItsOwnLossOnceThoughAnotherHasReportedIt) {
  const FlushLedger::Thread slow{1};
  const FlushLedger::Thread quick{2};
  ledger.note_loss(0, {.cause = Cause::peer_died}, slow);
  EXPECT_EQ(flush_now(1, quick), Cause::peer_died);
  EXPECT_EQ(flush_now(1, quick), Cause::none);
  EXPECT_EQ(flush_now(1), Cause::none);
  EXPECT_EQ(flush_now(1, slow), Cause::peer_died);
  EXPECT_EQ(flush_now(1, slow), Cause::none);
}

TEST_F(FlushLedgerTest, AFlushDoesNotTakeAwayTheLossOfALaterSend) {
  FlushLedger::Flush flush{.count = 1};
  ledger.begin(flush);
  ledger.note_loss(0, {.cause = Cause::peer_died});
  ledger.note_loss(1, {.cause = Cause::peer_left});
  ledger.end(flush);
  EXPECT_EQ(flush_now(2), Cause::peer_left);
}

}  // namespace
}  // namespace orrery::rank
