// A prefetch has no effect to test, but it must lead to the entry that the search then finds.
#include <gtest/gtest.h>

#include "core/match/posted_queue.hpp"
#include "core/match/unexpected_queue.hpp"

namespace orrery::core {
namespace {

constexpr std::uint64_t depth = 1000;
constexpr wire::PeerId sender{{1}, {2}};

Pattern pattern_for(std::uint64_t tag) {
  return {tag % 4 == 0 ? wire::any_peer : sender, Tag{tag}};
}

/// What the last reach gives.
template <typename Queue, typename... Search>
auto foreseen(const Queue& queue, Search... search) {
  EXPECT_EQ(queue.prefetch(search..., Reach::place), nullptr);
  EXPECT_EQ(queue.prefetch(search..., Reach::entry), nullptr);
  return queue.prefetch(search..., Reach::dependants);
}

TEST(Prefetch, LeadsToTheReceiveThatAMessageWillTake) {
  PostedQueue queue;
  EXPECT_EQ(foreseen(queue, sender, Tag{0}), nullptr);
  for (std::uint64_t tag = 0; tag < depth; ++tag) queue.push({.pattern = pattern_for(tag)});
  for (std::uint64_t tag = depth; tag-- > 0;) {
    const PoolIndex index = queue.find(sender, Tag{tag});
    ASSERT_EQ(foreseen(queue, sender, Tag{tag}), &queue[index]);
    queue.take(index);
    ASSERT_EQ(foreseen(queue, sender, Tag{tag}), nullptr);
  }
}

TEST(Prefetch, LeadsToTheMessageThatAReceiveWillTake) {
  UnexpectedQueue queue;
  EXPECT_EQ(foreseen(queue, pattern_for(0)), nullptr);
  for (std::uint64_t tag = 0; tag < depth; ++tag)
    queue.push(Envelope{.tag = {tag}, .source = sender});
  // The second of these builds the view.
  for (const std::uint64_t absent : {depth, 2 * depth}) queue.find(pattern_for(absent));
  for (std::uint64_t tag = depth; tag-- > 0;) {
    const PoolIndex index = queue.find(pattern_for(tag));
    ASSERT_EQ(foreseen(queue, pattern_for(tag)), &queue[index]);
    queue.take(index);
    ASSERT_EQ(foreseen(queue, pattern_for(tag)), nullptr);
  }
}

}  // namespace
}  // namespace orrery::core
