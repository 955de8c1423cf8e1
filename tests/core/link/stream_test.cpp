#include "core/link/stream.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

constexpr wire::DataFrame frame{.length = 84};
constexpr std::size_t frame_bytes = sizeof(frame) + frame.length;

Stream sent_stream(int frames) {
  Stream stream;
  for (int index = 0; index < frames; ++index) {
    std::ranges::fill(stream.append(frame), static_cast<std::byte>(index));
  }
  stream.mark_sent(stream.unsent().size());
  return stream;
}

TEST(Stream, ANewConnectionResumesAtTheByteThatThePeerHasReached) {
  Stream stream = sent_stream(3);
  ASSERT_TRUE(stream.acknowledge(frame_bytes));
  ASSERT_TRUE(stream.rewind(2 * frame_bytes - 1));
  EXPECT_EQ(stream.unsent().size(), frame_bytes + 1);
  EXPECT_EQ(stream.unsent().front(), std::byte{1});
  EXPECT_EQ(stream.unsent().back(), std::byte{2});
}

TEST(Stream, RefusesImpossiblePositions) {
  Stream stream = sent_stream(2);
  stream.append(frame);
  EXPECT_FALSE(stream.acknowledge(2 * frame_bytes + 1));
  ASSERT_TRUE(stream.acknowledge(frame_bytes));
  EXPECT_FALSE(stream.rewind(frame_bytes - 1));
  EXPECT_FALSE(stream.rewind(3 * frame_bytes + 1));
}

TEST(Stream, NothingOfAnEndedEpochIsSentAgain) {
  Stream stream = sent_stream(2);
  stream.start_epoch();
  EXPECT_FALSE(stream.awaits_acknowledgement());
  ASSERT_TRUE(stream.rewind(0));
  EXPECT_TRUE(stream.unsent().empty());
  EXPECT_EQ(stream.epoch_start(), 2 * frame_bytes);
}

TEST(Stream, AcknowledgementsAreNotWaitedFor) {
  Stream stream = sent_stream(1);
  stream.append(wire::AcknowledgementFrame{});
  EXPECT_TRUE(stream.awaits_acknowledgement());
  stream.acknowledge(frame_bytes);
  EXPECT_FALSE(stream.awaits_acknowledgement());
}

}  // namespace
}  // namespace orrery::core
