#include "core/bypass/short_reads.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

class ShortReadsTest : public testing::Test, PairHost {
 protected:
  static constexpr std::size_t count = 200;

  /// Posts the reads. At each look, the owner has answered all that it had been asked.
  Duration time_until_none_is_left(Duration between_looks) {
    std::vector<Tag> asked;
    const auto ask = [&](Tag serial, ByteView /*request*/) {
      asked.push_back(serial);
      return true;
    };
    const wire::PeerId owner{};
    const std::vector<std::byte> answer(16 * kibibyte);
    for (std::size_t index = 0; index < count; ++index)
      EXPECT_TRUE(reads.read({.peer = owner, .buffer = {0, answer.size()}}, ask));
    Instant now{};
    for (; reads.awaits(owner); now += between_looks) {
      for (const Tag serial : std::exchange(asked, {}))
        reads.take_answer(owner, {}, serial, answer, ask);
      reads.expire(now);
    }
    return now.time_since_epoch();
  }

  std::size_t answered = 0;
  std::size_t repeated = 0;

 private:
  void complete_read(const wire::CompletionReport& /*report*/, ByteView /*bytes*/) override {
    ++answered;
  }
  void submit(ByteView /*command*/) override { ++repeated; }
  std::unique_ptr<PairMemory> map_ring(const wire::PairNotice& /*notice*/) override { return {}; }
  void start_ticking() override {}
  bool is_resident(wire::Extent /*buffer*/) override { return false; }
  bool read_buffer(std::uint64_t /*address*/, ByteSpan /*into*/) override { return false; }
  bool write_buffer(std::uint64_t /*address*/, ByteView /*bytes*/) override { return false; }
  bool can_fill(wire::Extent /*buffer*/) override { return false; }
  ByteView view_pool(wire::PeerId /*source*/, wire::PooledPayload /*payload*/) override {
    return {};
  }

  PolledWords words;
  ShortReads reads{*this, words};
};

TEST_F(ShortReadsTest, AReaderThatWaitsNeedsNoAgent) {
  time_until_none_is_left(20us);
  EXPECT_EQ(answered, count);
  EXPECT_EQ(repeated, 0);
}

/// The agent needs most of the 50 ms that the contract allows.
TEST_F(ShortReadsTest, AReaderThatComputesLeavesTheRestToTheAgent) {
  EXPECT_LE(time_until_none_is_left(1ms), 10ms);
  EXPECT_EQ(answered + repeated, count);
}

}  // namespace
}  // namespace orrery::core
