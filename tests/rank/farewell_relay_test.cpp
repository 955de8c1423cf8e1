#include "rank/collective/farewell_relay.hpp"

#include <gtest/gtest.h>

#include <map>
#include <memory>

namespace orrery::rank {
namespace {

constexpr std::uint64_t job = 7;

wire::PeerId peer_at(int rank) {
  return {{static_cast<std::uint16_t>(rank / 8)}, {static_cast<std::uint16_t>(rank % 8)}};
}

/// The job's ranks from `first` up to `end`, as its rank `self` has them.
std::unique_ptr<Members> ranks(int first, int end, int self) {
  auto members = std::make_unique<Members>(Members::Origin::part_of_world);
  for (int rank = first; rank < end; ++rank) members->table.append(peer_at(rank));
  members->size = end - first;
  members->self = members->table.rank_of(peer_at(self));
  return members;
}

std::vector<wire::PeerId> told(const std::vector<const Members*>& groups, int witness) {
  return next_to_hear(groups, job, wire::digest_of(job, peer_at(witness)));
}

TEST(FarewellRelay, ReachesEveryMemberOfALargeGroupInAFewHops) {
  constexpr int witness = 37;
  for (const int size : {129, 1000, 4000}) {
    std::map<wire::PeerId, int> hops{{peer_at(witness), 0}};
    std::vector<int> heard{witness};
    for (std::size_t next = 0; next < heard.size(); ++next) {
      const auto group = ranks(0, size, heard[next]);
      const auto peers = told({group.get()}, witness);
      ASSERT_LE(peers.size(), 24);
      for (const wire::PeerId peer : peers) {
        if (hops.try_emplace(peer, hops.at(peer_at(heard[next])) + 1).second)
          heard.push_back(group->table.rank_of(peer).value);
      }
    }
    EXPECT_EQ(std::ssize(heard), size);
    EXPECT_LE(hops.at(peer_at(heard.back())), 6);
  }
}

TEST(FarewellRelay, AValueKeepsItsBlameAndItsSizeApart) {
  using enum wire::GroupSize;
  for (const std::uint32_t digest : {0U, 5U, 0x7fff'ffffU}) {
    const wire::Blame blame{{digest}, {digest}};
    for (const wire::GroupSize size : {small, large_part, large}) {
      const std::uint64_t value = wire::farewell_of(blame.packed(), size);
      EXPECT_EQ(wire::size_in_farewell(value), size);
      EXPECT_EQ(wire::blame_of_farewell(value).value_or(wire::Blame{{1}, {2}}).packed(),
                blame.packed());
    }
    EXPECT_FALSE(wire::blame_of_farewell(digest));
  }
}

TEST(FarewellRelay, LeavesASmallGroupToItsWitness) {
  EXPECT_TRUE(told({ranks(0, 128, 5).get()}, 37).empty());
}

TEST(FarewellRelay, StaysWithinTheSmallestLargeGroupThatHasTheWitness) {
  const auto world = ranks(0, 1000, 5);
  const auto half = ranks(0, 500, 5);
  const auto row = ranks(0, 50, 5);
  const std::vector<const Members*> all{world.get(), row.get(), half.get()};
  EXPECT_EQ(told(all, 37), told({half.get()}, 37));
  EXPECT_EQ(told(all, 300), told({half.get()}, 300));
  EXPECT_EQ(told(all, 700), told({world.get()}, 700));
  EXPECT_NE(told(all, 300), told(all, 700));
}

TEST(FarewellRelay, TakesAStrangersWordToEveryLargeGroupOfWhichThisIsAMember) {
  EXPECT_FALSE(told({ranks(0, 500, 5).get()}, 700).empty());
  EXPECT_TRUE(told({ranks(0, 500, 600).get()}, 37).empty());
}

}  // namespace
}  // namespace orrery::rank
