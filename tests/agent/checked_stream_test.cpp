#include "agent/checked_stream.hpp"

#include <gtest/gtest.h>

#include "os/socket.hpp"
#include "os/socket_pair.hpp"

namespace orrery::agent {
namespace {

using Words = std::array<std::uint64_t, 5>;
constexpr Words content{1, 2, 3, 4, 5};
constexpr std::size_t record_bytes = sizeof(wire::RecordHeader) + sizeof(content);

std::vector<std::byte> two_records() {
  const test::SocketPair sockets;
  CheckedWriter writer;
  writer.send(sockets.near, bytes_of(content));
  writer.send(sockets.near, bytes_of(content));
  std::vector<std::byte> bytes(2 * record_bytes);
  EXPECT_EQ(os::receive_some(sockets.far, bytes), bytes.size());
  return bytes;
}

TEST(CheckedStream, EveryFlippedBitIsCaughtAtOnce) {
  for (std::size_t bit = 0; bit < 8 * record_bytes; ++bit) {
    std::vector<std::byte> bytes = two_records();
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    CheckedReader reader;
    reader.append(bytes);
    ASSERT_FALSE(reader.next()) << bit;
    ASSERT_TRUE(reader.corrupt()) << bit;
    ASSERT_FALSE(reader.next()) << bit;
  }
}

TEST(CheckedStream, ALostRecordIsCaught) {
  CheckedReader reader;
  reader.append(ByteView{two_records()}.last(record_bytes));
  EXPECT_FALSE(reader.next());
  EXPECT_TRUE(reader.corrupt());
}

TEST(CheckedStream, AFullSocketLosesNothing) {
  std::vector<std::byte> sent(3 * mebibyte);
  for (std::size_t index = 0; index < sent.size(); ++index) sent[index] = std::byte(index % 251);
  const test::SocketPair sockets;
  CheckedWriter writer;
  CheckedReader reader;
  std::vector<std::byte> received;
  for (ByteView rest = sent; received.size() < sent.size();) {
    rest = rest.subspan(writer.send(sockets.near, rest));
    ASSERT_GT(reader.receive(sockets.far), 0);
    if (const auto bytes = reader.next())
      received.insert(received.end(), bytes->begin(), bytes->end());
    ASSERT_FALSE(reader.corrupt());
  }
  EXPECT_EQ(received, sent);
}

}  // namespace
}  // namespace orrery::agent
