#include "ipc/memory_map.hpp"

#include <gtest/gtest.h>

#include "ipc/own_memory.hpp"

namespace orrery::test {
namespace {

using ipc::MemoryMap;
using ipc::Use;

TEST(MemoryMap, FindsWhereASharedFileIsHiddenOrProtected) {
  const MemoryMap map = MemoryMap::of_this_process();
  const OwnMemory own;
  const auto page = [&](std::size_t number) { return &own.arena.bytes()[number * page_bytes]; };
  const auto file = ipc::SharedFile::at(address_of(page(0)), own.arena_file);
  constexpr int rights = PROT_READ | PROT_WRITE;
  ::mprotect(page(1), page_bytes, PROT_READ);
  ::mmap(page(3), page_bytes, rights, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  ::mmap(page(5), page_bytes, rights, MAP_SHARED | MAP_FIXED, own.arena_file.get(), 0);
  for (std::size_t number = 0; number < 7; ++number) {
    const wire::Extent memory{address_of(page(number)), page_bytes};
    const bool is_intact = number % 2 == 0;
    EXPECT_EQ(map.look_up(memory, file), is_intact);
    EXPECT_EQ(map.ask(memory, file).value_or(is_intact), is_intact);
    EXPECT_EQ(map.look_up({memory.address, 2 * page_bytes}, file), number == 6);
  }
}

using Way = std::function<std::optional<bool>(const MemoryMap&, wire::Extent, Use)>;

std::vector<Way> both_ways() {
  return {&MemoryMap::allows, &MemoryMap::look_up};
}

TEST(MemoryMap, GivesTheSameAnswersInEitherWay) {
  const MemoryMap map = MemoryMap::of_this_process();
  const Mapping pages = map_pages(6);
  const auto page = [&](std::size_t number) { return pages.bytes().data() + number * page_bytes; };
  ::mprotect(page(2), page_bytes, PROT_READ);
  ::mprotect(page(4), page_bytes, PROT_NONE);
  for (const Way& way : both_ways()) {
    const auto allows = [&](std::size_t first, std::size_t length, Use use) {
      return way(map, {address_of(page(first)), length}, use).value();
    };
    EXPECT_TRUE(allows(0, 2 * page_bytes, Use::write));
    EXPECT_FALSE(allows(0, 2 * page_bytes + 1, Use::write));
    EXPECT_FALSE(allows(0, 4 * page_bytes, Use::write));
    EXPECT_TRUE(allows(0, 4 * page_bytes, Use::read));
    EXPECT_FALSE(allows(0, 6 * page_bytes, Use::read));
    EXPECT_FALSE(allows(5, SIZE_MAX / 2, Use::read));
    EXPECT_EQ(way(map, {page_bytes, 1}, Use::read), false);
  }
}

TEST(MemoryMap, TellsSharedFromPrivate) {
  const MemoryMap map = MemoryMap::of_this_process();
  const Mapping own = map_pages(1);
  const Mapping shared =
      create_shared_memory("test", page_bytes).and_then(Mapping::of_shared_memory).value();
  for (const Way& way : both_ways()) {
    EXPECT_EQ(way(map, {address_of(own.bytes().data()), 1}, Use::share), false);
    EXPECT_EQ(way(map, {address_of(shared.bytes().data()), 1}, Use::share), true);
  }
}

TEST(MemoryMap, KnowsNothingWithoutItsFile) {
  EXPECT_EQ(MemoryMap().allows({page_bytes, 1}, Use::read), std::nullopt);
}

}  // namespace
}  // namespace orrery::test
