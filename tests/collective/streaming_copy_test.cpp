#include "base/streaming_copy.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace orrery::collective {
namespace {

TEST(StreamingCopy, CopiesJustTheGivenBytesAtAnyAlignment) {
  std::vector<std::uint16_t> numbers(20'000);
  std::iota(numbers.begin(), numbers.end(), 257);
  for (const std::size_t length : {0, 1, 4095, 4096, 4097, 32'831}) {
    for (std::size_t offset = 0; offset <= cache_line_bytes; ++offset) {
      const ByteView source = std::as_bytes(std::span{numbers}).subspan(offset / 3, length);
      std::vector<std::byte> expected(length + 3 * cache_line_bytes);
      std::vector<std::byte> target = expected;
      copy_bytes(&expected[offset], source);
      copy_for_other_cores(&target[offset], source);
      ASSERT_TRUE(target == expected) << length << " at " << offset;
    }
  }
}

}  // namespace
}  // namespace orrery::collective
