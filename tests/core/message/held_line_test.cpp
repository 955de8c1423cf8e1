#include "core/message/held_line.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

/// The receiver refuses the line until that pass, even if the sender has heard of no refusal.
TEST(HeldLine, IsNotOverBeforeItHasAnsweredAnInvitation) {
  HeldLine line;
  Effort effort;
  for (int round = 0; round < 2; ++round) {
    line.invited();
    EXPECT_FALSE(line.is_over());
    const auto pass = line.look([](PoolIndex) { return false; }, effort);
    EXPECT_TRUE(pass && pass->resumes != 0);
    EXPECT_TRUE(line.is_over());
  }
}

}  // namespace
}  // namespace orrery::core
