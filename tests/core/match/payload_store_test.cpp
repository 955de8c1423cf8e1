#include "core/match/payload_store.hpp"

#include <gtest/gtest.h>

#include "sim/world/memory.hpp"

namespace orrery::core {
namespace {

TEST(PayloadStore, AnyMixOfSizesComesBackExactlyAndWithinTheBudget) {
  constexpr std::uint64_t budget = 100 * kibibyte;
  sim::Random random(1);
  PayloadStore store;
  std::vector<std::pair<PoolIndex, ByteView>> kept;
  const auto take_one = [&] {
    std::swap(random.pick(kept), kept.back());
    const auto [index, payload] = kept.back();
    kept.pop_back();
    EXPECT_TRUE(std::ranges::equal(store.view(index, payload.size()), payload));
    store.remove(index);
  };
  for (int round = 0; round < 3000; ++round) {
    const ByteView payload = sim::stretch_of_tape(random, random.up_to(20 * kibibyte));
    while (store.used_bytes() + wire::charge_for(payload.size()) > budget) take_one();
    kept.emplace_back(store.store(payload), payload);
  }
  while (!kept.empty()) take_one();
  EXPECT_LE(store.peak_bytes(), budget);
  EXPECT_EQ(store.used_bytes(), 0);
}

TEST(PayloadStore, AnEmptyPayloadFitsInNoBudgetAtAll) {
  PayloadStore store;
  EXPECT_EQ(store.store({}), no_index);
  EXPECT_EQ(store.used_bytes(), 0);
}

}  // namespace
}  // namespace orrery::core
