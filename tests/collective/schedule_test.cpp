// What the simulation does not check: which members a schedule involves, and what it costs.
#include <gmock/gmock.h>

#include <complex>
#include <set>

#include "core/collective/reducer.hpp"
#include "core/collective/schedule.hpp"

namespace orrery::collective {
namespace {

std::vector<int> layout(int machines, int ranks, bool in_turn = false) {
  std::vector<int> result(ranks);
  for (int rank = 0; rank < ranks; ++rank)
    result[rank] = in_turn ? rank % machines : rank * machines / ranks;
  return result;
}

Schedule schedule_of(const Call& call, const Topology& topology) {
  Schedule schedule;
  plan(call, topology, schedule);
  return schedule;
}

void for_each_layout(const std::function<void(const std::vector<Topology>&)>& test) {
  for (const int machines : {1, 2, 3, 7, 8, 9, 16, 33, 70}) {
    for (const int ranks : {machines, 2 * machines + 1, 7 * machines}) {
      for (const bool in_turn : {false, true}) {
        std::vector<Topology> members;
        members.reserve(ranks);
        for (int self = 0; self < ranks; ++self)
          members.emplace_back(layout(machines, ranks, in_turn), self);
        test(members);
      }
    }
  }
}

/// Adds whose values a member holds before the stage of that level.
void gather(const std::vector<Topology>& members, int member, std::size_t level,
            std::vector<int>& held) {
  const Stages& stages = members[member].short_stages();
  const auto after = std::ranges::lower_bound(stages, level, {}, &Stage::level);
  if (after == stages.begin()) return held.push_back(member);
  ASSERT_TRUE(after[-1].is_owner());
  for (const Contributor& other : after[-1].contributors)
    gather(members, other.rank, after[-1].level, held);
}

TEST(Topology, EveryPlaceCombinesEveryMemberOnceAndInTheSameOrder) {
  for_each_layout([](const std::vector<Topology>& members) {
    for (const Topology& member : members) {
      const Stages& stages = member.short_stages();
      if (!stages.empty() && !stages.back().is_owner()) continue;
      std::vector<int> held;
      gather(members, member.self(), stages.levels, held);
      ASSERT_EQ(held.size(), members.size());
      for (std::size_t at = 0; at < held.size(); ++at) ASSERT_EQ(held[at], member.rank_at(at));
    }
  });
}

/// In a large group, that holds for the collectives without a root or a block for each member.
TEST(Topology, AFarewellReachesEveryoneWhoCouldBeWaiting) {
  for_each_layout([](const std::vector<Topology>& members) {
    std::vector<std::vector<int>> told(members.size());
    std::ranges::transform(members, told.begin(), &Topology::neighbours);
    std::vector<Call> calls{{.kind = Kind::barrier},
                            {.kind = Kind::allgather, .length = 8},
                            {.kind = Kind::allreduce, .length = 1 << 20, .width = 8},
                            {.kind = Kind::broadcast, .root = members.back().self(), .length = 8}};
    if (members.size() <= 128) calls.push_back({.kind = Kind::alltoall, .length = 1 << 20});
    for (const Topology& member : members) {
      for (const Call& call : calls) {
        for (const Step& step : schedule_of(call, member).steps) {
          ASSERT_TRUE(step.action > Action::receive ||
                      std::ranges::binary_search(told[step.peer], member.self()));
        }
      }
    }
  });
}

TEST(Topology, OneRankOfEachMachineCrossesTheNetworkInThreeRoundsOfTeams) {
  const std::vector<int> machines = layout(500, 4000);
  for (int self = 0; self < 4000; self += 3) {
    const Topology topology(machines, self);
    const Stages& stages = topology.short_stages();
    if (self % 8 != 0) {
      ASSERT_EQ(stages.size(), 1);
      EXPECT_EQ(machines[topology.tree().parent], machines[self]);
    }
    const auto is_team = [](const Stage& stage) { return stage.owners == stage.size(); };
    EXPECT_EQ(std::ranges::count_if(stages, is_team), stages.back().is_owner() ? 3 : 0);
  }
}

TEST(Schedule, ShortCollectivesSendOneMessageOfValuesFromAMachineToAnother) {
  const std::vector<int> machines = layout(3, 24);
  for (std::size_t kind = 1; kind < kind_count; ++kind) {
    std::set<std::pair<int, int>> crossings;
    for (int self = 0; self < 24; ++self) {
      const Call call{.kind = static_cast<Kind>(kind), .root = 13, .length = 8, .width = 8};
      for (const Step& step : schedule_of(call, {machines, self}).steps) {
        if (step.action != Action::send || step.length == 0) continue;
        const std::pair ends{machines[self], machines[step.peer]};
        EXPECT_TRUE(ends.first == ends.second || crossings.insert(ends).second) << kind;
      }
    }
  }
}

TEST(Schedule, LongValuesNeedBoundedScratchAndFewRequests) {
  for (const auto& [machines, ranks] : {std::pair{1, 8}, {3, 24}, {3, 4}, {11, 11}, {500, 4000}}) {
    for (const Kind kind : {Kind::broadcast, Kind::allreduce, Kind::reduce, Kind::scan}) {
      const Call call{.kind = kind, .root = 1, .length = 1 << 30, .width = 8};
      const Schedule schedule = schedule_of(call, {layout(machines, ranks), 0});
      EXPECT_LE(schedule.scratch_bytes, 48 << 20);
      EXPECT_LE(schedule.slot_count, 256);
    }
  }
}

/// The lengths of what the first of two members sends in an alltoall.
std::vector<std::size_t> lengths_sent(int machines, std::size_t length, bool varies) {
  const std::vector<Part> parts{{0, length}, {length, length}};
  Call call{.kind = Kind::alltoall, .varies = varies, .length = length};
  if (varies) call.input_parts = call.output_parts = parts;
  std::vector<std::size_t> lengths;
  for (const Step& step : schedule_of(call, {layout(machines, 2), 0}).steps) {
    if (step.action == Action::send) lengths.push_back(step.length);
  }
  return lengths;
}

TEST(Schedule, OnlyMiddlingMessagesBetweenMachinesGoInFragments) {
  using testing::ElementsAre;
  constexpr std::size_t fragment = Tuning{}.fragment;
  EXPECT_THAT(lengths_sent(2, fragment, false), ElementsAre(fragment));
  EXPECT_THAT(lengths_sent(2, 2 * fragment + 1, false), ElementsAre(fragment, fragment, 1));
  EXPECT_THAT(lengths_sent(2, 8 * fragment, false), ElementsAre(8 * fragment));
  EXPECT_THAT(lengths_sent(1, 2 * fragment, false), ElementsAre(2 * fragment));
  EXPECT_THAT(lengths_sent(2, fragment, true), ElementsAre(fragment, 0));
}

template <typename Value>
Value combined(Reduction reduction, Value lower, Value upper) {
  const Reducer reducer = Reducer::of({element_of<Value>(), reduction}).value();
  EXPECT_EQ(reducer.width, sizeof(Value));
  // Enough for the vector instructions, and for the loop after them.
  std::vector<Value> lowers(67, lower);
  const std::vector<Value> uppers(lowers.size(), upper);
  reducer.function(lowers.data(), uppers.data(), lowers.data(), lowers.size(), nullptr);
  if constexpr (std::equality_comparable<Value>) {
    EXPECT_THAT(lowers, testing::Each(lowers[0]));
  }
  return lowers.back();
}

TEST(Reducer, HasTheUsualArithmetic) {
  using enum Reduction;
  using Complex = std::complex<double>;
  EXPECT_EQ(combined<std::int8_t>(sum, 127, 1), -128);
  EXPECT_EQ(combined<std::uint16_t>(product, 65535, 65535), 1);
  EXPECT_EQ(combined<std::int64_t>(product, -3, 5), -15);
  EXPECT_EQ(combined<std::int16_t>(minimum, 1, -1), -1);
  EXPECT_EQ(combined<std::uint8_t>(maximum, 1, 255), 255);
  EXPECT_EQ(combined(product, 1.5F, -2.0F), -3);
  EXPECT_EQ(combined(product, Complex(1, 2), Complex(3, 4)), Complex(-5, 10));
  EXPECT_EQ(combined(logical_and, 2, 4), 1);
  EXPECT_EQ(combined(logical_or, 0, 4), 1);
  EXPECT_EQ(combined(logical_xor, 2, 4), 0);
  EXPECT_EQ(combined(bitwise_and, 6, 3), 2);
  EXPECT_EQ(combined(bitwise_or, 6, 3), 7);
  EXPECT_EQ(combined(bitwise_xor, 6, 3), 5);
}

TEST(Reducer, AmongEqualValuesTheLowestLocationWins) {
  using enum Reduction;
  EXPECT_EQ(combined<Located<double>>(minimum_location, {2, 1}, {1, 9}).location, 9);
  EXPECT_EQ(combined<Located<double>>(minimum_location, {1, 9}, {1, 3}).location, 3);
  EXPECT_EQ(combined<Located<int>>(maximum_location, {2, 9}, {-1, 3}).location, 9);
  EXPECT_EQ(combined<Located<int>>(maximum_location, {2, 3}, {2, 9}).location, 3);
}

TEST(Reducer, RefusesWhatMakesNoSense) {
  EXPECT_FALSE(Reducer::of({Element::float32, Reduction::bitwise_or}));
  EXPECT_FALSE(Reducer::of({Element::complex64, Reduction::minimum}));
  EXPECT_FALSE(Reducer::of({Element{99}, Reduction::sum}));
  EXPECT_FALSE(Reducer::of({Element::int32, Reduction{99}}));
  EXPECT_FALSE(Reducer::of({nullptr, 8}));
}

}  // namespace
}  // namespace orrery::collective
