#include "mpi/osc/window_lock.hpp"

#include <gmock/gmock.h>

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
    lock.release(rank);
    return lock.decide(now);
  }
  std::vector<Decision> pass(WindowLock::Duration time) { return lock.decide(now += time); }
  static Decision granted(int rank) { return {rank, Verdict::granted}; }

  WindowLock lock;
  WindowLock::Instant now;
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
