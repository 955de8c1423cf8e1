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

TEST(FlushLedger, ALeaveRepeatsOnlyALossThatTheApplicationHasNotRecoveredFrom) {
  const FlushLedger::Thread sender{1};
  const auto leave_after = [&](std::vector<FlushLedger::Peer> recovered, bool is_reported) {
    FlushLedger ledger;
    const auto flush_as = [&](FlushLedger::Thread thread) {
      FlushLedger::Flush call{.count = 2, .thread = thread};
      ledger.begin(call);
      ledger.end(call);
      return call.loss ? call.loss->cause : Cause::none;
    };
    ledger.note_loss(0, {.cause = Cause::peer_stopped}, sender, 7);
    ledger.note_loss(1, {.cause = Cause::peer_died}, sender, 8);
    if (is_reported) flush_as(FlushLedger::Thread{2});
    for (const FlushLedger::Peer peer : recovered) ledger.note_recovery(peer);
    ledger.prepare_to_leave(sender);
    return flush_as(sender);
  };
  EXPECT_EQ(leave_after({7}, true), Cause::peer_died);
  EXPECT_EQ(leave_after({7, 8}, true), Cause::none);
  EXPECT_EQ(leave_after({7, 8}, false), Cause::peer_stopped);
}

}  // namespace
}  // namespace orrery::rank
