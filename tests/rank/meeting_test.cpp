#include "rank/collective/topology.hpp"

#include <gmock/gmock.h>

#include <set>

#include "rank/collective/collective.hpp"

namespace orrery::rank {
namespace {

using testing::Contains;
using Machines = std::vector<wire::MachineId>;

Machines layout(int machines, int ranks, bool in_turn) {
  Machines result;
  for (int rank = 0; rank < ranks; ++rank) {
    const int machine = in_turn ? rank % machines : rank * machines / ranks;
    result.push_back({static_cast<std::uint16_t>(machine)});
  }
  return result;
}

std::vector<Topology> meetings_of(const Machines& machines) {
  std::vector<Topology> meetings;
  for (int self = 0; self < std::ssize(machines); ++self) {
    meetings.push_back(Topology::across(machines, self));
  }
  return meetings;
}

/// Adds whose values a member holds after so many rounds of teams.
void gather(const std::vector<Topology>& meetings, int member, std::size_t rounds,
            std::vector<int>& held) {
  if (rounds > 0) {
    const std::vector<int>& team = meetings[member].teams().at(rounds - 1);
    for (const int other : team) {
      EXPECT_EQ(meetings[other].teams().at(rounds - 1), team);
      gather(meetings, other, rounds - 1, held);
    }
    return;
  }
  held.push_back(member);
  for (const int child : meetings[member].children()) {
    EXPECT_EQ(meetings[child].parent(), member);
    gather(meetings, child, 0, held);
  }
}

void for_each_layout(const std::function<void(const std::vector<Topology>&)>& test) {
  for (const int machines : {1, 2, 3, 7, 8, 9, 16, 33, 70}) {
    for (const int ranks : {machines, 2 * machines + 1, 7 * machines}) {
      for (const bool in_turn : {false, true}) test(meetings_of(layout(machines, ranks, in_turn)));
    }
  }
}

TEST(Topology, EveryPlaceCombinesEveryMemberOnceAndInTheSameOrder) {
  for_each_layout([](const std::vector<Topology>& meetings) {
    std::set<std::vector<int>> orders;
    for (int member = 0; member < std::ssize(meetings); ++member) {
      if (meetings[member].parent()) continue;
      std::vector<int> held;
      gather(meetings, member, meetings[member].teams().size(), held);
      ASSERT_EQ(held.size(), meetings.size());
      ASSERT_EQ(std::set(held.begin(), held.end()).size(), meetings.size());
      orders.insert(held);
    }
    EXPECT_EQ(orders.size(), 1);
  });
}

TEST(Topology, AFarewellReachesEveryoneWhoCouldBeWaiting) {
  for_each_layout([](const std::vector<Topology>& meetings) {
    for (int member = 0; member < std::ssize(meetings); ++member) {
      const Topology& meeting = meetings[member];
      std::set<int> awaited(meeting.children().begin(), meeting.children().end());
      awaited.insert(meeting.partners().begin(), meeting.partners().end());
      awaited.insert(meeting.parent().value_or(member));
      for (const auto& team : meeting.teams()) awaited.insert(team.begin(), team.end());
      awaited.erase(member);
      for (const int other : awaited) {
        ASSERT_THAT(possible_partners(meetings[other], other), Contains(Rank{member}));
      }
    }
  });
}

TEST(Topology, OneRankOfEachMachineCrossesTheNetworkInThreeRoundsOfTeams) {
  const Machines machines = layout(500, 4000, false);
  for (int self = 0; self < 4000; self += 3) {
    const Topology meeting = Topology::across(machines, self);
    if (self % 8 != 0) {
      EXPECT_EQ(machines[meeting.parent().value()], machines[self]);
    }
    EXPECT_EQ(meeting.teams().size(), meeting.parent() ? 0 : 3);
  }
}

}  // namespace
}  // namespace orrery::rank
