#include "core/protocol/credit.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

class Credits : public testing::Test {
 protected:
  Credits() {
    for (const std::uint64_t length : {0, 1, 65}) {
      credit.charge_envelope();
      credit.charge_payload(length);
    }
  }
  void release(std::uint64_t envelopes, std::uint64_t bytes) {
    usage.released_envelopes.set(envelopes);
    usage.released_bytes.set(bytes);
    credit.take_back(usage);
  }

  wire::Usage usage{};
  Credit credit;
};

TEST_F(Credits, AreChargedInWholeCellsAndHeldUntilTheRankReturnsThem) {
  EXPECT_EQ(credit.envelopes(), 3);
  EXPECT_EQ(credit.bytes(), 3 * wire::payload_cell_bytes);
  release(2, wire::payload_cell_bytes);
  EXPECT_EQ(credit.envelopes(), 1);
  EXPECT_EQ(credit.bytes(), 2 * wire::payload_cell_bytes);
}

TEST_F(Credits, AreNotTakenUpAgainByACountThatGoesBack) {
  release(3, 3 * wire::payload_cell_bytes);
  release(0, 0);
  EXPECT_EQ(credit.envelopes() + credit.bytes(), 0);
}

TEST_F(Credits, AreNotReturnedByACountThatCannotBeTrue) {
  release(UINT64_MAX, UINT64_MAX);
  EXPECT_EQ(credit.envelopes(), 3);
  EXPECT_EQ(credit.bytes(), 3 * wire::payload_cell_bytes);
}

}  // namespace
}  // namespace orrery::core
