#include "core/bypass/direct_stream.hpp"

#include <gtest/gtest.h>

#include "base/byte_queue.hpp"

namespace orrery::core {
namespace {

/// Whatever is sent comes in again, in any place.
struct Loop final : DirectSockets {
  bool open(const wire::DirectNotice& /*notice*/) override { return true; }
  void close(std::size_t /*place*/) override {}
  std::optional<std::size_t> send(std::size_t /*place*/, ByteView head, ByteView tail) override {
    bytes.append(head);
    bytes.append(tail);
    return head.size() + tail.size();
  }
  std::optional<std::size_t> receive(std::size_t /*place*/, ByteSpan room) override {
    copy_bytes(room.data(), bytes.bytes());
    return std::exchange(bytes, {}).size();
  }
  bool is_behind(std::size_t /*place*/) override { return false; }
  DirectPlaces take_arrivals() override { return 1; }

  ByteQueue bytes;
};

TEST(DirectStream, TakesNoRecordOfAnotherConnection) {
  for (const std::uint32_t seed : {1, 2}) {
    Loop loop;
    const auto writer =
        std::make_unique<DirectStream>(loop, wire::DirectNotice{.outgoing_seed = seed});
    writer->add({.count = 1}, bytes_of(seed));
    writer->flush();
    const auto reader =
        std::make_unique<DirectStream>(loop, wire::DirectNotice{.incoming_seed = 1});
    EXPECT_EQ(reader->front().has_value(), seed == 1);
    EXPECT_EQ(reader->is_broken(), seed != 1);
  }
}

}  // namespace
}  // namespace orrery::core
