// Both queues, against the definition of matching: a list that is walked from its oldest entry.
#include <gtest/gtest.h>

#include <algorithm>

#include <list>

#include "core/match/posted_queue.hpp"
#include "core/match/unexpected_queue.hpp"
#include "sim/world/random.hpp"

namespace orrery::core {
namespace {

/// The parameter is how many masks are in use. With and without a source, each makes two shapes.
class Matching : public testing::TestWithParam<std::size_t> {
 protected:
  Matching() {
    while (masks_.size() < GetParam())
      masks_.push_back(random_.below(256) << 28 | random_.below(8));
  }

  wire::PeerId some_source() {
    return wire::PeerId::unpack(random_.below(3) << 16 | random_.below(2));
  }
  Tag some_tag() { return {random_.below(4) << 32 | random_.below(8)}; }
  Pattern some_pattern() {
    return {random_.one_in(2) ? wire::any_peer : some_source(), some_tag(), random_.pick(masks_)};
  }
  /// The queue grows and drains by turns, and is sometimes empty.
  bool grows(std::uint32_t round) { return random_.percent(round / 2000 % 3 == 0 ? 80 : 5); }

  static constexpr std::uint32_t rounds = 24'000;
  sim::Random random_{GetParam()};
  std::vector<std::uint64_t> masks_{0, ~0ULL};
};
INSTANTIATE_TEST_SUITE_P(Masks, Matching, testing::Values(2, 4, 5, 30));

TEST_P(Matching, AReceiveFindsTheOldestMessageThatItAccepts) {
  UnexpectedQueue queue;
  std::list<Envelope> model;
  for (std::uint32_t round = 0; round < rounds; ++round) {
    if (grows(round)) {
      queue.push(model.emplace_back(
          Envelope{.tag = some_tag(), .immediate = round, .source = some_source()}));
      continue;
    }
    const Pattern pattern = some_pattern();
    const auto expected = std::ranges::find_if(model, [&](const Envelope& envelope) {
      return pattern.accepts(envelope.source, envelope.tag);
    });
    const PoolIndex found = queue.find(pattern);
    ASSERT_EQ(found == no_index, expected == model.end());
    if (found == no_index) continue;
    ASSERT_EQ(queue.take(found).immediate, expected->immediate);
    model.erase(expected);
  }
}

TEST(DeepQueue, IsIndexedInStepsWhileMessagesComeAndGo) {
  static constexpr std::uint64_t depth = 10 * UnexpectedQueue::indexing_step;
  const wire::PeerId source{};  // Its messages come twice as fast as the steps.
  for (const bool interrupted : {false, true}) {
    UnexpectedQueue queue;
    std::uint64_t count = 0;
    while (count < depth) queue.push(Envelope{.tag = {count++}, .source = source});
    std::uint64_t steps = 1;
    for (; steps < 20 && !queue.prepare_for({source, {depth - 1}}); ++steps) {
      while (count < depth + steps * depth / 5)
        queue.push(Envelope{.tag = {count++}, .source = source});
      if (interrupted && steps == 3)
        queue.take_if([](const Envelope& envelope) { return envelope.tag.value % 2 == 1; });
    }
    EXPECT_EQ(steps, interrupted ? 4 : 10);
    for (std::uint64_t tag = count; tag-- > 0;) {
      const PoolIndex found = queue.find({source, {tag}});
      ASSERT_EQ(found == no_index, interrupted && tag % 2 == 1);
      ASSERT_TRUE(found == no_index || queue.take(found).tag.value == tag);
    }
    EXPECT_TRUE(queue.empty());
  }
}

TEST_P(Matching, AMessageFindsTheOldestReceiveThatAcceptsIt) {
  PostedQueue queue;
  std::list<PostedReceive> model;
  for (std::uint32_t round = 0; round < rounds; ++round) {
    if (grows(round)) {
      queue.push(model.emplace_back(
          PostedReceive{.pattern = some_pattern(), .request = {round}, .order = round}));
      continue;
    }
    const wire::PeerId source = some_source();
    const Tag tag = some_tag();
    const auto expected = std::ranges::find_if(
        model, [&](const PostedReceive& receive) { return receive.pattern.accepts(source, tag); });
    const PoolIndex found = queue.find(source, tag);
    ASSERT_EQ(found == no_index, expected == model.end());
    if (found == no_index) continue;
    ASSERT_EQ(queue.take(found).request, expected->request);
    model.erase(expected);
  }
  EXPECT_TRUE(std::ranges::equal(
      queue.all(), model, {}, [&](PoolIndex index) { return queue[index].request; },
      &PostedReceive::request));
}

TEST(Pattern, IgnoresJustTheBitsOfItsMask) {
  const wire::PeerId source{{1}, {2}};
  const Pattern pattern{source, {0xa5}, 0x0f};
  EXPECT_TRUE(pattern.accepts(source, {0xa0}));
  EXPECT_FALSE(pattern.accepts(source, {0xb5}));
  EXPECT_FALSE(pattern.accepts({{2}, {1}}, {0xa5}));
  EXPECT_TRUE((Pattern{wire::any_peer, {0xa5}}.accepts(source, {0xa5})));
}

}  // namespace
}  // namespace orrery::core
