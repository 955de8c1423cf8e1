#include "core/membership/failure_list.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

constexpr Instant ping{1h};
constexpr wire::Failure failure{.age_ms = 2500};

bool add(FailureList& list, Instant pinged_at, std::uint16_t part, bool more) {
  return list.add_part(pinged_at, pinged_at, {.more_parts = more, .part = part}, bytes_of(failure));
}

TEST(FailureList, CountsOnlyOnceEveryPartHasArrived) {
  FailureList list;
  EXPECT_FALSE(add(list, ping, 0, true));
  EXPECT_TRUE(list.entries().empty());
  EXPECT_TRUE(add(list, ping, 1, false));
  ASSERT_EQ(list.entries().size(), 2);
  EXPECT_EQ(list.entries()[1].silent_since, ping - 2500ms);
}

TEST(FailureList, AReplyWithAMissingPartLeavesTheLastListStanding) {
  FailureList list;
  ASSERT_TRUE(add(list, ping, 0, false));
  EXPECT_FALSE(add(list, ping + 1s, 0, true));
  EXPECT_FALSE(add(list, ping + 1s, 2, false));
  EXPECT_FALSE(add(list, ping + 2s, 1, false));
  EXPECT_EQ(list.entries().size(), 1);
}

TEST(FailureList, AReplyFromBeforeADeathDoesNotEraseIt) {
  constexpr std::array deaths{
      wire::Failure{.slot = {1}, .age_ms = 4900, .state = wire::MemberState::dead},
      wire::Failure{.slot = {2}, .age_ms = 2500, .state = wire::MemberState::dead}};
  FailureList list;
  const auto reply = [&](Instant pinged_at, std::size_t listed) {
    return list.add_part(pinged_at, pinged_at, {}, std::as_bytes(std::span{deaths}.first(listed)));
  };
  ASSERT_TRUE(reply(ping, 2));
  EXPECT_TRUE(reply(ping + 200ms, 1));
  EXPECT_EQ(list.entries().size(), 2);
  EXPECT_TRUE(reply(ping + 4s, 0));
  EXPECT_TRUE(list.entries().empty());
}

TEST(FailureList, AReplyFromBeforeARankWasFoundOverdueDoesNotEraseIt) {
  constexpr wire::Failure overdue{.slot = {1}, .age_ms = 2500, .state = wire::MemberState::present};
  constexpr wire::Failure death{.slot = {2}, .state = wire::MemberState::dead};
  FailureList list;
  ASSERT_TRUE(list.add_part(ping, ping, {}, bytes_of(overdue)));
  EXPECT_TRUE(list.add_part(ping + 1s, ping + 100ms, {.silence_ms = 2400}, {}));
  ASSERT_EQ(list.entries().size(), 1);
  EXPECT_EQ(list.entries()[0].silent_since, ping - 2500ms);
  EXPECT_TRUE(list.add_part(ping + 1s, ping + 200ms, {.silence_ms = 2400}, bytes_of(death)));
  EXPECT_EQ(list.entries().size(), 2);
  // The rank has run again.
  EXPECT_TRUE(list.add_part(ping + 1s, ping + 300ms, {.silence_ms = 100}, bytes_of(death)));
  EXPECT_EQ(list.entries().size(), 1);
}

/// Seed 7365589 found this.
TEST(FailureList, NorDoesOneThatListsItsPredecessorsDeath) {
  constexpr std::array both{
      wire::Failure{.slot = {1}, .age_ms = 5200, .state = wire::MemberState::dead},
      wire::Failure{.slot = {1},
                    .generation = 1,
                    .life = {1},
                    .age_ms = 3700,
                    .state = wire::MemberState::present}};
  FailureList list;
  ASSERT_TRUE(list.add_part(ping, ping, {}, bytes_of(both)));
  EXPECT_TRUE(list.add_part(ping + 1s, ping + 100ms, {.silence_ms = 3700}, bytes_of(both[0])));
  EXPECT_EQ(list.entries().size(), 2);
}

}  // namespace
}  // namespace orrery::core
