#include "bench/larkspur/plan.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "bench/harness/random.hpp"

namespace orrery::bench {
namespace {

constexpr Layout reference{.machines = 3, .ranks_per_machine = 8};

std::vector<Message> sorted(std::vector<Message> messages) {
  std::sort(messages.begin(), messages.end(), [](const Message& a, const Message& b) {
    return std::tie(a.source, a.target, a.index) < std::tie(b.source, b.target, b.index);
  });
  return messages;
}

/// Everything that is sent in the first steps of the reference setting, by step and then by rank.
std::vector<std::vector<Message>> reference_sends(int steps, double scale = 1) {
  const Options options{.scale = scale};
  const Neighbours neighbours(reference, options.seed);
  std::vector<std::vector<Message>> all;
  for (int step = 0; step < steps; ++step) {
    for (int rank = 0; rank < reference.ranks(); ++rank) {
      all.push_back(Plan(options, reference, neighbours, step).sends(rank));
    }
  }
  return all;
}

bool crosses(const Message& message) {
  return reference.machine_of(message.source) != reference.machine_of(message.target);
}

TEST(Plan, EveryRankExpectsExactlyWhatItIsSent) {
  for (const Layout layout : {Layout{1, 1}, {1, 5}, {2, 1}, {7, 1}, {3, 8}, {20, 12}}) {
    const Options options{.scale = 0.03, .variations = {.hot_ranks = layout.machines == 7}};
    const Neighbours neighbours(layout, options.seed);
    const Plan plan(options, layout, neighbours, 3);
    std::vector<Message> sent;
    std::vector<Message> expected;
    for (int rank = 0; rank < layout.ranks(); ++rank) {
      for (const Message& message : plan.sends(rank)) sent.push_back(message);
      for (const Message& message : plan.receives(rank)) {
        ASSERT_EQ(message.target, rank);
        expected.push_back(message);
      }
    }
    EXPECT_TRUE(sorted(sent) == sorted(expected)) << layout.ranks() << " ranks";
  }
}

TEST(Plan, ARankOfAHugeJobHasSomeTensOfNeighbours) {
  constexpr Layout huge{.machines = 100'000'000, .ranks_per_machine = 8};
  const Options options;
  const Neighbours neighbours(huge, options.seed);
  std::set<int> sources;
  for (const Message& message : Plan(options, huge, neighbours, 0).receives(huge.ranks() - 1)) {
    sources.insert(message.source);
  }
  EXPECT_EQ(sources.size(), 31);
}

TEST(Plan, HalosAreAsSpecified) {
  double total = 0, late = 0, wild = 0, small = 0, crossing = 0;
  for (const std::vector<Message>& sends : reference_sends(1)) {
    std::map<int, int> by_target;
    for (const Message& halo : sends) {
      if (halo.block) continue;
      ASSERT_TRUE(halo.length >= 16 && halo.length <= 4096);
      ++by_target[halo.target];
      ++total;
      late += halo.late;
      wild += halo.wildcard != Wildcard::none;
      small += halo.length <= 512;
      crossing += crosses(halo);
    }
    EXPECT_EQ(by_target.size(), 23);
    EXPECT_EQ(std::count_if(by_target.begin(), by_target.end(),
                            [](auto entry) { return entry.second > 280; }),
              3);
  }
  EXPECT_NEAR(total / reference.ranks(), 3000, 10);
  EXPECT_NEAR(late / total, 0.1, 0.01);
  EXPECT_NEAR(wild / total, 0.1, 0.01);
  EXPECT_GT(small / total, 0.6);
  EXPECT_GT(crossing / total, 2.0 / 3);
}

TEST(Plan, BlocksAreAsSpecified) {
  constexpr int steps = 100;
  constexpr std::uint64_t shrink = 1024;
  double count = 0, bytes = 0, late = 0, full = 0;
  for (const std::vector<Message>& sends : reference_sends(steps, 1.0 / shrink)) {
    double own = 0, crossing = 0;
    for (const Message& block : sends) {
      if (!block.block) continue;
      const std::uint64_t length = block.length * shrink;
      ASSERT_TRUE(length >= 8 * mebibyte && length <= 256 * mebibyte);
      ++count;
      late += block.late;
      full += length == 256 * mebibyte;
      own += length;
      crossing += crosses(block) ? length : 0;
    }
    ASSERT_GE(crossing / own, 0.6666);
    bytes += own;
  }
  EXPECT_EQ(count, 3 * steps * reference.ranks());
  EXPECT_EQ(full, steps);
  EXPECT_NEAR(bytes / count / mebibyte, 24, 1);
  EXPECT_NEAR(late / count, 0.1, 0.015);
}

TEST(Plan, ReadsAreAsSpecified) {
  const Options options;
  const Neighbours neighbours(reference, options.seed);
  const Plan plan(options, reference, neighbours, 0);
  ASSERT_EQ(Plan::reads_per_chain(options) * options.variations.chains, 2000);
  Random links(1);
  std::map<int, int> by_owner;
  for (int reader = 0; reader < reference.ranks(); ++reader) {
    int crossing = 0;
    for (int read = 0; read < 2000; ++read) {
      const Node node = plan.follow(reader, read % 8, read / 8, links.next());
      ASSERT_NE(node.owner, reader);
      ASSERT_TRUE(plan.length_of(node) >= 64 && plan.length_of(node) <= 4096);
      crossing += reference.machine_of(node.owner) != reference.machine_of(reader);
      ++by_owner[node.owner];
    }
    EXPECT_EQ(crossing, 1400);
  }
  EXPECT_EQ(std::count_if(by_owner.begin(), by_owner.end(),
                          [](auto entry) { return entry.second > 2 * 2000; }),
            3);
  EXPECT_NE(plan.follow(0, 0, 1, 1).index, plan.follow(0, 0, 1, 2).index);
}

TEST(Plan, FarReadsGoBeyondTheNeighboursAndCrossAsOften) {
  constexpr Layout large{.machines = 500, .ranks_per_machine = 8};
  const Options options{.variations = {.far_reads = true}};
  const Neighbours neighbours(large, options.seed);
  const Plan plan(options, large, neighbours, 0);
  std::multiset<int> machines;
  for (int read = 0; read < 2000; ++read) {
    machines.insert(large.machine_of(plan.follow(3999, read % 8, read / 8, read).owner));
  }
  EXPECT_EQ(machines.count(499), 600);
  EXPECT_GT(std::set(machines.begin(), machines.end()).size(), 350);
}

TEST(Plan, TheSilenceStartsAtADifferentPointOnEachRank) {
  const Options options;
  const Neighbours neighbours(reference, options.seed);
  std::set<double> starts;
  for (int rank = 0; rank < reference.ranks(); ++rank) {
    starts.insert(Plan(options, reference, neighbours, 0).silence_start(rank));
  }
  EXPECT_EQ(starts.size(), reference.ranks());
  EXPECT_TRUE(*starts.begin() >= 0 && *starts.begin() < 0.05);
  EXPECT_TRUE(*starts.rbegin() > 0.45 && *starts.rbegin() < 0.5);
}

}  // namespace
}  // namespace orrery::bench
