#include "rank/local_regions.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "rank/key_words.hpp"

namespace orrery::rank {
namespace {

using Outcome = LocalRegions::Outcome;

class LocalRead : public testing::Test {
 protected:
  LocalRead() { words.publish(word, region.key); }

  Outcome read() { return LocalRegions::read(region, 8, writable_bytes_of(seen)); }

  std::array<std::uint64_t, 2> memory{5, 6};
  KeyWords words;
  KeyWords::Word& word = words.take();
  const wire::RegionReport region{
      .process = ::getpid(),
      .key = {0x1234},
      .key_word = reinterpret_cast<std::uintptr_t>(&word),
      .memory = {reinterpret_cast<std::uintptr_t>(memory.data()), sizeof(memory)}};
  std::uint64_t seen = 0;
};

TEST_F(LocalRead, SeesTheLatestStore) {
  EXPECT_EQ(read(), Outcome::read);
  EXPECT_EQ(seen, 6);
  memory[1] = 7;
  EXPECT_EQ(read(), Outcome::read);
  EXPECT_EQ(seen, 7);
}

TEST_F(LocalRead, TouchesNothingOnceTheKeyIsRevokedEvenIfItsWordIsReused) {
  words.revoke(region.key);
  EXPECT_EQ(read(), Outcome::failed);
  ASSERT_EQ(&words.take(), &word);
  words.publish(word, {0x5678});
  EXPECT_EQ(read(), Outcome::failed);
  EXPECT_EQ(seen, 0);
}

TEST_F(LocalRead, AWordIsNotUsedForAnythingElseOnceItsEndpointIsGone) {
  wire::RegionReport stale = region;
  {
    KeyWords gone;
    KeyWords::Word& own = gone.take();
    gone.publish(own, stale.key);
    stale.key_word = gone.address_of(own);
  }
  const std::vector records(1000, std::vector(64, stale.key));
  KeyWords later;
  later.publish(later.take(), stale.key);
  EXPECT_EQ(LocalRegions::read(stale, 0, writable_bytes_of(seen)), Outcome::failed);
}

TEST_F(LocalRead, AKeyIsKnownOnlyForItsOwner) {
  LocalRegions regions;
  EXPECT_EQ(regions.find({}, {}), nullptr);
  regions.learn(region);
  EXPECT_NE(regions.find(region.owner, region.key), nullptr);
  EXPECT_EQ(regions.find({{}, {1}}, region.key), nullptr);
  regions.note_failure(region.key, Outcome::denied);
  EXPECT_EQ(regions.find(region.owner, region.key), nullptr);
  EXPECT_FALSE(regions.wants_more());
}

}  // namespace
}  // namespace orrery::rank
