// Counts what the provider and the library allocate. The sanitizers want `new` for themselves.
#include "provider/party.hpp"

namespace {

thread_local std::size_t allocations = 0;

}  // namespace

[[gnu::visibility("default"), gnu::noinline]] void* operator new(std::size_t length) {
  ++allocations;
  return std::malloc(length);
}

namespace orrery::test {
namespace {

using Allocations = Pair;

TEST_F(Allocations, NoneOnceWarm) {
  std::array<char, 256> data{};
  const auto region = receiver.expose(data.data(), data.size());
  fi_context context{};
  const fi_msg_tagged claim{.addr = from, .context = &context};
  const auto round = [&] {
    must(fi_trecv(receiver, data.data(), data.size(), {}, from, 0, 0, {}));
    must(fi_tinject(sender, data.data(), data.size(), to, 0));
    receiver.next();
    must(fi_read(sender, data.data(), 8, {}, to, 128, region->key, {}));
    sender.next();
    must(fi_trecvmsg(receiver, &claim, FI_PEEK));
    receiver.next();
    must(fi_tsend(sender, nullptr, 0, {}, to, 0, {}));
    sender.next();
    for (const std::uint64_t flags : {FI_PEEK | FI_CLAIM, FI_CLAIM}) {
      must(fi_trecvmsg(receiver, &claim, flags));
      receiver.next();
    }
  };
  const auto allocations_in = [&](int rounds) {
    const std::size_t before = allocations;
    for (int count = 0; count < rounds; ++count) round();
    return allocations - before;
  };
  EXPECT_GT(allocations_in(1), 0) << "the provider's allocations are not being counted";
  EXPECT_EQ(allocations_in(4), 0) << "through the agent";
  // The pair's 16th message or read has its ring set up, and the first read in that ring one for
  // the answers, with a record at each end. Each happens once, when the agent gets to it. The
  // progress thread, whose allocations are not counted, may do a part of that.
  constexpr std::size_t for_a_ring = 8;
  constexpr std::size_t for_the_records = 3 + 2;
  EXPECT_LE(allocations_in(1000), 2 * for_a_ring + for_the_records);
  EXPECT_EQ(allocations_in(200), 0) << "through the ring";
}

}  // namespace
}  // namespace orrery::test
