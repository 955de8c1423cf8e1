// Regions, remote reads and writes, and atomics. The receiver is the target.
#include <algorithm>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

class OneSided : public Conformance {
 protected:
  void SetUp() override {
    if (can_pin()) return;
    Buffer memory(mebibyte);
    const auto region = job().expose(std::span{memory}, Access::read);
    ASSERT_EQ(cause_of(region), Cause::pin_limit);
    EXPECT_THAT(region.error().message(), testing::HasSubstr("ORRERY_PINNED_BYTES"));
    GTEST_SKIP();
  }

  /// Exposes the receiver's `memory` while the sender runs `use`.
  void with_region(Bytes memory, Access access, const std::function<void(Key)>& use) {
    play(
        [&] {
          use(Key{meet()});
          meet();
        },
        [&] {
          const Region region = must(job().expose(memory, access));
          meet(region.key().value);
          meet();
        });
  }

  void read_and_write(std::span<std::byte> memory) {
    constexpr std::size_t offset = 8;
    for (const std::size_t size :
         {0UL, 1UL, 256UL, 8192UL, 8193UL, 100'000UL, memory.size() - 64}) {
      std::ranges::fill(memory, std::byte{});
      with_region(memory, Access::read_write, [&](Key key) {
        const Buffer data = filled(size, size);
        Buffer buffer(size + 8);
        must(group.write({receiver, key, offset}, std::span{data}).wait());
        const auto done = must(group.read({receiver, key, offset}, {buffer.data(), size}).wait());
        EXPECT_EQ(done.peer, receiver);
        EXPECT_EQ(done.length, size);
        EXPECT_TRUE(is_filled(std::span{buffer}.first(size), size));
        EXPECT_TRUE(is_zero(std::span{buffer}.subspan(size)));
      });
      if (self != receiver) continue;
      EXPECT_TRUE(is_zero(memory.first(offset)));
      EXPECT_TRUE(is_filled(memory.subspan(offset, size), size));
      EXPECT_TRUE(is_zero(memory.subspan(offset + size)));
    }
  }

  /// Every rank takes sequence numbers from one counter.
  void count_together(std::span<std::byte> memory) {
    constexpr std::size_t each = 200;
    const Region region = must(job().expose(memory, Access::read_write));
    Key key = region.key();
    must(group.broadcast(receiver, one(key)));
    std::vector<Request> requests(each);
    for (Request& request : requests) request = group.fetch_add({receiver, key}, 1);
    std::vector<std::uint64_t> mine(each);
    std::ranges::transform(requests, mine.begin(),
                           [](Request& request) { return must(request.wait()).immediate; });
    std::vector<std::uint64_t> all(each * group.size());
    must(group.allgather(std::span{mine}, std::span{all}));
    std::ranges::sort(all);
    for (std::size_t ticket = 0; ticket < all.size(); ++ticket) ASSERT_EQ(all[ticket], ticket);
  }
};

TEST_F(OneSided, ReadsAndWritesReachHeapMemory) {
  Buffer memory(3 * mebibyte);
  read_and_write(memory);
}

TEST_F(OneSided, ReadsAndWritesReachAllocatorMemory) {
  read_and_write(must(Allocation::create(3 * mebibyte)).bytes());
}

TEST_F(OneSided, AReadSeesTheTargetsLatestStore) {
  std::uint64_t on_stack = 0;
  play(
      [&] {
        const Key key{meet()};
        for (int round = 0; round < 20; ++round) {
          const std::uint64_t stored = meet();
          std::uint64_t seen = 0;
          must(group.read({receiver, key}, one(seen)).wait());
          EXPECT_EQ(seen, stored);
          meet();
        }
      },
      [&] {
        const Region region = must(job().expose(one(on_stack), Access::read));
        meet(region.key().value);
        for (int round = 0; round < 20; ++round) {
          meet(++on_stack);
          meet();
        }
      });
}

TEST_F(OneSided, AtomicsOfBothWidths) {
  constexpr std::uint64_t big = 0x1'0000'0000;
  std::array<std::uint64_t, 2> words{big, 0xaaaa'aaaa'ffff'ffff};
  with_region(std::span{words}, Access::read_write, [&](Key key) {
    const auto found = [](Request request) { return must(request.wait()).immediate; };
    const Remote wide{receiver, key, 0};
    EXPECT_EQ(found(group.fetch_add(wide, big)), big);
    EXPECT_EQ(found(group.swap(wide, 5 * big)), 2 * big);
    EXPECT_EQ(found(group.compare_swap(wide, 0, 1)), 5 * big);
    EXPECT_EQ(found(group.compare_swap(wide, 5 * big, 7 * big)), 5 * big);
    const Remote narrow{receiver, key, 8};
    EXPECT_EQ(found(group.fetch_add(narrow, 3, Width::bits32)), 0xffff'ffff);
    EXPECT_EQ(found(group.swap(narrow, 10, Width::bits32)), 2);
    EXPECT_EQ(found(group.compare_swap(narrow, 9, 0, Width::bits32)), 10);
    EXPECT_EQ(found(group.compare_swap(narrow, 10, 11, Width::bits32)), 10);
  });
  if (self != receiver) return;
  EXPECT_THAT(words, testing::ElementsAre(7 * big, 0xaaaa'aaaa'0000'000b));
}

TEST_F(OneSided, AtomicsFromAllRanksEachApplyOnce) {
  Buffer memory(8);
  count_together(memory);
  count_together(must(Allocation::create(8)).bytes());
}

TEST_F(OneSided, ABadKeyOrPlaceTouchesNothing) {
  Buffer memory(64 * kibibyte);
  const Buffer data = filled(memory.size(), 1);
  const auto write = [&](Key key, std::uint64_t offset, std::size_t length) {
    return cause_of(group.write({receiver, key, offset}, {data.data(), length}).wait());
  };
  const auto read = [&](Key key, std::uint64_t offset) {
    std::uint64_t seen = 1;
    const Cause cause = cause_of(group.read({receiver, key, offset}, one(seen)).wait());
    EXPECT_EQ(seen, cause == Cause::none ? 0 : 1);
    return cause;
  };
  const auto add = [&](Key key, std::uint64_t offset) {
    return cause_of(group.fetch_add({receiver, key, offset}, 1).wait());
  };

  Key withdrawn;
  with_region(std::span{memory}, Access::read_write, [&](Key key) {
    withdrawn = key;
    for (int bit = 0; bit < 64; bit += 7) {
      EXPECT_EQ(write(Key{key.value ^ std::uint64_t{1} << bit}, 0, 8), Cause::bad_key);
    }
    EXPECT_EQ(read(Key{}, 0), Cause::bad_key);
    EXPECT_EQ(write(key, 1, memory.size()), Cause::out_of_bounds);
    EXPECT_EQ(write(key, ~std::uint64_t{3}, 8), Cause::out_of_bounds);
    EXPECT_EQ(read(key, memory.size() - 7), Cause::out_of_bounds);
    EXPECT_EQ(add(key, memory.size()), Cause::out_of_bounds);
    EXPECT_EQ(add(key, 4), Cause::bad_argument);
    EXPECT_EQ(read(key, memory.size() - 8), Cause::none);
  });
  with_region(std::span{memory}, Access::read, [&](Key key) {
    EXPECT_EQ(write(withdrawn, 0, memory.size()), Cause::bad_key);
    EXPECT_EQ(read(withdrawn, 0), Cause::bad_key);
    EXPECT_EQ(write(key, 0, 8), Cause::access_denied);
    EXPECT_EQ(add(key, 0), Cause::access_denied);
  });
  with_region(std::span{memory}, Access::write, [&](Key key) {
    EXPECT_EQ(read(key, 0), Cause::access_denied);
    EXPECT_EQ(add(key, 0), Cause::access_denied);
  });
  EXPECT_TRUE(is_zero(memory));
}

TEST_F(OneSided, ALoadNeedsOnlyTheRightToRead) {
  std::uint64_t word = 0x5'0000'0007;
  with_region(one(word), Access::read, [&](Key key) {
    EXPECT_EQ(cause_of(group.accumulate({receiver, key}, 1).wait()), Cause::access_denied);
    EXPECT_EQ(cause_of(group.store({receiver, key}, 1).wait()), Cause::access_denied);
    EXPECT_EQ(must(group.load({receiver, key}).wait()).immediate, 0x5'0000'0007);
    EXPECT_EQ(must(group.load({receiver, key, 4}, Width::bits32).wait()).immediate, 5);
    EXPECT_EQ(cause_of(group.load({receiver, key, 2}, Width::bits32).wait()), Cause::bad_argument);
  });
  EXPECT_EQ(word, 0x5'0000'0007);
}

TEST_F(OneSided, UpdatesThatNeedOnlyTheRightToWriteTellNothing) {
  std::uint64_t word = 1;
  with_region(one(word), Access::write, [&](Key key) {
    EXPECT_EQ(cause_of(group.load({receiver, key}).wait()), Cause::access_denied);
    EXPECT_EQ(must(group.store({receiver, key}, 0x5'0000'0007).wait()).immediate, 0);
    EXPECT_EQ(must(group.accumulate({receiver, key}, -1, Width::bits32).wait()).immediate, 0);
  });
  EXPECT_EQ(word, self == receiver ? 0x5'0000'0006 : 1);
}

TEST_F(OneSided, NothingLandsOnceAWithdrawalHasReturned) {
  Buffer memory(4 * mebibyte);
  play(
      [&] {
        const Key key{meet()};
        const Buffer data = filled(memory.size(), 1);
        must(group.write({receiver, key}, std::span{data}).wait());
        std::vector<Request> requests(16);
        for (Request& request : requests) request = group.write({receiver, key}, std::span{data});
        meet();
        EXPECT_THAT(cause_of(wait_all(requests)), testing::AnyOf(Cause::none, Cause::bad_key));
        meet();
      },
      [&] {
        Region region = must(job().expose(std::span{memory}, Access::write));
        meet(region.key().value);
        meet();
        region.withdraw();
        std::ranges::fill(memory, std::byte{});
        meet();
        EXPECT_TRUE(is_zero(memory));
      });
}

}  // namespace
}  // namespace orrery::conformance
