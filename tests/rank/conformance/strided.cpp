// Strided and listed buffers, and lists of reads and writes.
#include <sys/mman.h>

#include "rank/conformance/harness.hpp"
#include "rank/layouts.hpp"

namespace orrery::conformance {
namespace {

using Strided = Conformance;
using test::KnownLayout;
using testing::HasSubstr;

constexpr std::byte gap{0xee};
constexpr std::size_t page = 4096;

/// Each has `size` bytes, which is a multiple of 96.
std::vector<KnownLayout> layouts_of(std::size_t size) {
  const auto row = static_cast<std::ptrdiff_t>(size / 96 * 40);
  return {KnownLayout::listed({{5, size}}),
          KnownLayout::strided(size / 48, 48, 50),
          KnownLayout::scattered(size, 200),
          KnownLayout::scattered(size, 12'000),
          KnownLayout::strided(3, size / 3, row),
          KnownLayout::listed({{3 * static_cast<std::size_t>(row), 24}})
              .repeated(size / 96, 40)
              .repeated(4, -row)};
}

TEST_F(Strided, EachEndHasALayoutOfItsOwn) {
  for (const std::size_t size : {96, 96 * 80, 96 * 500, 96 * 7000}) {
    const auto layouts = layouts_of(size);
    for (std::size_t index = 0; index < layouts.size(); ++index) {
      const Buffer message = filled(size, index);
      const KnownLayout& from = layouts[index];
      const KnownLayout& to = layouts[(index + 1) % layouts.size()];
      play(
          [&] {
            const Buffer array = from.spread(message, gap);
            must(send_buffered_strided(group, receiver, Tag{1}, std::span{array}, from.layout));
            Request early = send_strided(group, receiver, Tag{1}, std::span{array}, from.layout,
                                         {.immediate = 1});
            meet();
            must(send_synchronous_strided(group, receiver, Tag{2}, std::span{array}, from.layout)
                     .wait());
            must(early.wait());
          },
          [&] {
            const Buffer wanted = to.spread(message);
            Buffer array(wanted.size());
            Request posted = receive_strided(group, sender, Tag{2}, std::span{array}, to.layout);
            meet();
            EXPECT_EQ(must(posted.wait()).length, size);
            EXPECT_TRUE(array == wanted);
            for (const std::uint64_t order : {0, 1}) {
              array = Buffer(wanted.size());
              Request late =
                  receive_strided(group, any_source, Tag{1}, std::span{array}, to.layout);
              EXPECT_EQ(must(late.wait()).immediate, order);
              EXPECT_TRUE(array == wanted);
            }
          });
    }
  }
}

TEST_F(Strided, AShortMessageFillsTheFirstBlocksAndALongOneIsTruncated) {
  for (const std::size_t count : {10, 10'000}) {
    const KnownLayout known = KnownLayout::strided(count, 40, 64);
    for (const std::size_t length : {std::size_t{0}, count * 20 + 3, count * 40 + 1}) {
      const Buffer message = filled(length, count);
      play([&] { must(group.send(receiver, Tag{1}, std::span{message}).wait()); },
           [&] {
             Buffer array(known.layout.extent());
             const auto done =
                 receive_strided(group, sender, Tag{1}, std::span{array}, known.layout).wait();
             EXPECT_EQ(cause_of(done), length > count * 40 ? Cause::truncated : Cause::none);
             EXPECT_EQ((done ? *done : done.error().matched).length, length);
             EXPECT_TRUE(array == known.spread(message));
           });
    }
  }
}

TEST_F(Strided, ABadLayoutOrPageIsRefusedAndTheClaimKeepsItsMessage) {
  for (const std::size_t count : {4, 100}) {
    const KnownLayout known = KnownLayout::strided(count, 1000, 2 * page);
    const Buffer message = filled(known.layout.size(), count);
    const auto array = fresh_pages(2 * count * page, PROT_READ | PROT_WRITE);
    Request send = group.send(self, Tag{1}, std::span{message});
    Claim claim = must(group.claim(self, Tag{1}, forever));
    const auto refusal = [](Request request) {
      return request.refused() ? request.wait().error().message() : "";
    };

    EXPECT_THAT(
        refusal(receive_strided(claim, array.first(known.layout.extent() - 1), known.layout)),
        HasSubstr("past the array's end"));
    EXPECT_THAT(refusal(receive_strided(claim, array, must(Layout::strided(count, 1000, 999)))),
                HasSubstr("overlap"));
    std::byte* last_block = &array[known.blocks.back().offset];
    ::mprotect(last_block, page, PROT_NONE);
    EXPECT_THAT(refusal(send_strided(group, self, Tag{1}, array, known.layout)),
                HasSubstr("not readable"));
    EXPECT_EQ(cause_of(send_buffered_strided(group, self, Tag{1}, array, known.layout)),
              Cause::bad_buffer);
    ::mprotect(last_block, page, PROT_READ);
    EXPECT_THAT(refusal(receive_strided(claim, array, known.layout)), HasSubstr("not writable"));

    // A page between the blocks is never touched.
    ::mprotect(last_block, page, PROT_READ | PROT_WRITE);
    ::mprotect(&array[page], page, PROT_NONE);
    must(receive_strided(claim, array, known.layout).wait());
    EXPECT_TRUE(known.pack(array) == message);
    must(send.wait());
  }
}

TEST_F(Strided, ASendMayRepeatItsBlocks) {
  const Buffer array = filled(100, 1);
  const KnownLayout known = KnownLayout::strided(5000, 100, 0);
  Buffer landed(known.layout.size());
  Request send = send_strided(group, self, Tag{1}, std::span{array}, known.layout);
  must(group.receive(self, Tag{1}, std::span{landed}).wait());
  EXPECT_TRUE(landed == known.pack(array));
  must(send.wait());
}

TEST_F(Strided, ACancelledReceiveTakesNothing) {
  Buffer array(1000);
  const Buffer message = filled(80, 1);
  Request cancelled =
      receive_strided(group, self, Tag{1}, std::span{array}, must(Layout::strided(10, 8, 100)));
  cancelled.cancel();
  EXPECT_EQ(cause_of(cancelled.wait()), Cause::cancelled);
  Request send = group.send(self, Tag{1}, std::span{message});
  Buffer landed(80);
  must(group.receive(self, Tag{1}, std::span{landed}).wait());
  EXPECT_TRUE(is_zero(array) && landed == message);
}

TEST_F(Strided, ADroppedRequestLetsGoOfItsArray) {
  const std::array layouts{KnownLayout::strided(20'000, 100, 128),
                           KnownLayout::strided(200, 10'000, 12'800)};
  for (std::uint64_t round = 0; round < 16; ++round) {
    const KnownLayout& known = layouts[round / 2 % 2];
    const Buffer wanted = known.spread(filled(known.layout.size(), round));
    const bool drops_send = round % 2 == 0;
    const auto delay = round * 100us;
    play(
        [&] {
          Buffer array = wanted;
          Request send = send_strided(group, receiver, Tag{round}, std::span{array}, known.layout);
          meet();
          std::this_thread::sleep_for(delay);
          if (!drops_send) std::ignore = send.wait();
          send = {};
          std::ranges::fill(array, gap);
          meet();
        },
        [&] {
          Buffer array(wanted.size());
          must(group.probe(sender, Tag{round}, forever));
          meet();
          Request receive =
              receive_strided(group, sender, Tag{round}, std::span{array}, known.layout);
          if (drops_send) {
            const Cause cause = cause_of(receive.wait());
            EXPECT_TRUE(cause == Cause::message_withdrawn ||
                        (cause == Cause::none && array == wanted));
          }
          std::this_thread::sleep_for(delay);
          receive = {};
          std::ranges::fill(array, std::byte{});
          meet();
          EXPECT_TRUE(is_zero(array));
        });
  }
}

TEST_F(Strided, ReadsAndWritesHaveALayoutAtEitherEnd) {
  if (!can_pin()) GTEST_SKIP();
  for (const std::size_t size : {96, 96 * 1500}) {
    const auto layouts = layouts_of(size);
    for (std::size_t index = 0; index < layouts.size(); ++index) {
      const Buffer bytes = filled(size, index);
      const KnownLayout& there = layouts[index];
      const KnownLayout& here = layouts[(index + 1) % layouts.size()];
      play(
          [&] {
            const Remote place{receiver, Key{meet()}};
            const Buffer data = here.spread(bytes, gap);
            Buffer array(data.size());
            Request write = write_strided(group, place, there.layout, std::span{data}, here.layout);
            EXPECT_EQ(must(write.wait()).length, size);
            must(read_strided(group, place, there.layout, std::span{array}, here.layout).wait());
            EXPECT_TRUE(array == here.spread(bytes));

            // Only its very last byte is out of bounds.
            write = write_strided(group, {receiver, place.key, 1}, there.layout, std::span{data},
                                  here.layout);
            EXPECT_EQ(cause_of(write.wait()), Cause::out_of_bounds);
            meet();
          },
          [&] {
            Buffer memory(there.layout.extent());
            const Region region = must(job().expose(std::span{memory}, Access::read_write));
            meet(region.key().value);
            meet();
            EXPECT_TRUE(memory == there.spread(bytes));
          });
    }
  }
}

/// Such a write goes in pieces.
TEST_F(Strided, LongListedWriteLandsWholeOrNotAtAll) {
  if (!can_pin()) GTEST_SKIP();
  Buffer memory(5 * mebibyte);
  const Region region = must(job().expose(std::span{memory}, Access::read_write));
  const Buffer data = filled(memory.size(), 3);
  const auto write_at = [&](std::uint64_t offset) {
    const WriteItem item{{self, region.key(), offset}, std::span{data}};
    return write_many(group, one(item)).wait();
  };
  EXPECT_EQ(cause_of(write_at(1)), Cause::out_of_bounds);
  EXPECT_EQ(cause_of(write_at(UINT64_MAX - 4 * mebibyte)), Cause::out_of_bounds);
  EXPECT_TRUE(is_zero(memory));
  EXPECT_EQ(must(write_at(0)).length, data.size());
  EXPECT_TRUE(is_filled(memory, 3));
}

TEST_F(Strided, OneRequestMakesManyAccessesToManyPeers) {
  if (!can_pin()) GTEST_SKIP();
  constexpr std::size_t count = 5000;
  std::vector<std::uint64_t> memory(count * group.size());
  const Region region = must(job().expose(std::span{memory}, Access::read_write));
  std::vector<Key> keys(group.size());
  const Key key = region.key();
  must(group.allgather(one(key), std::span{keys}));

  std::vector<std::uint64_t> written(count);
  std::vector<std::uint64_t> found(count);
  std::vector<WriteItem> writes;
  std::vector<ReadItem> reads;
  for (std::size_t index = 0; index < count; ++index) {
    const Rank owner{static_cast<int>(index % keys.size())};
    const Remote place{owner, keys[owner.value], 8 * (self.value * count + index)};
    written[index] = ~place.offset;
    writes.push_back({place, one(written[index])});
    reads.push_back({place, one(found[index])});
  }
  EXPECT_EQ(must(write_many(group, writes).wait()).length, 8 * count);
  EXPECT_EQ(must(read_many(group, {}).wait()).length, 0);

  std::vector<ReadItem> spoiled = reads;
  spoiled.back().source.owner = Rank{group.size()};
  EXPECT_EQ(cause_of(read_many(group, spoiled).wait()), Cause::bad_rank);
  spoiled.back() = {reads.back().source, fresh_pages(8, PROT_READ)};
  EXPECT_EQ(cause_of(read_many(group, spoiled).wait()), Cause::bad_buffer);
  EXPECT_TRUE(is_zero(std::as_bytes(std::span{found})));

  spoiled.back() = {{receiver, keys[receiver.value], 8 * memory.size()}, one(found.back())};
  const auto failed = read_many(group, spoiled).wait();
  ASSERT_EQ(cause_of(failed), Cause::out_of_bounds);
  EXPECT_EQ(failed.error().peer, receiver);

  std::ignore = read_many(group, reads);
  std::ranges::fill(found, 0);
  must(group.barrier());
  EXPECT_TRUE(is_zero(std::as_bytes(std::span{found})));

  Request all = read_many(group, std::exchange(reads, {}));
  must(all.wait());
  EXPECT_EQ(found, written);
  must(group.barrier());
}

}  // namespace
}  // namespace orrery::conformance
