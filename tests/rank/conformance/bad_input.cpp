// A mistake gets a clear error, and harms nothing else.
#include <sys/mman.h>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

class BadInput : public Conformance {
 protected:
  void TearDown() override {
    must(group.barrier());
    play([&] { must(group.send(receiver, Tag{99}, {}).wait()); },
         [&] { must(group.receive(sender, Tag{99}, {}).wait()); });
    Conformance::TearDown();
  }
};

TEST_F(BadInput, Ranks) {
  for (const Rank rank : {Rank{group.size()}, no_rank, Rank{-1000}}) {
    EXPECT_EQ(cause_of(group.send(rank, Tag{}, {}).wait()), Cause::bad_rank);
    EXPECT_EQ(cause_of(group.send_buffered(rank, Tag{}, {})), Cause::bad_rank);
    EXPECT_EQ(cause_of(group.receive(rank, Tag{}, {}).wait()), Cause::bad_rank);
    EXPECT_EQ(cause_of(group.probe(rank, Tag{})), Cause::bad_rank);
    EXPECT_EQ(cause_of(group.read({rank, Key{}}, {}).wait()), Cause::bad_rank);
    EXPECT_EQ(cause_of(group.broadcast(rank, {})), Cause::bad_rank);
    EXPECT_EQ(cause_of(group.subgroup(Context{1}, one(rank))), Cause::bad_rank);
    EXPECT_EQ(job().machine_of(rank), -1);
  }
  EXPECT_EQ(cause_of(group.send(any_source, Tag{}, {}).wait()), Cause::bad_rank);
  EXPECT_EQ(cause_of(group.swap({any_source, Key{}}, 0).wait()), Cause::bad_rank);
  EXPECT_EQ(group.send(Rank{170}, Tag{}, {}).wait().error().message(),
            "send to rank 170 failed: the group has no such rank");
}

TEST_F(BadInput, ARefusedRequestIsToldFromOneThatFailedLater) {
  EXPECT_TRUE(group.receive(no_rank, Tag{}, {}).refused());
  EXPECT_FALSE(Request{}.refused());
  Request posted = group.read({self, Key{}}, {});
  EXPECT_EQ(cause_of(posted.wait()), Cause::bad_key);
  EXPECT_FALSE(posted.refused());
}

TEST_F(BadInput, Arguments) {
  std::array<std::byte, 12> bytes{};
  const Address nowhere;
  const std::array twice{self, self};
  const std::vector causes{
      cause_of(group.with_context(Context{1U << 31})),
      cause_of(group.subgroup(Context{1}, twice)),
      cause_of(group.add({})),
      cause_of(job().group(Context{1}, one(nowhere))),
      cause_of(group.send(self, Tag{}, {}, {.protocol = Protocol{9}}).wait()),
      cause_of(group.swap({self, Key{}}, 0, Width{3}).wait()),
      cause_of(job().expose(std::span{bytes}, Access{})),
      cause_of(group.allgather({bytes.data(), 1}, {})),
      cause_of(group.allreduce(std::span{bytes}, Element::float64, Reduction::sum)),
      cause_of(group.allreduce(std::span{bytes}, Element::int32, Reduction{7})),
      cause_of(Request().wait()),
      cause_of(Job::join())};
  EXPECT_THAT(causes, testing::Each(Cause::bad_argument));
  EXPECT_EQ(cause_of(Allocation::create(~std::size_t{0})), Cause::try_again);
}

TEST_F(BadInput, Settings) {
  const std::string variable = "ORRERY_BUFFERED_BYTES";
  ::setenv(variable.c_str(), "plenty", 1);
  const auto endpoint = Endpoint::open();
  ::unsetenv(variable.c_str());
  ASSERT_EQ(cause_of(endpoint), Cause::bad_setting);
  EXPECT_THAT(endpoint.error().message(), testing::HasSubstr(variable + "=plenty"));
}

TEST_F(BadInput, BuffersThatTheLibraryWouldCopy) {
  const std::span<std::byte> read_only = fresh_pages(4096, PROT_READ);
  const std::span<std::byte> before_a_hole = fresh_pages(64 * kibibyte, PROT_READ | PROT_WRITE);
  const Bytes straddling{&before_a_hole.back() - 10, 100};
  for (const Bytes bad : {Bytes{nullptr, 8}, Bytes{fresh_pages(100, PROT_NONE)}, straddling,
                          Bytes{before_a_hole.data(), ~std::size_t{7}}}) {
    const ConstBytes data{bad.data(), bad.size()};
    const std::vector causes{cause_of(group.send(self, Tag{}, data).wait()),
                             cause_of(group.send_buffered(self, Tag{}, data)),
                             cause_of(group.receive(self, Tag{}, bad).wait()),
                             cause_of(group.read({self, Key{}}, bad).wait()),
                             cause_of(group.write({self, Key{}}, data).wait()),
                             cause_of(group.broadcast(sender, bad)),
                             cause_of(job().expose(bad, Access::read))};
    EXPECT_THAT(causes, testing::Each(Cause::bad_buffer));
  }
  const ConstBytes long_with_a_hole{before_a_hole.data(), before_a_hole.size() + 1};
  EXPECT_EQ(cause_of(group.send_buffered(self, Tag{}, long_with_a_hole)), Cause::bad_buffer);

  // Being known as readable doesn't make a page writable.
  Request send = group.send(self, Tag{}, read_only);
  EXPECT_EQ(cause_of(group.receive(self, Tag{}, read_only).wait()), Cause::bad_buffer);
  EXPECT_EQ(cause_of(job().expose(read_only, Access::write)), Cause::bad_buffer);
  must(group.receive(self, Tag{}, before_a_hole).wait());
}

TEST_F(BadInput, APageThatWasGoodOnce) {
  const std::span<std::byte> page = fresh_pages(4096, PROT_READ | PROT_WRITE);
  must(group.send_buffered(self, Tag{}, page));
  must(group.receive(self, Tag{}, page).wait());
  must(group.send_buffered(self, Tag{}, page));
  ASSERT_EQ(::mprotect(page.data(), page.size(), PROT_NONE), 0);
  const std::vector causes{cause_of(group.send(self, Tag{}, page).wait()),
                           cause_of(group.send_buffered(self, Tag{}, page)),
                           cause_of(group.receive(self, Tag{}, page).wait()),
                           cause_of(group.allreduce(page, Element::int32, Reduction::sum))};
  EXPECT_THAT(causes, testing::Each(Cause::bad_buffer));
  EXPECT_EQ(cause_of(group.receive(self, Tag{}, {}).wait()), Cause::truncated);
}

/// Leaves both ends as they are.
std::span<std::byte> spoil(std::span<std::byte> bytes, int protection) {
  EXPECT_EQ(::mprotect(bytes.data() + 8 * kibibyte, 4 * kibibyte, protection), 0);
  return bytes;
}

std::span<std::byte> good_pages(std::size_t length) {
  return fresh_pages(length, PROT_READ | PROT_WRITE);
}

TEST_F(BadInput, ABufferThatIsBadInTheMiddleIsRefused) {
  const std::span<std::byte> bad = spoil(good_pages(mebibyte), PROT_NONE);
  const std::vector causes{cause_of(group.send(self, Tag{}, bad).wait()),
                           cause_of(group.receive(self, Tag{}, bad).wait()),
                           cause_of(group.read({self, Key{}}, bad).wait()),
                           cause_of(group.write({self, Key{}}, bad).wait()),
                           cause_of(job().expose(bad, Access::read))};
  EXPECT_THAT(causes, testing::Each(Cause::bad_buffer));
}

TEST_F(BadInput, AReceiveThatIsMendedGetsTheSameMessage) {
  for (const std::size_t length : {16 * kibibyte, mebibyte}) {
    play(
        [&] {
          const Buffer data = filled(length, 1);
          for (int count = 0; count < 2; ++count)
            must(group.send(receiver, Tag{1}, std::span{data}).wait());
        },
        [&] {
          const std::span<std::byte> bad = spoil(good_pages(length), PROT_READ);
          Buffer first(length);
          EXPECT_EQ(cause_of(group.receive(sender, Tag{1}, bad).wait()), Cause::bad_buffer);
          must(group.receive(sender, Tag{1}, std::span{first}).wait());

          Buffer second(length);
          Claim claim = must(group.claim(sender, Tag{1}, forever));
          EXPECT_EQ(cause_of(std::move(claim).receive(bad).wait()), Cause::bad_buffer);
          must(std::move(claim).receive(std::span{second}).wait());
          EXPECT_TRUE(is_filled(first, 1) && is_filled(second, 1) && is_zero(bad));
        });
  }
}

// From here on, buffers go bad after the post, so only the agent can find that out.

TEST_F(BadInput, ALargeSendWithAHoleNeverPassesForAMessage) {
  play(
      [&] {
        const std::span<std::byte> data = good_pages(mebibyte);
        Request send = group.send(receiver, Tag{1}, data);
        spoil(data.last(16 * kibibyte), PROT_NONE);
        meet();
        EXPECT_EQ(cause_of(send.wait()), Cause::bad_buffer);
      },
      [&] {
        Buffer buffer(mebibyte);
        meet();
        EXPECT_EQ(cause_of(group.receive(sender, Tag{1}, std::span{buffer}).wait()),
                  Cause::message_withdrawn);
      });
}

/// The application's thread copies the payload if it is waiting, and the progress thread does if
/// not.
TEST_F(BadInput, ASmallReceiveWhoseBufferHasGoneBadLeavesItsMessageOrFailsItsSend) {
  for (const auto absence : {0ms, 50ms}) {
    play(
        [&] {
          const Buffer data(64);
          meet();
          // Under some settings even this payload is fetched, and then its send fails too.
          const Cause cause = cause_of(group.send(receiver, Tag{1}, std::span{data}).wait());
          EXPECT_THAT(cause, testing::AnyOf(Cause::none, Cause::cancelled));
          meet(cause == Cause::none ? 1 : 0);
        },
        [&] {
          const std::span<std::byte> page = good_pages(4 * kibibyte);
          Request receive = group.receive(sender, Tag{1}, page);
          ASSERT_EQ(::mprotect(page.data(), page.size(), PROT_READ), 0);
          meet();
          std::this_thread::sleep_for(absence);
          const auto outcome = receive.wait();
          ASSERT_EQ(cause_of(outcome), Cause::bad_buffer);
          if (meet() == 1) {
            ASSERT_EQ(outcome.error().matched.length, 0);
            Buffer mended(64);
            EXPECT_EQ(must(group.receive(sender, Tag{1}, std::span{mended}).wait()).length, 64);
            return;
          }
          EXPECT_EQ(outcome.error().matched.length, 64);
          EXPECT_THAT(outcome.error().message(), testing::HasSubstr("is lost"));
        });
  }
}

TEST_F(BadInput, ALargeReceiveWithAHoleFails) {
  play(
      [&] {
        const Buffer data(mebibyte);
        meet();
        EXPECT_EQ(cause_of(group.send(receiver, Tag{1}, std::span{data}).wait()), Cause::cancelled);
      },
      [&] {
        const std::span<std::byte> buffer = good_pages(mebibyte);
        Request receive = group.receive(sender, Tag{1}, buffer);
        spoil(buffer, PROT_READ);
        meet();
        EXPECT_EQ(cause_of(receive.wait()), Cause::bad_buffer);
      });
}

}  // namespace
}  // namespace orrery::conformance
