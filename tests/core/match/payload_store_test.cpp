#include "core/match/payload_store.hpp"

#include <gtest/gtest.h>

#include "sim/world/memory.hpp"

namespace orrery::core {
namespace {

TEST(PayloadStore, AnyMixOfSizesComesBackExactlyAndWithinTheBudget) {
  constexpr std::uint64_t budget = 100 * kibibyte;
  sim::Random random(1);
  PayloadStore store(budget);
  std::vector<std::pair<PoolIndex, ByteView>> kept;
  const auto take_one = [&] {
    std::swap(random.pick(kept), kept.back());
    const auto [index, payload] = kept.back();
    kept.pop_back();
    std::vector<std::byte> start(random.one_in(2) ? payload.size() : random.up_to(payload.size()));
    store.take(index, start);
    EXPECT_TRUE(std::ranges::equal(start, payload.first(start.size())));
  };
  for (int round = 0; round < 3000; ++round) {
    const ByteView payload = sim::stretch_of_tape(random, random.up_to(20 * kibibyte));
    while (!store.fits(payload.size())) take_one();
    kept.emplace_back(store.store(payload), payload);
  }
  while (!kept.empty()) take_one();
  EXPECT_LE(store.peak_bytes(), budget);
  EXPECT_EQ(store.used_bytes(), 0);
  EXPECT_TRUE(store.fits(budget));
  EXPECT_FALSE(store.fits(budget + 1));
}

TEST(PayloadStore, ASharedPayloadOutlastsItsPlaceInTheStore) {
  sim::Random random(1);
  PayloadStore store(mebibyte);
  const ByteView payload = sim::stretch_of_tape(random, 20 * kibibyte);
  const PoolIndex index = store.store(payload);
  const SharedBytes shared = store.share(index);
  store.take(index, {});
  EXPECT_EQ(store.used_bytes(), 0);
  store.trim();
  store.store(sim::stretch_of_tape(random, payload.size()));
  EXPECT_TRUE(std::ranges::equal(ByteView{shared.get(), payload.size()}, payload));
}

TEST(PayloadStore, AnEmptyPayloadFitsInNoBudgetAtAll) {
  PayloadStore store(0);
  EXPECT_TRUE(store.fits(0));
  EXPECT_FALSE(store.fits(1));
  EXPECT_EQ(store.store({}), no_index);
}

}  // namespace
}  // namespace orrery::core
