#include "agent/copy_executor.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <fstream>
#include <thread>

#include "ipc/heir_mark.hpp"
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
  if (memory.ask_for_place(address_of(&own)).inode == ipc::MemoryMap::unknown_file)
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

constexpr int additions = 5'000;

/// Adds to the word as an agent of its own would.
void add_through_another_agent(const ipc::RankMemory& memory, const void* word) {
  CopyExecutor executor;
  for (int done = 0; done < additions;) {
    Copy copy = add_one_to(word);
    executor.execute({&copy, 1}, memory);
    ASSERT_NE(copy.outcome, Copy::Outcome::failed);
    if (copy.outcome == Copy::Outcome::done) ++done;
  }
}

TEST(CopyExecutor, TwoAgentsOfOneProcessLoseNoUpdate) {
  const test::OwnMemory own;
  const Mapping ordinary = test::map_pages(1);
  for (const Mapping* mapping : {&ordinary, &own.arena}) {
    const auto add = [&] {
      ipc::RankMemory::Parts parts = own.parts();
      parts.death_mark = nullptr;
      add_through_another_agent({std::move(parts), true}, mapping->bytes().data());
    };
    { const std::array threads{std::jthread(add), std::jthread(add)}; }
    ByteView bytes = mapping->bytes();
    EXPECT_EQ(take<std::uint64_t>(bytes), 2 * additions);
  }
}

Copy::Outcome add_in_arena(const test::OwnMemory& own, const ipc::RankMemory& memory) {
  Copy copy = add_one_to(own.arena.bytes().data());
  CopyExecutor().execute({&copy, 1}, memory);
  return copy.outcome;
}

TEST(CopyExecutor, ALockOfTheHostCountsOnlyForAnArenaThatHasAnHeir) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  constexpr std::uint64_t room = std::uint64_t{1} << 60;
  const auto start = static_cast<off_t>(4 * room + memory.arena_file() * 0x9e3779b97f4a7c15 % room);
  const struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = 8};
  Descriptor counter(::eventfd(0, 0));
  if (::fcntl(counter.get(), F_OFD_SETLK, &lock) != 0) GTEST_SKIP() << "an eventfd takes no locks";
  EXPECT_EQ(add_in_arena(own, memory), Copy::Outcome::done);
  ipc::heir_mark_in(own.arena.bytes()).store(1);
  EXPECT_EQ(add_in_arena(own, memory), Copy::Outcome::busy);
  counter = {};
  EXPECT_EQ(add_in_arena(own, memory), Copy::Outcome::done);
  EXPECT_EQ(own.arena.bytes().front(), std::byte{2});
}

TEST(CopyExecutor, WithoutDescriptorsOnlyAnArenaThatHasAnHeirRefusesAtomics) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  // The sanitizer needs a pipe whenever it first checks a type.
  ASSERT_EQ(add_in_arena(own, memory), Copy::Outcome::done);
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &none), 0);
  const Copy::Outcome alone = add_in_arena(own, memory);
  ipc::heir_mark_in(own.arena.bytes()).store(1);
  const Copy::Outcome inherited = add_in_arena(own, memory);
  ::setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(alone, Copy::Outcome::done);
  EXPECT_EQ(inherited, Copy::Outcome::failed);
  EXPECT_EQ(own.arena.bytes().front(), std::byte{2});
}

/// A copy of the text answers no query, like the map of a kernel before Linux 6.11.
ipc::MemoryMap map_without_queries() {
  std::ifstream file("/proc/self/maps");
  const std::string text(std::istreambuf_iterator<char>(file), {});
  return ipc::MemoryMap(create_memory_file("maps", std::as_bytes(std::span{text})).value());
}

TEST(CopyExecutor, TwoAgentsLoseNoUpdateOfAWordThatIsMappedTwice) {
  for (const bool has_queries : {true, false}) {
    const Descriptor file = create_shared_memory("shared", 2 * page_bytes).value();
    const std::array views{Mapping::of_shared_memory(file).value(),
                           Mapping::of_shared_memory(file).value()};
    const auto add = [&](std::size_t index) {
      const test::OwnMemory own;
      ipc::RankMemory::Parts parts = own.parts();
      if (!has_queries) parts.map = map_without_queries();
      add_through_another_agent({std::move(parts), true}, &views.at(index).bytes()[page_bytes + 8]);
    };
    { const std::array threads{std::jthread(add, 0), std::jthread(add, 1)}; }
    ByteView bytes = views[0].bytes().subspan(page_bytes + 8);
    EXPECT_EQ(take<std::uint64_t>(bytes), 2 * additions) << "with queries: " << has_queries;
  }
}

}  // namespace
}  // namespace orrery::agent
