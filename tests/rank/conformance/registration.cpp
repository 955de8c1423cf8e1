// Memory that changes under a registration, and a budget with no room for one.
#include <sys/mman.h>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

using Registration = Conformance;
using Span = std::span<std::byte>;

constexpr std::size_t block = 4 * mebibyte;
constexpr int read_write = PROT_READ | PROT_WRITE;

void map_over(Span memory, int protection) {
  ASSERT_EQ(::mmap(memory.data(), memory.size(), protection,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
            memory.data());
}

/// Puts new pages at these addresses. Returns the old ones, which a card would go on using.
Span swap_pages(Span memory) {
  const Span old = fresh_pages(memory.size(), PROT_NONE);
  EXPECT_EQ(::mremap(memory.data(), memory.size(), memory.size(),
                     MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, old.data()),
            old.data());
  map_over(memory, read_write);
  return old;
}

bool pulls() {
  const std::string forced = setting("ORRERY_PROTOCOL");
  return can_pin() && (forced.empty() || forced == "pull");
}

/// Only a card pins pages.
TEST_F(Registration, AnAllocationThatHasBeenFreedIsRegisteredAnewOnACard) {
  const std::string network = setting("ORRERY_NETWORK");
  const bool has_card = !network.empty() && network != "native";
  const auto cycle = [&](bool sends) {
    for (const std::uint64_t seed : {1, 2, 3}) {
      const Allocation memory = must(Allocation::create(block));
      const std::uint64_t before = must(job().statistics()).registrations;
      if (sends) fill(memory.bytes(), seed);
      must((sends ? group.send(receiver, Tag{1}, memory.bytes(), {.protocol = Protocol::pull})
                  : group.receive(sender, Tag{1}, memory.bytes()))
               .wait());
      EXPECT_TRUE(is_filled(memory.bytes(), seed));
      EXPECT_TRUE(!has_card || !pulls() || must(job().statistics()).registrations > before);
    }
  };
  play([&] { cycle(true); }, [&] { cycle(false); });
}

TEST_F(Registration, ACachedOneNeverServesOldPages) {
  const auto cycle = [&](bool sends) {
    const Span memory = fresh_pages(block, read_write);
    const auto transfer = [&](std::uint64_t seed) {
      if (sends) fill(memory, seed);
      const Completion done =
          must((sends ? group.send(receiver, Tag{1}, memory, {.protocol = Protocol::pull})
                      : group.receive(sender, Tag{1}, memory))
                   .wait());
      EXPECT_TRUE(is_filled(memory, seed));
      EXPECT_TRUE(!pulls() || done.protocol == Protocol::pull);
    };
    transfer(1);
    const std::uint64_t hits = must(job().statistics()).registration_hits;
    const Span old = swap_pages(memory);
    transfer(2);
    EXPECT_TRUE(is_filled(old, 1));
    ASSERT_EQ(::madvise(memory.data(), memory.size(), MADV_DONTNEED), 0);
    transfer(3);
    map_over(memory, read_write);
    transfer(4);
    EXPECT_TRUE(!pulls() || must(job().statistics()).registration_hits > hits);
  };
  play([&] { cycle(true); }, [&] { cycle(false); });
}

TEST_F(Registration, FreedMemoryThatComesBackHoldsNewData) {
  const auto cycle = [&](bool sends) {
    for (std::uint64_t seed = 1; seed <= 8; ++seed) {
      const Allocation allocation = must(Allocation::create(block));
      Buffer heap(block);
      const Span memory = seed <= 4 ? allocation.bytes() : Span{heap};
      if (sends) fill(memory, seed);
      must((sends ? group.send(receiver, Tag{1}, memory) : group.receive(sender, Tag{1}, memory))
               .wait());
      EXPECT_TRUE(is_filled(memory, seed));
    }
  };
  play([&] { cycle(true); }, [&] { cycle(false); });
}

TEST_F(Registration, ExposingTakesACardsTimeUnderAProfile) {
  if (!can_pin() || std::string(setting("ORRERY_NETWORK")).empty()) GTEST_SKIP();
  constexpr int mebibytes = 128;
  const Span memory = fresh_pages(mebibytes * mebibyte, read_write);
  const auto start = std::chrono::steady_clock::now();
  const Region region = must(job().expose(memory, Access::read));
  EXPECT_GE(std::chrono::steady_clock::now() - start, mebibytes * 63us);
}

class ChangingRegion : public Conformance {
 protected:
  using Owner = std::function<void(Span memory)>;
  using Peer = std::function<void(Remote remote, Span buffer)>;

  /// For a small region and a large one, each of which the peer has read once already. Each part
  /// meets the other twice: after the owner's change, and after the peer's accesses.
  void change(const Owner& owner, const Peer& peer) {
    for (const std::size_t size : {4 * kibibyte, block}) {
      play(
          [&] {
            const Span memory = fresh_pages(size, read_write);
            fill(memory, 1);
            const Region region = must(job().expose(memory, Access::read_write));
            meet(region.key().value);
            meet();
            owner(memory);
          },
          [&] {
            const Remote remote{sender, Key{meet()}};
            Buffer buffer(size);
            must(group.read(remote, std::span{buffer}).wait());
            EXPECT_TRUE(is_filled(buffer, 1));
            meet();
            peer(remote, buffer);
          });
    }
  }
};

TEST_F(ChangingRegion, FollowsItsAddressesToNewPages) {
  if (!can_pin()) GTEST_SKIP();
  change(
      [&](Span memory) {
        const Span old = swap_pages(memory);
        fill(memory, 2);
        meet();
        meet();
        EXPECT_TRUE(is_filled(memory, 3));
        EXPECT_TRUE(is_filled(old, 1));
      },
      [&](Remote remote, Span buffer) {
        meet();
        must(group.read(remote, buffer).wait());
        EXPECT_TRUE(is_filled(buffer, 2));
        fill(buffer, 3);
        must(group.write(remote, buffer).wait());
        meet();
      });
}

TEST_F(ChangingRegion, WithNoPagesGivesErrors) {
  // In a job of one, the other part's thread could map something into the hole.
  if (!can_pin() || sender == receiver) GTEST_SKIP();
  change(
      [&](Span memory) {
        ASSERT_EQ(::munmap(memory.data(), memory.size()), 0);
        meet();
        meet();
        map_over(memory, PROT_NONE);
      },
      [&](Remote remote, Span buffer) {
        std::ranges::fill(buffer, std::byte{});
        meet();
        EXPECT_EQ(cause_of(group.read(remote, buffer).wait()), Cause::bad_buffer);
        EXPECT_TRUE(is_zero(buffer));
        EXPECT_EQ(cause_of(group.write(remote, buffer).wait()), Cause::bad_buffer);
        EXPECT_EQ(cause_of(group.fetch_add(remote, 1).wait()), Cause::bad_buffer);
        meet();
      });
}

TEST_F(ChangingRegion, KeepsToTheRightsOfItsPages) {
  if (!can_pin()) GTEST_SKIP();
  change(
      [&](Span memory) {
        ASSERT_EQ(::mprotect(memory.data(), memory.size(), PROT_READ), 0);
        meet();
        meet();
        EXPECT_TRUE(is_filled(memory, 1));
      },
      [&](Remote remote, Span buffer) {
        fill(buffer, 2);
        meet();
        EXPECT_EQ(cause_of(group.write(remote, buffer).wait()), Cause::bad_buffer);
        EXPECT_EQ(cause_of(group.fetch_add(remote, 1).wait()), Cause::bad_buffer);
        meet();
      });
}

TEST_F(Registration, AnAllocationThatIsFreedUnderItsRequestsIsNotUsedAgainBeforeTheyEnd) {
  for (const std::size_t length : {std::size_t{100}, block}) {
    Allocation target = must(Allocation::create(length));
    Allocation source = must(Allocation::create(length));
    fill(source.bytes(), 1);
    const std::byte* const first = target.bytes().data();
    Request receive = group.receive(self, Tag{1}, target.bytes());
    Request send = group.send_synchronous(self, Tag{2}, source.bytes());
    source = {};
    target = {};

    const Allocation meanwhile = must(Allocation::create(length));
    Buffer buffer(length);
    must(group.receive(self, Tag{2}, std::span{buffer}).wait());
    EXPECT_TRUE(is_filled(buffer, 1));
    must(group.send(self, Tag{1}, std::span{buffer}).wait());
    must(receive.wait());
    must(send.wait());
    EXPECT_TRUE(is_zero(meanwhile.bytes()));

    const Allocation afterwards = must(Allocation::create(length));
    EXPECT_EQ(afterwards.bytes().data(), first);
    EXPECT_TRUE(is_zero(afterwards.bytes()));
  }
}

TEST_F(Registration, NorIsOneThatIsFreedUnderARegion) {
  if (!can_pin()) GTEST_SKIP();
  Allocation allocation = must(Allocation::create(100));
  Region region = must(job().expose(allocation.bytes(), Access::read_write));
  allocation = {};
  const Allocation meanwhile = must(Allocation::create(100));
  must(group.fetch_add({self, region.key()}, 1).wait());
  region = {};
  const Allocation afterwards = must(Allocation::create(100));
  EXPECT_TRUE(is_zero(meanwhile.bytes()) && is_zero(afterwards.bytes()));
}

TEST_F(Registration, ARegionOverAFreedAllocationReadsAsZeroes) {
  if (!can_pin()) GTEST_SKIP();
  play(
      [&] {
        Allocation allocation = must(Allocation::create(block));
        fill(allocation.bytes(), 1);
        const Region region = must(job().expose(allocation.bytes(), Access::read));
        meet(region.key().value);
        meet();
        allocation = {};
        meet();
        meet();
      },
      [&] {
        const Remote remote{sender, Key{meet()}};
        Buffer buffer(block);
        must(group.read(remote, std::span{buffer}).wait());
        EXPECT_TRUE(is_filled(buffer, 1));
        meet();
        meet();
        must(group.read(remote, std::span{buffer}).wait());
        EXPECT_TRUE(is_zero(buffer));
        meet();
      });
}

TEST_F(Registration, BlocksAreCopiedWhileRegionsHoldTheWholeBudget) {
  constexpr std::size_t budget = 2048 * mebibyte;
  if (!setting("ORRERY_PINNED_BYTES").empty() || !pulls()) GTEST_SKIP();
  const auto protocol_of_a_block = [&](bool sends, std::uint64_t seed) {
    Buffer buffer = sends ? filled(block, seed) : Buffer(block);
    const Completion done =
        must((sends ? group.send(receiver, Tag{1}, std::span{buffer}, {.protocol = Protocol::pull})
                    : group.receive(sender, Tag{1}, std::span{buffer}))
                 .wait());
    EXPECT_TRUE(is_filled(buffer, seed));
    return done.protocol;
  };
  const Span memory{static_cast<std::byte*>(
                        ::mmap(nullptr, budget, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                    budget};
  const auto part = [&](bool sends, bool exposes) {
    EXPECT_EQ(protocol_of_a_block(sends, 1), Protocol::pull);
    Region region;
    if (exposes) {
      region = must(job().expose(memory, Access::read));
      EXPECT_EQ(cause_of(job().expose(memory.first(1), Access::read)), Cause::pin_limit);
    }
    meet();
    EXPECT_EQ(protocol_of_a_block(sends, 2), Protocol::pipeline);
    region = {};
    meet();
    EXPECT_EQ(protocol_of_a_block(sends, 3), Protocol::pull);
    EXPECT_LE(must(job().statistics()).pinned_peak_bytes, budget);
  };
  for (const bool sender_exposes : {true, false}) {
    play([&] { part(true, sender_exposes); }, [&] { part(false, !sender_exposes); });
  }
  ::munmap(memory.data(), memory.size());
}

}  // namespace
}  // namespace orrery::conformance
