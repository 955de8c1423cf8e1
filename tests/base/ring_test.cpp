#include "base/ring.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <memory>
#include <thread>
#include <vector>

namespace orrery {
namespace {

struct Ring {
  static constexpr std::size_t capacity = 16 * kibibyte;
  static constexpr std::size_t record_limit = 4 * kibibyte;

  RingView view() { return {&released, bytes.data(), capacity, record_limit}; }

  std::atomic<std::uint64_t> released{};
  alignas(
      cache_line_bytes) std::array<std::byte, RingView::bytes_for(capacity, record_limit)> bytes{};
};

class RingTest : public testing::Test {
 protected:
  const std::unique_ptr<Ring> ring = std::make_unique<Ring>();
  RingWriter writer{ring->view()};
  RingReader reader{ring->view()};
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

TEST_F(RingTest, AScribbledPositionKeepsTheWriterInside) {
  const std::vector payload(Ring::record_limit - 8, std::byte{1});
  for (std::uint64_t count = 0; count < 10'000; ++count) {
    ring->released = count % 3 == 0 ? ~count : writer.position() - count % 2 * count;
    writer.write(count, ByteView{payload}.first(count * 37 % payload.size()));
  }
  EXPECT_GT(writer.position(), 100 * Ring::capacity);
}

TEST_F(RingTest, ASealWaitsForWhatIsPublishedAndRefusesWhatIsOnlyStaged) {
  ASSERT_TRUE(writer.stage(1));
  ASSERT_TRUE(writer.publish_unless_sealed());
  ASSERT_TRUE(writer.stage(2));
  EXPECT_FALSE(reader.try_to_seal());
  ASSERT_FALSE(reader.read().empty());
  EXPECT_TRUE(reader.try_to_seal());
  EXPECT_FALSE(writer.publish_unless_sealed());
}

TEST(RingSeal, IsNotClearedAwayWhereverItLies) {
  const std::vector payload(1000, std::byte{0xff});
  for (std::size_t records = 0; records < 300; ++records) {
    const auto ring = std::make_unique<Ring>();
    RingWriter writer(ring->view());
    RingReader reader(ring->view());
    for (std::size_t count = 0; count < records; ++count) {
      ASSERT_TRUE(writer.write(count, ByteView{payload}.first(count * count % payload.size())));
      reader.read();
      reader.release();
    }
    ASSERT_TRUE(reader.try_to_seal());
    ASSERT_TRUE(writer.stage(records, payload));
    ASSERT_FALSE(writer.publish_unless_sealed()) << records;
  }
}

/// The writer runs flat out, and the reader seals at the first moment that it has caught up.
TEST(RingSeal, TheReaderGetsExactlyTheRecordsThatTheWriterWasToldItWould) {
  for (std::uint64_t round = 0; round < 300; ++round) {
    const auto ring = std::make_unique<Ring>();
    std::uint64_t published = 0;
    std::jthread producer([&] {
      for (RingWriter writer(ring->view());; ++published) {
        while (!writer.stage(published)) std::this_thread::yield();
        if (!writer.publish_unless_sealed()) return;
      }
    });
    RingReader reader(ring->view());
    std::uint64_t read = 0;
    for (; read < round || !reader.try_to_seal(); ++read) {
      while (!reader.ready()) std::this_thread::yield();
      ByteView record = reader.read();
      EXPECT_EQ(take<std::uint64_t>(record), read);
      if (read < round) reader.release();
    }
    reader.release();
    producer.join();
    ASSERT_EQ(read, published);
  }
}

}  // namespace
}  // namespace orrery
