#include "mpi/osc/window_lock.hpp"

#include <gmock/gmock.h>

#include <map>

namespace orrery::mpi::osc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Decision = WindowLock::Decision;

constexpr auto patience = WindowLock::least_patience;

struct WindowLocks : testing::Test {
  std::vector<Decision> ask(int rank, Mode mode, int attempt = 0) {
    lock.request(rank, mode, now, attempt);
    return lock.decide(now);
  }
  std::vector<Decision> release(int rank) {
    lock.release(rank, now);
    return lock.decide(now);
  }
  std::vector<Decision> pass(Duration time) { return lock.decide(now += time); }
  static Decision granted(int rank) { return {rank, Verdict::granted}; }

  WindowLock lock;
  Instant now;
};

TEST_F(WindowLocks, AreGrantedInOrder) {
  EXPECT_THAT(ask(0, Mode::shared), ElementsAre(granted(0)));
  EXPECT_THAT(ask(1, Mode::exclusive), IsEmpty());
  EXPECT_THAT(ask(2, Mode::shared), IsEmpty());
  EXPECT_THAT(ask(3, Mode::shared_with_all), IsEmpty());
  EXPECT_THAT(release(0), ElementsAre(granted(1)));
  EXPECT_THAT(release(1), ElementsAre(granted(2), granted(3)));
}

TEST_F(WindowLocks, SharersOvertakeEverMoreSlowly) {
  ask(0, Mode::shared);
  ask(1, Mode::exclusive);
  ask(2, Mode::shared);
  EXPECT_THAT(pass(patience), ElementsAre(granted(2)));
  ask(3, Mode::shared_with_all);
  EXPECT_THAT(pass(patience), IsEmpty());
  EXPECT_THAT(pass(patience), ElementsAre(granted(3)));
}

TEST_F(WindowLocks, SharersThatHoldForLongStarveNoWriter) {
  constexpr auto holding = 10 * WindowLock::most_patience;
  constexpr int writer = 9;
  ask(0, Mode::shared);
  ask(writer, Mode::exclusive);
  std::map<int, Instant> leaves_at{{0, now + holding}, {1, now + holding / 2}};
  for (const auto end = now + 10 * holding; now < end;) {
    for (const auto& [rank, time] : leaves_at) {
      if (time != now) continue;
      lock.release(rank, now);
      lock.request(rank, Mode::shared, now);
    }
    for (const Decision decision : pass(patience)) {
      if (decision.rank == writer) return;
      leaves_at[decision.rank] = now + holding;
    }
  }
  FAIL() << "the writer never had its turn";
}

TEST_F(WindowLocks, AHolderMayWaitForAnyNumberOfSharers) {
  ask(0, Mode::shared);
  ask(1, Mode::exclusive);
  for (int turn = 0; turn < 100; ++turn) {
    ask(2, Mode::shared);
    ASSERT_THAT(pass(WindowLock::most_patience), ElementsAre(granted(2)));
    pass(patience);
    release(2);
  }
}

TEST_F(WindowLocks, ManyStaggeredSharersStarveNoWriter) {
  constexpr int sharers = 20;
  constexpr auto holding = sharers * WindowLock::most_patience;
  ask(0, Mode::shared);
  ask(sharers, Mode::exclusive);
  std::map<int, Instant> turns_at;
  for (int rank = 0; rank < sharers; ++rank) turns_at[rank] = now + holding * (rank + 1) / sharers;
  for (const auto end = now + 10 * holding; now < end;) {
    for (const auto& [rank, time] : turns_at) {
      if (time != now) continue;
      lock.release(rank, now);
      lock.request(rank, Mode::shared, now);
    }
    for (const Decision decision : pass(patience)) {
      if (decision.rank == sharers) return;
      turns_at[decision.rank] = now + holding;
    }
  }
  FAIL() << "the writer never had its turn";
}

TEST_F(WindowLocks, RoundsOfSharersWaitNoLongerThanTheFirst) {
  constexpr int sharers = 6;
  ask(-1, Mode::shared);
  ask(-2, Mode::exclusive);
  for (int round = 0; round < 100; ++round) {
    for (int rank = 0; rank < sharers; ++rank) lock.request(rank, Mode::shared, now += patience);
    now += WindowLock::most_patience - sharers * patience;
    std::size_t let_in = 0;
    for (int step = 0; step < sharers; ++step) let_in += pass(patience).size();
    ASSERT_EQ(let_in, sharers) << "in round " << round;
    pass(20 * patience);
    for (int rank = 0; rank < sharers; ++rank) release(rank);
  }
}

TEST_F(WindowLocks, HoldersThatLeaveLateAddOnlyTheLongestHoldToTheWait) {
  constexpr int holders = 6;
  constexpr auto holding = 10 * WindowLock::most_patience;
  for (int rank = 0; rank < holders; ++rank) ask(rank, Mode::shared);
  ask(-1, Mode::exclusive);
  ask(-2, Mode::shared);
  pass(patience);
  pass(holding - patience);
  for (int rank = 0; rank < holders; ++rank) release(rank);
  ask(0, Mode::shared);
  EXPECT_THAT(pass(holding + WindowLock::most_patience), ElementsAre(granted(0)));
}

TEST_F(WindowLocks, LockAllOutwaitsAnyExclusiveHolderInTheEnd) {
  ask(0, Mode::exclusive);
  ask(1, Mode::shared_with_all, 100);
  EXPECT_THAT(pass(std::chrono::minutes(1)), IsEmpty());
  EXPECT_THAT(release(0), ElementsAre(granted(1)));
}

TEST_F(WindowLocks, OnlyLockAllIsSentAwayFromAnExclusiveHolder) {
  ask(0, Mode::exclusive);
  ask(1, Mode::shared);
  ask(2, Mode::shared_with_all);
  ask(3, Mode::shared_with_all, 1);
  ask(4, Mode::exclusive);
  EXPECT_THAT(pass(patience), ElementsAre(Decision{2, Verdict::busy}));
  EXPECT_THAT(pass(patience), ElementsAre(Decision{3, Verdict::busy}));
  EXPECT_THAT(pass(1000 * patience), IsEmpty());
}

TEST_F(WindowLocks, ALostSharerOrWaiterHoldsNobodyUp) {
  ask(0, Mode::shared);
  ask(1, Mode::exclusive);
  ask(2, Mode::exclusive);
  lock.lose(0);
  lock.lose(1);
  EXPECT_THAT(pass({}), ElementsAre(granted(2)));
}

TEST_F(WindowLocks, NobodyIsLetInAfterALostExclusiveHolder) {
  ask(0, Mode::exclusive);
  ask(1, Mode::shared);
  lock.lose(0);
  EXPECT_THAT(pass({}), ElementsAre(Decision{1, Verdict::failed}));
  EXPECT_THAT(ask(2, Mode::exclusive), ElementsAre(Decision{2, Verdict::failed}));
}

}  // namespace
}  // namespace orrery::mpi::osc
