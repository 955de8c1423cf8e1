#include "agent/copy_executor.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "ipc/own_memory.hpp"

namespace orrery::agent {
namespace {

using core::Copy;
using test::address_of;

Copy add_one_to(const void* word) {
  return {.kind = Copy::Kind::update,
          .address = address_of(word),
          .atomic = {wire::AccessMode::fetch_add, {address_of(word), sizeof(std::uint64_t)}, 1}};
}

TEST(CopyExecutor, MakesABatchInOrderAndABadCopyFailsAlone) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  std::uint64_t word = 1;
  std::array<std::uint64_t, 4> here{0, 0, 7, 0};
  const auto copy = [&](Copy::Kind kind, std::uint64_t address, std::size_t place) {
    return Copy{.kind = kind, .address = address, .bytes = writable_bytes_of(here.at(place))};
  };
  std::array copies{copy(Copy::Kind::read, 8, 0), copy(Copy::Kind::read, address_of(&word), 1),
                    copy(Copy::Kind::write, address_of(&word), 2), add_one_to(&word),
                    copy(Copy::Kind::read, address_of(&word), 3)};
  CopyExecutor().execute(copies, memory);
  EXPECT_EQ(copies[0].outcome, Copy::Outcome::failed);
  for (const Copy& good : std::span{copies}.subspan(1))
    EXPECT_EQ(good.outcome, Copy::Outcome::done);
  EXPECT_EQ(here, (std::array<std::uint64_t, 4>{0, 1, 7, 8}));
  EXPECT_EQ(copies[3].found, 7);
  EXPECT_FALSE(memory.was_found_gone());
}

TEST(CopyExecutor, AFailedCopyFindsOutThatItsRankIsGone) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  ::mprotect(own.guard.bytes().data(), page_bytes, PROT_NONE);
  Copy copy = add_one_to(own.guard.bytes().data());
  CopyExecutor().execute({&copy, 1}, memory);
  EXPECT_EQ(copy.outcome, Copy::Outcome::failed);
  EXPECT_TRUE(memory.was_found_gone());
}

/// Without the guard page, every copy by the rank's addresses fails.
TEST(CopyExecutor, ABatchInTheArenaNeedsNoCopyByTheKernel) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  if (memory.file_at(address_of(&own)) == ipc::MemoryMap::unknown_file)
    GTEST_SKIP() << "this needs Linux 6.11";
  ::mprotect(own.guard.bytes().data(), page_bytes, PROT_NONE);
  const std::byte* word = &own.arena.bytes()[3 * page_bytes];
  std::array<std::uint64_t, 3> here{7, 0, 1};
  const auto copy = [&](Copy::Kind kind, const std::byte* there, std::size_t place) {
    return Copy{
        .kind = kind, .address = address_of(there), .bytes = writable_bytes_of(here.at(place))};
  };
  std::array copies{copy(Copy::Kind::write, word, 0), add_one_to(word),
                    copy(Copy::Kind::read, word, 1), copy(Copy::Kind::read, word - page_bytes, 2)};
  CopyExecutor().execute(copies, memory);
  EXPECT_EQ(std::ranges::count(copies, Copy::Outcome::done, &Copy::outcome), copies.size());
  EXPECT_EQ(copies[1].found, 7);
  EXPECT_EQ(here, (std::array<std::uint64_t, 3>{7, 8, 0}));
}

TEST(CopyExecutor, ABatchInTheArenaHeedsAPageThatHasBeenProtectedSinceTheLast) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  std::byte* start = own.arena.bytes().data();
  std::array copies{add_one_to(start), add_one_to(start + page_bytes)};
  CopyExecutor executor;
  executor.execute(copies, memory);
  ::mprotect(start + page_bytes, page_bytes, PROT_READ);
  executor.execute(copies, memory);
  EXPECT_EQ(copies[0].outcome, Copy::Outcome::done);
  EXPECT_EQ(copies[1].outcome, Copy::Outcome::failed);
  EXPECT_EQ(start[page_bytes], std::byte{1});
}

/// Two endpoints expose the word at one address, and a third through another mapping.
TEST(CopyExecutor, AtomicsOfSeveralThreadsOnTheSameMemoryLoseNoUpdate) {
  constexpr int count = 5'000;
  const test::OwnMemory own;
  const Mapping alias = Mapping::of_shared_memory(own.arena_file).value();
  CopyExecutor executor;
  const auto add = [&](const Mapping* mapping) {
    const test::OwnMemory endpoint;  // Each has fuses of its own, as in a channel.
    const ipc::RankMemory memory = endpoint.open().value();
    for (int done = 0; done < count;) {
      Copy copy = add_one_to(mapping->bytes().data());
      executor.execute({&copy, 1}, memory);
      ASSERT_NE(copy.outcome, Copy::Outcome::failed);
      copy.outcome == Copy::Outcome::done ? void(++done) : std::this_thread::yield();
    }
  };
  {
    const std::array threads{std::jthread(add, &own.arena), std::jthread(add, &own.arena),
                             std::jthread(add, &alias)};
  }
  ByteView bytes = own.arena.bytes();
  EXPECT_EQ(take<std::uint64_t>(bytes), 3 * count);
}

}  // namespace
}  // namespace orrery::agent
