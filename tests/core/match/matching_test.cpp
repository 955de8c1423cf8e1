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
INSTANTIATE_TEST_SUITE_P(Masks, Matching, testing::Values(2, 4, 5, 30, 500));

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

/// Walks and drafts take many steps here, and all else happens between those.
TEST_P(Matching, ADeepQueueFindsTheSameWhateverHappensBetweenItsSteps) {
  UnexpectedQueue queue;
  std::vector<Envelope> model;
  std::uint64_t pushed = 0;
  const auto push = [&](Tag tag, wire::PeerId source) {
    queue.push(model.emplace_back(Envelope{.tag = tag, .immediate = pushed++, .source = source}));
  };
  const auto receive = [&](const Pattern& pattern) {
    const auto expected = std::ranges::find_if(model, [&](const Envelope& envelope) {
      return pattern.accepts(envelope.source, envelope.tag);
    });
    const PoolIndex found = queue.find(pattern);
    ASSERT_EQ(found == no_index, expected == model.end());
    if (found == no_index) return;
    ASSERT_EQ(queue.take(found).immediate, expected->immediate);
    model.erase(expected);
  };
  const auto lose = [&](wire::PeerId source) {
    const auto is_lost = [&](const Envelope& envelope) {
      return envelope.source == source && envelope.immediate % 3 == 0;
    };
    std::vector<Envelope> expected;
    std::ranges::copy_if(model, std::back_inserter(expected), is_lost);
    std::erase_if(model, is_lost);
    ASSERT_TRUE(std::ranges::equal(queue.take_from({&source, 1}, is_lost), expected, {},
                                   &Envelope::immediate, &Envelope::immediate));
  };
  while (pushed < UnexpectedQueue::walking_step * 9 / 8) {
    const bool is_wanted = random_.one_in(2000);
    push(is_wanted ? some_tag() : Tag{pushed << 44 | 1 << 20},
         is_wanted ? some_source() : wire::PeerId{{9}});
  }
  Pattern awaited = some_pattern();
  for (std::uint32_t round = 0; round < 2000 && !HasFatalFailure(); ++round) {
    const std::uint64_t choice = random_.below(100);
    if (choice < 35) {
      push(some_tag(), some_source());
    } else if (choice < 65) {
      queue.step_towards(awaited);
    } else if (choice < 85) {
      receive(std::exchange(awaited, some_pattern()));
    } else if (choice < 99) {
      const Envelope other = random_.pick(model);
      receive({other.source, other.tag});
    } else {
      lose(some_source());
    }
  }
}

/// How many steps it takes to find the pattern's message.
std::size_t steps_for(UnexpectedQueue& queue, const Pattern& pattern) {
  std::size_t steps = 1;
  while (!queue.step_towards(pattern)) ++steps;
  return steps;
}

class DeepQueue : public testing::Test {
 protected:
  static constexpr std::uint64_t depth = 3 * UnexpectedQueue::walking_step / 2;
  static constexpr wire::PeerId source{};

  DeepQueue() {
    for (std::uint64_t number = 0; number < depth; ++number)
      queue.push(Envelope{.tag = tag_of(number)});
  }
  static Tag tag_of(std::uint64_t number) { return {number << 16}; }

  UnexpectedQueue queue;
};

TEST_F(DeepQueue, HasAViewForItsFirstReceive) {
  EXPECT_EQ(steps_for(queue, {source, tag_of(depth - 1)}), 1);
}

TEST_F(DeepQueue, WalksInStepsForEachNewShapeAndSoonHasItsView) {
  constexpr std::uint64_t walks = depth / UnexpectedQueue::indexing_step;
  for (std::uint64_t mask = 1; mask <= UnexpectedQueue::view_limit + 2; ++mask) {
    EXPECT_EQ(steps_for(queue, {source, tag_of(depth), mask}), 2);
    for (std::uint64_t walk = 1; walk < walks; ++walk)
      EXPECT_LE(steps_for(queue, {source, tag_of(depth + walk), mask}), 2);
    EXPECT_EQ(steps_for(queue, {source, tag_of(depth - 1), mask}), 1);
  }
}

TEST_F(DeepQueue, ShowsALostPeerOnlyItsOwnMessages) {
  const wire::PeerId lost{{1}};
  queue.push(Envelope{.source = lost});
  std::size_t looks = 0;
  EXPECT_EQ(queue.take_from({&lost, 1}, [&](const Envelope&) { return ++looks > 0; }).size(), 1);
  EXPECT_EQ(looks, 1);
}

TEST(ManyReceives, CostNewsOfAnotherPeerTwoLooks) {
  const wire::PeerId lost{{1}};
  PostedQueue queue;
  for (std::uint64_t order = 0; order < 1000; ++order)
    queue.push({.pattern = {order == 500 ? lost : wire::PeerId{}, {order}}, .order = order});
  std::size_t looks = 0;
  const auto found = queue.all_of_sources([&](const PostedReceive& receive) {
    ++looks;
    return receive.pattern.source == lost;
  });
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(queue[found.front()].order, 500);
  EXPECT_EQ(looks, 1 + 2);
}

TEST(ManyReceives, AreNotIndexedByTheirTagsForNews) {
  PostedQueue queue;
  const auto push = [&](std::uint64_t tag) { queue.push({.pattern = {{}, {tag}}, .order = tag}); };
  for (std::uint64_t tag = 0; tag < 4; ++tag) push(tag);
  for (const PoolIndex index : queue.all()) EXPECT_FALSE(queue[index].is_indexed);

  // Receives then leave from each state: listed, indexed, and neither.
  for (std::uint64_t tag = 4; tag < 8; ++tag) push(tag);
  for (const std::uint64_t tag : {0, 5, 2, 6})
    EXPECT_EQ(queue.take(queue.find({}, {tag})).order, tag);
  EXPECT_TRUE(std::ranges::equal(queue.all(), std::array{1U, 3U, 4U, 7U}, {},
                                 [&](PoolIndex index) { return queue[index].order; }));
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
