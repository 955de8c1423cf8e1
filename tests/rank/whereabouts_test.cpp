#include "rank/whereabouts.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

TEST(Whereabouts, TheNextEndpointInASlotMakesAnotherGroup) {
  std::array members{Whereabouts{1, {{0}, {0}}}, Whereabouts{1, {{0}, {9}}}};
  const std::uint64_t before = fingerprint_of(members);
  members[1].tenure = wire::first_reused_generation;
  EXPECT_NE(fingerprint_of(members), before);
}

}  // namespace
}  // namespace orrery::rank
