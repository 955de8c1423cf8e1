#include "ipc/ring.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <thread>
#include <vector>

namespace orrery::ipc {
namespace {

class RingTest : public testing::Test {
 protected:
  const std::unique_ptr<Ring> ring = std::make_unique<Ring>();
  RingWriter writer{*ring};
  RingReader reader{*ring};
};

TEST_F(RingTest, RoomComesBackOnlyWithTheRelease) {
  std::uint64_t count = 0;
  while (writer.write(count)) ++count;
  EXPECT_EQ(count, Ring::capacity / cache_line_bytes - 1);
  ASSERT_FALSE(reader.read().empty());
  EXPECT_FALSE(writer.write(count));
  reader.release();
  EXPECT_TRUE(writer.write(count));
}

TEST_F(RingTest, ClearingAheadSparesWhatIsUnread) {
  std::uint64_t written = 0;
  while (writer.write(written)) ++written;
  for (std::uint64_t number = 0; number < written; ++number) {
    ByteView record = reader.read();
    ASSERT_EQ(take<std::uint64_t>(record), number);
  }
}

TEST_F(RingTest, NoOldPayloadIsTakenForARecord) {
  const std::vector payload(1500, std::byte{0xff});
  for (std::size_t count = 0; count < 10'000; ++count) {
    ASSERT_TRUE(writer.write(count, ByteView{payload}.first(count * 37 % payload.size())));
    ASSERT_FALSE(reader.read().empty());
    ASSERT_FALSE(reader.ready());
    reader.release();
  }
}

TEST_F(RingTest, StagedRecordsAppearTogether) {
  for (const std::uint64_t number : {1, 2, 3}) ASSERT_TRUE(writer.stage(number));
  EXPECT_FALSE(reader.ready());
  writer.publish();
  for (const std::uint64_t number : {1, 2, 3}) {
    ByteView record = reader.read();
    EXPECT_EQ(take<std::uint64_t>(record), number);
  }
  EXPECT_FALSE(reader.ready());
}

TEST_F(RingTest, RecordsCrossBetweenThreadsWholeAndInOrder) {
  constexpr std::uint64_t count = 20'000;
  const auto tail_of = [](std::uint64_t number) {
    const std::size_t length = number % 50 == 0 ? Ring::record_limit - 8 : number % 300;
    return std::vector(length, static_cast<std::byte>(number));
  };
  const std::jthread producer([&] {
    for (std::uint64_t number = 0; number < count; ++number) {
      const auto tail = tail_of(number);
      while (!writer.write(number, tail)) std::this_thread::yield();
    }
  });
  std::uint64_t sound = 0;
  for (std::uint64_t number = 0; number < count; ++number) {
    while (!reader.ready()) std::this_thread::yield();
    ByteView record = reader.read();
    sound += take<std::uint64_t>(record) == number && std::ranges::equal(record, tail_of(number));
    reader.release();
  }
  EXPECT_EQ(sound, count);
  EXPECT_FALSE(reader.ready());
}

TEST_F(RingTest, AScribbledRingKeepsItsReaderInside) {
  ring->bytes.fill(std::byte{0xff});
  for (int count = 0; count < 10'000; ++count) {
    const ByteView record = reader.read();
    ASSERT_LE(record.size(), Ring::record_limit);
    ASSERT_LE(record.data() + record.size(), ring->bytes.data() + ring->bytes.size());
  }
}

}  // namespace
}  // namespace orrery::ipc
