#include "net/tcp/checked_stream.hpp"

#include <gtest/gtest.h>

#include <random>

#include "os/socket.hpp"
#include "os/socket_pair.hpp"

namespace orrery::net {
namespace {

using Words = std::array<std::uint64_t, 5>;
constexpr Words content{1, 2, 3, 4, 5};
constexpr std::uint32_t seed = UINT32_MAX;
constexpr std::size_t record_bytes = sizeof(wire::RecordHeader) + sizeof(content);

std::vector<std::byte> two_records(std::uint32_t writers_seed = seed) {
  const test::SocketPair sockets;
  CheckedWriter writer(writers_seed);
  writer.send(sockets.near, bytes_of(content));
  writer.send(sockets.near, bytes_of(content));
  std::vector<std::byte> bytes(2 * record_bytes);
  EXPECT_EQ(os::receive_some(sockets.far, bytes), bytes.size());
  return bytes;
}

/// A reader as the agent uses it, with an engine that takes none of the content.
struct Reading {
  bool take(ByteView arrived) {
    const std::size_t checked = buffer.size();
    buffer.append(reader.unfinished());
    buffer.append(arrived);
    return reader.unwrap(buffer, checked);
  }

  CheckedReader reader{seed};
  ByteQueue buffer;
};

TEST(CheckedStream, EveryFlippedBitIsCaughtAtOnce) {
  for (std::size_t bit = 0; bit < 2 * 8 * record_bytes; ++bit) {
    std::vector<std::byte> bytes = two_records();
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    const std::size_t sound_records = bit / 8 / record_bytes;
    Reading reading;
    ASSERT_FALSE(reading.take(bytes)) << bit;
    ASSERT_FALSE(reading.take(two_records())) << bit;
    ASSERT_EQ(reading.buffer.size(), sound_records * sizeof(content)) << bit;
  }
}

TEST(CheckedStream, ALostRecordIsCaught) {
  Reading reading;
  EXPECT_FALSE(reading.take(ByteView{two_records()}.last(record_bytes)));
  EXPECT_TRUE(reading.buffer.empty());
}

TEST(CheckedStream, SoIsARecordOfAnotherStream) {
  Reading reading;
  EXPECT_FALSE(reading.take(two_records(~seed)));
  EXPECT_TRUE(reading.buffer.empty());
}

TEST(CheckedStream, NoContentIsUsedBeforeItsRecordIsWhole) {
  const std::vector<std::byte> bytes = two_records();
  Reading reading;
  for (std::size_t count = 1; count <= bytes.size(); ++count) {
    ASSERT_TRUE(reading.take({&bytes[count - 1], 1}));
    ASSERT_EQ(reading.buffer.size(), count / record_bytes * sizeof(content));
  }
}

/// Records and reads have all lengths, and the engine leaves some content behind each time.
TEST(CheckedStream, AFullSocketLosesNothing) {
  std::vector<std::byte> sent(8 * mebibyte);
  for (std::size_t index = 0; index < sent.size(); ++index) sent[index] = std::byte(index % 251);
  const test::SocketPair sockets;
  CheckedWriter writer(seed);
  Reading reading;
  std::minstd_rand dice;
  const auto any_length = [&] { return 1 + dice() % (std::size_t{1} << dice() % 20); };
  std::vector<std::byte> arrived(mebibyte);
  std::vector<std::byte> received;
  for (ByteView rest = sent; received.size() < sent.size();) {
    for (int call = 0; call < 3; ++call)
      rest =
          rest.subspan(writer.send(sockets.near, rest.first(std::min(rest.size(), any_length()))));
    const auto count = os::receive_some(sockets.far, ByteSpan{arrived}.first(any_length()));
    ASSERT_TRUE(reading.take(ByteView{arrived}.first(count.value())));
    const ByteView used =
        reading.buffer.bytes().first(std::min(reading.buffer.size(), 4 * any_length()));
    received.insert(received.end(), used.begin(), used.end());
    reading.buffer.drop_front(used.size());
  }
  EXPECT_TRUE(received == sent);
}

}  // namespace
}  // namespace orrery::net
