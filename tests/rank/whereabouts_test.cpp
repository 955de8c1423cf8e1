#include "rank/collective/whereabouts.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

std::uint64_t fingerprint_with(std::uint32_t further, std::uint16_t generation,
                               Duration seated_at) {
  const wire::EndpointAddress address{
      .agent = {.seated_at = seated_at}, .generation = generation, .further = further};
  return fingerprint_of(std::array{whereabouts_of(address)});
}

TEST(Whereabouts, TheNextEndpointInASlotMakesAnotherGroup) {
  EXPECT_NE(fingerprint_with(1, 0, 0s), fingerprint_with(1, wire::first_reused_generation, 0s));
  EXPECT_NE(fingerprint_with(1, 0, 0s), fingerprint_with(1, 0, 9s));
}

TEST(Whereabouts, ARankOrAnEndpointThatHasAttachedAgainIsTheSameMember) {
  EXPECT_EQ(fingerprint_with(0, 0, 0s), fingerprint_with(0, 3, 9s));
  EXPECT_EQ(fingerprint_with(1, 0, 9s), fingerprint_with(1, 1, 9s));
}

}  // namespace
}  // namespace orrery::rank
