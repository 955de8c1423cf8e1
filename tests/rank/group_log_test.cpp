#include "rank/collective/group_log.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

constexpr wire::Fingerprint pair{1};
constexpr wire::Fingerprint trio{2};

RankTable table_of(std::initializer_list<std::uint32_t> peers) {
  RankTable table;
  for (const std::uint32_t peer : peers) table.append(wire::PeerId::unpack(peer));
  return table;
}

int tell_all(GroupLog& log) {
  int blocks = 0;
  for (; log.next_to_tell() != nullptr; ++blocks) log.note_told();
  return blocks;
}

TEST(GroupLog, ALossBreaksJustTheGroupsThatHadTheMemberAndACollective) {
  GroupLog log;
  log.note_collective(pair, Context{5}, table_of({10, 11}), Rank{0});
  log.note_collective(trio, Context{5}, table_of({10, 11, 12}), Rank{0});
  log.note_loss(wire::PeerId::unpack(12));
  log.note_collective(trio, Context{6}, table_of({10, 11, 12}), Rank{0});
  EXPECT_EQ(log.culprit(trio, Context{5}), Rank{2});
  EXPECT_FALSE(log.culprit(pair, Context{5}));
  EXPECT_FALSE(log.culprit(trio, Context{6}));

  log.note_loss(wire::PeerId::unpack(11));
  EXPECT_EQ(log.culprit(trio, Context{5}), Rank{2});
  EXPECT_EQ(log.culprit(trio, Context{6}), Rank{1});
  EXPECT_FALSE(log.culprit(trio, Context{7}));
}

TEST(GroupLog, AMemberThatWasAwayBlamesItself) {
  GroupLog log;
  log.note_collective(trio, Context{5}, table_of({10, 11, 12}), Rank{2});
  log.note_loss(wire::PeerId::unpack(10), true);
  EXPECT_EQ(log.culprit(trio, Context{5}), Rank{2});
}

TEST(GroupLog, ANewAgentIsToldOfAllGroupsInFewBlocks) {
  GroupLog log;
  for (std::uint32_t context = 0; context < 6400; context += 2)
    log.note_collective(pair, {context}, table_of({10, 11}), Rank{1});
  EXPECT_EQ(tell_all(log), 0);
  for (int agent = 0; agent < 2; ++agent) {
    log.note_new_agent();
    EXPECT_EQ(tell_all(log), 100);
  }
  EXPECT_EQ(log.culprit(pair, Context{6398}), Rank{1});
  EXPECT_FALSE(log.culprit(pair, Context{6397}));
}

}  // namespace
}  // namespace orrery::rank
