#include "rank/session/members.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

wire::PeerId peer_at(int rank) {
  return wire::PeerId::unpack(rank / 64 << 16 | rank % 64);
}

TEST(RankTable, FindsEveryRankOfALargeJob) {
  RankTable table;
  for (int rank = 0; rank < 32'000; ++rank) table.append(peer_at(rank));
  for (int rank = 0; rank < 32'000; ++rank) {
    ASSERT_EQ(table.rank_of(peer_at(rank)), Rank{rank});
    ASSERT_EQ(table.peer_of(Rank{rank}), peer_at(rank));
  }
  EXPECT_EQ(table.rank_of(peer_at(32'000)), no_rank);
}

TEST(RankTable, TheLaterOfTwinsWinsAndNobodyIsNoRank) {
  RankTable table;
  table.append(peer_at(5));
  table.append(wire::any_peer);
  table.append(peer_at(5));
  for (int rank = 100; rank < 200; ++rank) table.append(peer_at(rank));
  EXPECT_EQ(table.rank_of(peer_at(5)), Rank{2});
  EXPECT_EQ(table.rank_of(wire::any_peer), no_rank);
}

}  // namespace
}  // namespace orrery::rank
