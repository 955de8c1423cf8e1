#include "base/quiet_thread.hpp"

#include <gtest/gtest.h>

#include <cfenv>
#include <csignal>

namespace orrery {
namespace {

void run(std::function<void()> body) {
  QuietThread thread;
  ASSERT_TRUE(thread.start("test", std::move(body)));
  thread.join();
}

TEST(QuietThread, InheritsNoTrapsAndNoRounding) {
  std::feclearexcept(FE_ALL_EXCEPT);
  ::feenableexcept(FE_DIVBYZERO);
  std::fesetround(FE_UPWARD);
  run([] {
    EXPECT_EQ(::fegetexcept(), 0);
    EXPECT_EQ(std::fegetround(), FE_TONEAREST);
  });
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetenv(FE_DFL_ENV);
}

TEST(QuietThread, TakesOnlyTheSignalsOfFaults) {
  run([] {
    sigset_t blocked;
    ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
    EXPECT_TRUE(::sigismember(&blocked, SIGALRM));
    EXPECT_FALSE(::sigismember(&blocked, SIGSEGV));
    EXPECT_FALSE(::sigismember(&blocked, SIGBUS));
  });
}

}  // namespace
}  // namespace orrery
