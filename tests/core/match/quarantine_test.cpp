#include "core/fake_rank.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Directive;

constexpr wire::PeerId peer{{1}, {0}};
constexpr wire::PeerId other{{2}, {0}};
constexpr wire::ArrivalReport rendezvous{.proposal = Protocol::pull};
constexpr Incarnation successor{200};

TEST(Quarantine, TheNewsOfALossComesBeforeTheReceivesThatItFails) {
  FakeRank rank;
  const Request& named = rank.receive(peer);
  const Request& wildcard = rank.receive(wire::any_peer);
  rank.receive(other);
  rank.lose(peer, Cause::peer_died);
  EXPECT_THAT(rank.history, ElementsAre("lost", "0", "1"));
  EXPECT_EQ(named.cause(), Cause::peer_died);
  EXPECT_EQ(wildcard.report->peer, peer);
}

TEST(Quarantine, AWildcardFailsBeforeAMessageOfTheSameBatchCanMatchIt) {
  FakeRank rank;
  const Request& wildcard = rank.receive(wire::any_peer);
  rank.report_in_batch(wire::PeerReport{
      .change = PeerChange::lost, .cause = Cause::peer_died, .peer = peer, .serial = 1});
  rank.arrive(other, "text");
  EXPECT_EQ(wildcard.cause(), Cause::peer_died);
}

TEST(Quarantine, WildcardsFailWhereThePeerIsAMemberUntilTheLossIsAcknowledged) {
  FakeRank rank;
  rank.engine->enroll(other, {1});
  rank.arrive(peer, "set aside");
  rank.arrive(other, "in the job's context");
  rank.arrive(other, "in a group", {.context = {1}});
  const wire::PeerReport loss = rank.lose(peer);
  EXPECT_EQ(rank.receive(wire::any_peer).cause(), Cause::peer_unreachable);
  EXPECT_EQ(rank.receive(wire::any_peer, {.context = {1}}).text(), "in a group");
  const Request& waiting = rank.receive(wire::any_peer, {.context = {1}});
  rank.engine->enroll(peer, {1});
  EXPECT_EQ(waiting.cause(), Cause::peer_unreachable);

  rank.acknowledge(loss);
  EXPECT_THAT(rank.take_all(wire::any_peer), ElementsAre("in the job's context"));
}

TEST(Quarantine, StoredMessagesComeBackInOrderOnceTheReturnIsAcknowledged) {
  FakeRank rank;
  rank.arrive(peer, "first");
  rank.arrive(peer, "failed with the loss", rendezvous);
  rank.arrive(peer, "second");
  const wire::PeerReport loss = rank.lose(peer);
  const wire::PeerReport back = rank.bring_back(peer);
  rank.arrive(peer, "third");
  rank.acknowledge(loss);
  EXPECT_EQ(rank.receive(peer).cause(), Cause::peer_returned);

  rank.acknowledge(back);
  EXPECT_THAT(rank.take_all(peer), ElementsAre("first", "second", "third"));
  EXPECT_THAT(rank.take_commands<wire::PullCommand>(), IsEmpty());
  EXPECT_EQ(rank.usage.released_envelopes.get(), 4);
}

TEST(Quarantine, TheAgentHearsOfAnAcknowledgementBeforeThePullsThatItSetsOff) {
  FakeRank rank;
  rank.acknowledge(rank.lose(peer));
  const wire::PeerReport back = rank.bring_back(peer);
  rank.receive(wire::any_peer);
  rank.arrive(peer, "block", rendezvous);
  rank.commands.clear();
  rank.acknowledge(back);
  ASSERT_EQ(rank.commands.size(), 2);
  EXPECT_EQ(static_cast<wire::CommandKind>(rank.commands[0][0]), wire::CommandKind::acknowledge);
  EXPECT_EQ(static_cast<wire::CommandKind>(rank.commands[1][0]), wire::CommandKind::pull);
}

TEST(Quarantine, AnAcknowledgementThatALaterLossHasOvertakenChangesNothing) {
  FakeRank rank;
  rank.arrive(peer, "text");
  rank.lose(peer);
  const wire::PeerReport stale = rank.bring_back(peer);
  rank.lose(peer);
  rank.acknowledge(stale, true);
  EXPECT_EQ(rank.receive(wire::any_peer).cause(), Cause::peer_unreachable);
  rank.acknowledge(rank.bring_back(peer));
  EXPECT_THAT(rank.take_all(peer), ElementsAre("text"));
}

TEST(Quarantine, GivingUpSparesWhatCameAfterTheReturn) {
  FakeRank rank;
  rank.arrive(peer, "before");
  const wire::PeerReport loss = rank.lose(peer);
  const wire::PeerReport back = rank.bring_back(peer);
  rank.arrive(peer, "after");
  rank.acknowledge(loss, true);
  rank.acknowledge(back);
  EXPECT_THAT(rank.take_all(peer), ElementsAre("after"));
}

TEST(Quarantine, NothingOfADeadIncarnationIsTakenForItsSuccessors) {
  FakeRank rank;
  rank.arrive(peer, "old");
  rank.lose(peer, Cause::peer_died);
  rank.direct(Directive::superseded, peer);
  rank.acknowledge(rank.bring_back(peer, PeerChange::restarted));
  rank.arrive(peer, "new", {.incarnation = successor});
  const Request& receive = rank.receive(peer);
  EXPECT_EQ(receive.text(), "new");
  EXPECT_EQ(receive.report->incarnation, successor);
}

TEST(Quarantine, AClaimedMessageGoesBackToItsPlace) {
  FakeRank rank;
  rank.arrive(peer, "first");
  rank.arrive(peer, "second", {.tag = {1}});
  rank.arrive(peer, "third");
  Request& claim = rank.receive(peer, {.mode = ReceiveMode::claim, .tag = {1}});
  rank.lose(peer);
  rank.acknowledge(rank.bring_back(peer));
  EXPECT_EQ(rank.receive_claimed(claim).cause(), Cause::peer_unreachable);
  EXPECT_THAT(rank.take_all(peer), ElementsAre("first", "second", "third"));
}

TEST(Quarantine, ALeaversMessagesStayAndFailNoWildcard) {
  FakeRank rank;
  rank.arrive(peer, "stored");
  rank.arrive(peer, "never fetched", rendezvous);
  const Request& named = rank.receive(peer, {.tag = {1}});
  const Request& wildcard = rank.receive(wire::any_peer, {.tag = {1}});
  rank.direct(Directive::left, peer);
  EXPECT_EQ(named.cause(), Cause::peer_left);
  EXPECT_FALSE(wildcard.report);
  EXPECT_EQ(rank.receive(peer).text(), "stored");
  EXPECT_EQ(rank.receive(peer).cause(), Cause::message_withdrawn);
  EXPECT_EQ(rank.receive(peer).cause(), Cause::peer_left);
}

TEST(Quarantine, ALeaversMessagesOutliveItsSuccessorAndKeepItsName) {
  FakeRank rank;
  rank.arrive(peer, "the leaver's");
  rank.direct(Directive::left, peer);
  rank.direct(Directive::leaver_replaced, peer);
  rank.bring_back(peer, PeerChange::restarted);
  rank.arrive(peer, "the successor's", {.incarnation = successor});
  rank.acknowledge(rank.lose(peer, Cause::peer_died), true);
  rank.direct(Directive::fence_all, peer);

  const Request& receive = rank.receive(peer);
  EXPECT_EQ(receive.text(), "the leaver's");
  EXPECT_EQ(receive.report->incarnation, FakeRank::first_incarnation);
  EXPECT_EQ(rank.receive(peer).cause(), Cause::peer_died);
}

TEST(Quarantine, AFenceDropsJustWhatItsMachineWasNeverToldHadArrived) {
  FakeRank rank;
  const wire::Ticket acknowledged = rank.arrive(peer, "acknowledged");
  rank.arrive(peer, "failed");
  rank.arrive(other, "of another machine");
  rank.lose(peer);
  rank.lose(other);
  rank.direct(Directive::fence_set_aside, peer, acknowledged.value);
  for (const wire::PeerId source : {peer, other}) rank.acknowledge(rank.bring_back(source));
  EXPECT_THAT(rank.take_all(wire::any_peer), ElementsAre("acknowledged", "of another machine"));
}

TEST(Quarantine, AFullFenceReachesQueuesAndClaimsToo) {
  FakeRank rank;
  const wire::Ticket acknowledged = rank.arrive(peer, "acknowledged");
  rank.arrive(peer, "claimed", {.tag = {1}});
  rank.arrive(peer, "unmatched");
  Request& claim = rank.receive(peer, {.mode = ReceiveMode::claim, .tag = {1}});
  rank.direct(Directive::fence_all, peer, acknowledged.value);
  EXPECT_EQ(rank.receive_claimed(claim).cause(), Cause::message_withdrawn);
  EXPECT_THAT(rank.take_all(peer), ElementsAre("acknowledged"));
}

TEST(Quarantine, ASurvivorReceivesNothingUntilItKnowsItsLossesAndThenAllThatIsNew) {
  FakeRank rank({.survivor = true});
  rank.arrive(peer, "stored");
  rank.arrive(peer, "waiting", rendezvous);
  EXPECT_EQ(rank.receive(peer).cause(), Cause::agent_lost);
  rank.acknowledge(rank.lose(peer, Cause::agent_lost), true);
  const wire::PeerReport back = rank.bring_back(peer);
  rank.direct(Directive::briefed, {});
  rank.acknowledge(back);
  EXPECT_THAT(rank.take_all(peer), ElementsAre("stored"));
  EXPECT_EQ(rank.take_commands<wire::PullCommand>().size(), 1);
}

}  // namespace
}  // namespace orrery::core
