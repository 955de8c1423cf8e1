// The small-message path allocates nothing, once it is warm.
#include "rank/conformance/harness.hpp"

// The sanitizers have an operator new of their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace {
thread_local std::size_t allocation_count = 0;
}  // namespace

// The other forms of new and delete lead to these.
[[gnu::visibility("default"), gnu::noinline]] void* operator new(std::size_t length) {
  ++allocation_count;
  return std::malloc(length + 1);
}
[[gnu::visibility("default"), gnu::noinline]] void* operator new(std::size_t length,
                                                                 std::align_val_t alignment) {
  ++allocation_count;
  return std::aligned_alloc(static_cast<std::size_t>(alignment), length);
}

namespace orrery::conformance {
namespace {

using Allocations = Conformance;

TEST_F(Allocations, NoneOnTheSmallMessagePath) {
  const Rank next{(self.value + 1) % group.size()};
  std::array<std::array<std::byte, 256>, 3> buffers{};
  std::array<Request, 3> requests;
  const auto step = [&] {
    requests[0] = group.receive(any_source, {Tag{0}, 1}, std::span{buffers[0]});
    requests[1] = group.receive(any_source, {Tag{0}, 1}, std::span{buffers[1]});
    requests[2] = group.send(next, Tag{0}, std::span{buffers[2]});
    must(group.send_buffered(next, Tag{1}, std::span{buffers[2]}));
    must(wait_any(requests));
    must(wait_all(requests));
    must(job().flush());
    EXPECT_FALSE(group.probe(any_source, Tag{2}));
    double sum = 1;
    must(group.allreduce(one(sum), Reduction::sum));
  };
  // The matcher's queues grow when messages first come early, or in a new order. No fixed warm-up
  // can bring about every order, so it lasts until a whole series has gone by without growth.
  std::uint64_t most = 1;
  for (int series = 0; series < 20 && most > 0; ++series) {
    const std::size_t at_start = allocation_count;
    for (int round = 0; round < 300; ++round) step();
    most = allocation_count - at_start;
    must(group.allreduce(one(most), Reduction::maximum));
  }
  EXPECT_EQ(most, 0);

  const std::size_t before = allocation_count;
  // The library's allocations are seen here.
  must(group.with_context(fresh_context()));
  EXPECT_GT(allocation_count, before);
}

}  // namespace
}  // namespace orrery::conformance

#endif
