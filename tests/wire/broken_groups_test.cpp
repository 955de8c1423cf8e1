#include "wire/broken_groups.hpp"

#include <gtest/gtest.h>

namespace orrery::wire {
namespace {

TEST(BrokenGroups, ConsecutiveContextsTakeAFewEntriesAndNoOtherIsBroken) {
  constexpr Fingerprint fingerprint{7};
  const auto is_used = [](std::uint32_t context) {
    return context >= 10 && context < 10'000 && context != 5'000;
  };
  BrokenGroups at_stake;
  for (std::uint32_t context = 0; context < 11'000; ++context) {
    if (is_used(context)) at_stake.add(BrokenGroups::block_of(fingerprint, {context}, no_rank));
  }
  at_stake.blame(Rank{3});
  BrokenGroups untold;
  untold.take_all_of(at_stake);
  BrokenGroups told;
  BrokenGroups at_agent;
  int entries = 0;
  for (; !untold.empty(); ++entries) {
    at_agent.add(untold.front());
    told.take_front_of(untold);
  }
  EXPECT_EQ(entries, 5);
  for (const BrokenGroups* groups : {&told, &at_agent}) {
    for (std::uint32_t context = 0; context < 11'000; ++context) {
      ASSERT_EQ(groups->find(fingerprint, {context}).value_or(no_rank),
                is_used(context) ? Rank{3} : no_rank);
      ASSERT_FALSE(groups->find(Fingerprint{6}, {context}));
    }
  }
}

}  // namespace
}  // namespace orrery::wire
