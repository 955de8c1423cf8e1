#include "core/transfer/pin_cache.hpp"

#include <gtest/gtest.h>

#include "core/silent_network.hpp"

namespace orrery::core {
namespace {

constexpr std::uint64_t chunk = PinCache::chunk_bytes;
constexpr SessionId session{1};

constexpr wire::Extent chunks(std::uint64_t first, std::uint64_t count = 1) {
  return {first * chunk, count * chunk};
}

/// The cache asks nothing of the host.
class NoHost final : public Host {
  void complete(SessionId, const wire::CompletionReport&, ByteView) override {}
  void announce(SessionId, const wire::PeerReport&) override {}
  void notify(SessionId, ByteView, ByteView, bool) override {}
  const wire::MatcherStatus* status_of(SessionId) override { return nullptr; }
  ByteView pooled(SessionId, wire::Extent) override { return {}; }
  void release(SessionId) override {}
  std::uint64_t random() override { return 0; }
};

class CachedPins : public testing::Test {
 protected:
  /// How much had to be registered.
  std::uint64_t use(wire::Extent memory, SessionId user = session, Access rights = Access::read) {
    const std::uint64_t before = network_.registered_bytes;
    const auto pins = pin(memory, user, rights);
    EXPECT_TRUE(pins);
    cache_.unpin(pins.value_or(Pins{}));
    return network_.registered_bytes - before;
  }

  std::optional<Pins> pin(wire::Extent memory, SessionId user = session,
                          Access rights = Access::read) {
    SliceJob job{.session = user, .memory = memory};
    const Pins pins = cache_.pin(job, rights);
    EXPECT_EQ(job.registered, pins.count > 0);
    EXPECT_TRUE(network_.registrations.allow(job, rights));
    return job.registered ? std::optional{pins} : std::nullopt;
  }

  NoHost host_;
  test::SilentNetwork network_;
  Environment environment_{host_, network_, {.pinned_bytes = 4 * chunk}};
  const Statistics& statistics_ = environment_.statistics;
  PinCache cache_{environment_};
};

TEST_F(CachedPins, ARegistrationServesAgainButOnlyItsOwnProcess) {
  EXPECT_EQ(use({chunk - 1, 2}), 2 * chunk);
  EXPECT_EQ(use(chunks(1)), 0);
  EXPECT_EQ(use(chunks(1), SessionId{2}), chunk);
  cache_.forget(session);
  EXPECT_EQ(statistics_.pinned_bytes, chunk);
  EXPECT_EQ(use(chunks(1)), chunk);
}

TEST_F(CachedPins, AChunkThatWasOnlyReadIsRegisteredAgainToBeWritten) {
  EXPECT_EQ(use(chunks(0)), chunk);
  EXPECT_EQ(use(chunks(0), session, Access::write), chunk);
  EXPECT_EQ(use(chunks(0)) + use(chunks(0), session, Access::write), 0);
  EXPECT_EQ(statistics_.pinned_bytes, chunk);
}

TEST_F(CachedPins, NewPagesGetANewKeyAndTheOldOneGoesWithItsLastSlice) {
  const Pins old = pin(chunks(0)).value();
  ++network_.page_changes;
  EXPECT_EQ(use(chunks(0)), chunk);
  EXPECT_EQ(statistics_.pinned_bytes, 2 * chunk);
  cache_.unpin(old);
  EXPECT_EQ(statistics_.pinned_bytes, chunk);
  EXPECT_EQ(use(chunks(0)), 0);
}

TEST_F(CachedPins, TheLeastRecentlyUsedGoesFirst) {
  for (const std::uint64_t index : {0, 1, 2, 3, 0, 4}) use(chunks(index));
  EXPECT_EQ(statistics_.registration_evictions, 1);
  EXPECT_EQ(use(chunks(0)), 0);
  EXPECT_EQ(use(chunks(1)), chunk);
  EXPECT_EQ(statistics_.pinned_peak_bytes, 4 * chunk);
}

TEST_F(CachedPins, WhatIsInUseIsNotEvictedAndARefusalHoldsNothing) {
  ASSERT_TRUE(pin(chunks(0, 3)));
  EXPECT_FALSE(pin(chunks(8, 2)));
  EXPECT_EQ(use(chunks(20)), chunk);
  EXPECT_EQ(use(chunks(0, 3)), 0);
}

TEST_F(CachedPins, ARefusalByTheNetworkHoldsNothing) {
  network_.registrations = net::Registrations{chunk};
  EXPECT_FALSE(pin(chunks(0, 2)));
  cache_.forget(session);
  EXPECT_EQ(statistics_.pinned_bytes, 0);
  EXPECT_FALSE(network_.registrations.has_any_of(session));
  EXPECT_EQ(use(chunks(5)), chunk);
}

TEST_F(CachedPins, ARegionWaitsForSlicesAndThenComesBeforeThem) {
  const Pins pins = pin(chunks(0, 2)).value();
  ASSERT_TRUE(cache_.reserve(4 * chunk));
  EXPECT_FALSE(cache_.reserve(1));
  EXPECT_FALSE(cache_.try_claim(4 * chunk));
  cache_.unpin(pins);
  EXPECT_FALSE(pin(chunks(0)));
  EXPECT_TRUE(cache_.try_claim(4 * chunk));
  cache_.give_back(4 * chunk, true);
  EXPECT_EQ(statistics_.pinned_bytes, 0);
  EXPECT_EQ(statistics_.pinned_peak_bytes, 4 * chunk);
}

TEST_F(CachedPins, SlicesThatOverlapInTimeDoNotKeepARegionWaiting) {
  const Pins pins = pin(chunks(0)).value();
  ASSERT_TRUE(cache_.reserve(4 * chunk));
  EXPECT_FALSE(pin(chunks(0)));
  cache_.unpin(pins);
  EXPECT_TRUE(cache_.try_claim(4 * chunk));
}

}  // namespace
}  // namespace orrery::core
