// Reductions under floating-point modes that differ between members, threads and moments.
#include <cfenv>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

class CollectivesUnderModes : public Conformance {
 protected:
  /// Each sum is 1 if it is rounded to nearest or down, and more if it is rounded up.
  Request start_sum(std::vector<double>& values, std::size_t count, int rounding) {
    values.assign(count, self == Rank{0} ? 1.0 : 0x1p-70);
    std::fesetround(rounding);
    Request sum = group.start_allreduce(std::span{values}, std::span{values},
                                        operator_for<double>(Reduction::sum));
    std::fesetround(FE_TONEAREST);
    return sum;
  }
};

TEST_F(CollectivesUnderModes, RoundAsAtTheirStart) {
  std::vector<double> values;
  for (int round = 0; round < 30; ++round) {
    if (self == receiver) std::this_thread::sleep_for(1ms);
    Request sum = start_sum(values, 1, FE_TONEAREST);
    std::fesetround(FE_UPWARD);
    must(sum.wait());
    EXPECT_EQ(std::fegetround(), FE_UPWARD);
    std::fesetround(FE_TONEAREST);
    EXPECT_EQ(values[0], 1.0);
  }
}

/// The group gets its segment on the way.
TEST_F(CollectivesUnderModes, ThatDifferGiveAllTheSameBits) {
  std::vector<double> values;
  for (int round = 0; round < 24; ++round) {
    const std::size_t count = std::array{1, 700, 5000}[round % 3];
    const bool is_odd_one = self.value == round / 3 % group.size();
    must(start_sum(values, count, is_odd_one ? FE_UPWARD : FE_TONEAREST).wait());
    std::vector<double> of_first = values;
    must(group.broadcast(Rank{0}, std::span{of_first}));
    EXPECT_TRUE(values == of_first) << "in round " << round;
    EXPECT_THAT(values, testing::Each(testing::DoubleNear(1.0, 1e-12)));
  }
}

}  // namespace
}  // namespace orrery::conformance
