#include "rank/session/peer_log.hpp"

#include <gmock/gmock.h>

#include <random>

namespace orrery::rank {
namespace {

using enum PeerChange;
using testing::ElementsAre;

class PeerLogTest : public testing::Test {
 protected:
  PeerLogTest() {
    for (const std::uint32_t peer : {10, 11, 12}) members.append(wire::PeerId::unpack(peer));
  }

  PeerEvent record(std::uint32_t peer, PeerChange change) {
    const PeerEvent event{.change = change, .peer = peer, .serial = ++serial};
    log.record(event);
    return event;
  }
  std::vector<std::pair<std::uint32_t, PeerChange>> take_all() {
    std::vector<std::pair<std::uint32_t, PeerChange>> taken;
    while (const auto event = log.take_event()) taken.emplace_back(event->serial, event->change);
    return taken;
  }
  bool points_to_witness(Rank culprit, Rank witness) {
    return log.points_to_witness(members.size(), members.peer_of(culprit),
                                 members.peer_of(witness));
  }
  Rank lost_to_a_new_group() { return log.lost_member(members, log.now()); }

  PeerLog log;
  RankTable members;
  std::uint32_t serial = 0;
};

/// Each report is given as a run to one log, and peer by peer to another.
TEST(PeerLog, TellsTheSameOfARunAsOfItsPeers) {
  std::minstd_rand random(1);
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  const auto fields = [](const PeerEvent& event) {
    return std::tuple(event.change, event.cause, event.rank.value, event.incarnation.value,
                      event.peer, event.serial);
  };
  RankTable members;
  for (const std::uint32_t peer : {1, 4, 5, 7}) members.append(wire::PeerId::unpack(peer));
  PeerLog runs;
  PeerLog singles;
  for (std::uint32_t serial = 1; serial < 20'000; ++serial) {
    if (below(500) == 0) {
      runs.start_over();
      singles.start_over();
    }
    const int first = below(8);
    const int further = below(8 - first);
    PeerEvent event{
        .change = std::array{lost, lost, resumed, restarted}[below(4)],
        .cause = std::array{Cause::peer_died, Cause::peer_left, Cause::agent_lost}[below(3)],
        .rank = {100 + first},
        .incarnation = {(below(2) + 1U) * 0x10000U + first},
        .peer = static_cast<std::uint32_t>(first),
        .serial = serial};
    runs.record(event, false, false, further);
    for (int left = further; left >= 0;
         --left, ++event.peer, ++event.rank.value, ++event.incarnation.value)
      singles.record(event);
    for (int left = below(6); left > 0 && singles.has_events(); --left) {
      const PeerEvent taken = singles.take_event().value();
      ASSERT_EQ(fields(runs.take_event().value()), fields(taken));
      if (below(4) == 0) continue;
      ASSERT_EQ(runs.acknowledge(taken), singles.acknowledge(taken));
    }
    ASSERT_EQ(runs.has_events(), singles.has_events());
    ASSERT_EQ(runs.lost_member(members, runs.now()), singles.lost_member(members, singles.now()));
  }
}

TEST_F(PeerLogTest, PointsToTheEndOfALossThatWasLostHereLast) {
  EXPECT_FALSE(points_to_witness(Rank{0}, Rank{2}));
  for (const PeerChange change : {lost, resumed}) record(12, change);
  EXPECT_TRUE(points_to_witness(Rank{0}, Rank{2}));
  EXPECT_FALSE(points_to_witness(Rank{2}, Rank{0}));
  EXPECT_FALSE(points_to_witness(Rank{2}, Rank{2}));
  for (const PeerChange change : {lost, restarted}) record(10, change);
  EXPECT_FALSE(points_to_witness(Rank{0}, Rank{2}));
}

TEST_F(PeerLogTest, PointsToNoWitnessAfterLosingMostMembersAtOnce) {
  for (const PeerChange change : {lost, resumed}) {
    for (const std::uint32_t peer : {11, 12}) record(peer, change);
  }
  EXPECT_FALSE(points_to_witness(Rank{0}, Rank{2}));
  for (const PeerChange change : {lost, resumed}) record(12, change);
  EXPECT_TRUE(points_to_witness(Rank{0}, Rank{2}));
}

TEST_F(PeerLogTest, CountsOutsidersAndFindsThemByTheirDigests) {
  for (const PeerChange change : {lost, resumed}) {
    for (const std::uint32_t peer : {11, 12}) record(peer, change);
  }
  const wire::PeerId outsider{{7}, {1}};
  log.acquaint(outsider, {100});
  log.note_digest(outsider, {5});
  EXPECT_TRUE(points_to_witness(Rank{0}, Rank{2}));
  EXPECT_EQ(log.outsider_with({5}), outsider);
  log.forget_machine(outsider.machine);
  EXPECT_EQ(log.outsider_with({5}), std::nullopt);
}

TEST_F(PeerLogTest, JudgesTheNextBearerOfANameByItsOwnIncarnation) {
  const wire::PeerId reused{{7}, {1}};
  const wire::PeerId kept{{8}, {0}};
  for (const wire::PeerId peer : {reused, kept}) log.acquaint(peer, {100});
  log.forget_machine(reused.machine);
  for (const wire::PeerId peer : {reused, kept}) log.acquaint(peer, {200});
  log.start_over();
  for (const wire::PeerId peer : {reused, kept})
    log.record({.change = resumed, .incarnation = {200}, .peer = peer.packed()});
  EXPECT_EQ(log.take_event()->change, resumed);
  EXPECT_EQ(log.take_event()->change, restarted);
}

TEST_F(PeerLogTest, KeepsTheLatestLossAndReturnInOrder) {
  for (const PeerChange change : {lost, resumed, lost, resumed}) record(10, change);
  record(11, lost);
  record(10, lost);
  EXPECT_THAT(take_all(),
              ElementsAre(std::pair{4, resumed}, std::pair{5, lost}, std::pair{6, lost}));
}

TEST_F(PeerLogTest, TheLatestLeaveIsNotHiddenByALaterLoss) {
  for (int leave = 0; leave < 2; ++leave) {
    log.record({.change = restarted, .cause = Cause::peer_left, .peer = 10, .serial = ++serial});
    for (const PeerChange change : {lost, restarted}) record(10, change);
  }
  EXPECT_THAT(take_all(),
              ElementsAre(std::pair{4, restarted}, std::pair{5, lost}, std::pair{6, restarted}));
}

TEST_F(PeerLogTest, AMissedRestartIsNotHiddenByALaterResumption) {
  for (const PeerChange change : {lost, restarted, lost, resumed}) record(10, change);
  EXPECT_THAT(take_all(), ElementsAre(std::pair{3, lost}, std::pair{4, restarted}));
}

TEST_F(PeerLogTest, OnlyTheLatestReturnRestoresAPeerAndOnlyForNewGroups) {
  log.acknowledge(record(11, lost));
  EXPECT_EQ(lost_to_a_new_group(), Rank{1});
  const PeerEvent early = record(11, resumed);
  record(11, lost);
  const PeerEvent latest = record(11, resumed);
  log.acknowledge(early);
  EXPECT_EQ(lost_to_a_new_group(), Rank{1});
  log.acknowledge(latest);
  EXPECT_EQ(lost_to_a_new_group(), no_rank);
  EXPECT_EQ(log.lost_member(members, 0), Rank{1});
}

TEST_F(PeerLogTest, BlamesTheMemberLostFirst) {
  record(99, lost);
  EXPECT_EQ(lost_to_a_new_group(), no_rank);
  record(12, lost);
  record(10, lost);
  EXPECT_EQ(lost_to_a_new_group(), Rank{2});
}

// Looking through all that are lost after each event, this would take many minutes.
TEST_F(PeerLogTest, ASmallGroupPaysLittleForTheLossOfManyOthers) {
  for (std::uint32_t peer = 100; peer < 500'000; ++peer) {
    record(peer, lost);
    ASSERT_EQ(lost_to_a_new_group(), no_rank);
  }
  record(12, lost);
  record(10, lost);
  EXPECT_EQ(lost_to_a_new_group(), Rank{2});
}

TEST(PeerLogAcrossAgents, ANewAgentsReportsAreMeasuredAgainstWhatTheApplicationKnows) {
  PeerLog log;
  const auto told = [&](PeerChange change, Cause cause, std::uint64_t incarnation) {
    log.record({.change = change,
                .cause = cause,
                .rank = Rank{1},
                .incarnation = {incarnation},
                .peer = 1});
    return log.take_event().value();
  };
  told(PeerChange::lost, Cause::peer_died, 10);
  log.acknowledge(told(PeerChange::restarted, Cause::peer_died, 11));

  log.start_over();
  EXPECT_EQ(told(PeerChange::lost, Cause::agent_lost, 10).incarnation.value, 11U);
  EXPECT_EQ(told(PeerChange::restarted, Cause::agent_lost, 11).change, PeerChange::resumed);
  log.start_over();
  told(PeerChange::lost, Cause::agent_lost, 12);
  EXPECT_EQ(told(PeerChange::resumed, Cause::agent_lost, 12).change, PeerChange::restarted);
}

TEST(PeerLogAcrossAgents, ARestartThatTheApplicationHasNotSeenIsNotForgottenWithTheAgent) {
  PeerLog log;
  log.record({.change = lost, .cause = Cause::peer_died, .incarnation = {10}, .peer = 1});
  log.record({.change = restarted, .cause = Cause::peer_died, .incarnation = {11}, .peer = 1});
  log.start_over();
  log.start_over();
  log.record({.change = lost, .cause = Cause::agent_lost, .incarnation = {11}, .peer = 1});
  log.record({.change = resumed, .cause = Cause::agent_lost, .incarnation = {11}, .peer = 1});
  log.take_event();
  EXPECT_EQ(log.take_event().value().change, restarted);
}

TEST(PeerLogAcrossAgents, APeerThatRestartedBeforeThisOneJoinedHasOnlyResumed) {
  PeerLog log;
  log.acquaint(wire::PeerId::unpack(1), {11});
  log.start_over();
  log.record({.change = lost, .cause = Cause::agent_lost, .incarnation = {10}, .peer = 1});
  log.record({.change = restarted, .cause = Cause::agent_lost, .incarnation = {11}, .peer = 1});
  EXPECT_EQ(log.take_event().value().incarnation.value, 11U);
  EXPECT_EQ(log.take_event().value().change, resumed);
}

}  // namespace
}  // namespace orrery::rank
