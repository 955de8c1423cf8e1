#include "rank/memory/page_check.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace orrery::rank {
namespace {

/// A map without a file answers nothing, so these tests take the ways of kernels before 6.11.
class PageCheck : public testing::Test {
 protected:
  static constexpr std::size_t piece_bytes = 64 * kibibyte;
  static constexpr std::size_t pieces = 100;

  PageCheck() { install_fault_guard(); }
  std::byte* piece(std::size_t number) { return &memory[number * piece_bytes]; }

  const ipc::MemoryMap silent_map;
  const Mapping mapping{
      {static_cast<std::byte*>(::mmap(nullptr, pieces* piece_bytes, PROT_READ | PROT_WRITE,
                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
       pieces* piece_bytes}};
  const ByteSpan memory = mapping.bytes();
};

TEST_F(PageCheck, FindsAMissingRightAnywhere) {
  for (std::size_t number = 0; number < pieces; ++number) {
    ASSERT_EQ(::mprotect(piece(number), piece_bytes, PROT_READ), 0);
    EXPECT_FALSE(is_mapped(silent_map, memory.subspan(5), Use::write)) << number;
    EXPECT_TRUE(is_mapped(silent_map, memory.subspan(5), Use::read)) << number;
    EXPECT_TRUE(is_mapped(silent_map, memory.first(number * piece_bytes), Use::write)) << number;
    EXPECT_FALSE(is_mapped(silent_map, memory.first(number * piece_bytes + 1), Use::write));
    ASSERT_EQ(::mprotect(piece(number), piece_bytes, PROT_READ | PROT_WRITE), 0);
  }
}

TEST_F(PageCheck, FindsAHole) {
  ASSERT_EQ(::munmap(piece(37), piece_bytes), 0);
  EXPECT_FALSE(is_mapped(silent_map, memory, Use::read));
  EXPECT_TRUE(is_mapped(silent_map, memory.first(37 * piece_bytes), Use::write));
  // The mapping before the hole has not grown into it.
  EXPECT_FALSE(is_usable({piece(37), 1}, Use::read));
}

TEST_F(PageCheck, BringsInOnePageOfALongBuffer) {
  ::madvise(memory.data(), memory.size(), MADV_NOHUGEPAGE);
  EXPECT_TRUE(is_mapped(silent_map, memory, Use::write));
  std::vector<unsigned char> resident(memory.size() / page_bytes);
  ASSERT_EQ(::mincore(memory.data(), memory.size(), resident.data()), 0);
  EXPECT_EQ(std::ranges::count(resident, 1), 1);
}

}  // namespace
}  // namespace orrery::rank
