#include "rank/memory/copy_budget.hpp"

#include <gtest/gtest.h>

#include "wire/commands.hpp"

namespace orrery::rank {
namespace {

constexpr std::uint64_t total = 64 * mebibyte;

wire::PeerId peer(std::uint16_t machine) {
  return {{machine}, {}};
}

/// Sends until it is refused, and returns how many messages went.
std::uint64_t fill(CopyBudget& budget, wire::PeerId target, std::size_t length) {
  std::uint64_t count = 0;
  for (; budget.admits(target, length); ++count) budget.take(target, length);
  return count;
}

TEST(CopyBudget, ALonePeerGetsSevenEighthsAndNotAByteMore) {
  CopyBudget budget(total);
  budget.take(peer(0), 56 * mebibyte - 400);
  EXPECT_TRUE(budget.admits(peer(0), 400));
  EXPECT_FALSE(budget.admits(peer(0), 401));
  EXPECT_FALSE(budget.admits(peer(1), ~std::size_t{0}));
}

TEST(CopyBudget, OneMessageMayTakeAllOfItWhenNothingElseIsHeld) {
  CopyBudget budget(total);
  EXPECT_TRUE(budget.could_ever_admit(total));
  EXPECT_FALSE(budget.could_ever_admit(total + 1));
  EXPECT_TRUE(budget.admits(peer(0), total));
  EXPECT_FALSE(budget.admits(peer(0), total + 1));

  budget.take(peer(1), 0);
  EXPECT_FALSE(budget.admits(peer(0), 57 * mebibyte));
  budget.give_back(peer(1), 0);
  budget.take(peer(0), 61 * mebibyte);
  EXPECT_FALSE(budget.admits(peer(0), 0));
  EXPECT_EQ(fill(budget, peer(1), kibibyte), 2730);
}

TEST(CopyBudget, PeersThatAreFloodedInTurnLeaveRoomAndNeverPassTheTotal) {
  for (const std::uint16_t dead : {1, 8, 32}) {
    CopyBudget budget(total);
    std::uint64_t count = 0;
    for (std::uint16_t index = 0; index < dead; ++index)
      count += fill(budget, peer(index), kibibyte);
    EXPECT_TRUE(budget.admits(peer(dead), dead == 1 ? 2 * mebibyte : 8 * kibibyte)) << dead;
    for (std::uint16_t index = dead; index < 1000; ++index)
      count += fill(budget, peer(index), kibibyte);
    EXPECT_LE(count * kibibyte, total);
  }
}

TEST(CopyBudget, AllOfItComesBack) {
  CopyBudget budget(total);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(fill(budget, peer(0), mebibyte), 56);
    EXPECT_EQ(fill(budget, peer(1), mebibyte), 2);
    for (int count = 0; count < 58; ++count) budget.give_back(peer(count < 56 ? 0 : 1), mebibyte);
  }
}

TEST(CopyBudget, EmptyMessagesLeaveHalfOfTheRequests) {
  CopyBudget budget(total);
  EXPECT_LT(fill(budget, peer(0), 0), wire::request_limit / 2);
}

}  // namespace
}  // namespace orrery::rank
