// The matcher's decisions at the cap. protocol/holding_test.cpp has them with the agents.
#include "core/fake_rank.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;
using wire::Decision;
using wire::Invitation;

constexpr wire::PeerId peer{{1}, {0}};
constexpr wire::PeerId other{{2}, {0}};

class AtTheCap : public testing::Test {
 protected:
  static constexpr int kept = 16;

  AtTheCap() {
    for (int count = 0; count < kept; ++count) rank.arrive(other, "filler");
  }
  /// Returns the matcher's decision.
  Decision show(std::string_view text, Tag tag = {}) {
    rank.arrive(peer, text, {.sender = FakeRank::Sender::provisional, .tag = tag});
    const auto decisions = rank.take_commands(&wire::DecisionCommand::decision);
    EXPECT_EQ(decisions.size(), 1);
    return decisions.at(0);
  }
  /// How often the sender has been asked to start over since the last call.
  std::ptrdiff_t invitations() {
    return std::ranges::count(rank.take_commands(&wire::InvitationCommand::invitation),
                              Invitation::envelopes);
  }
  std::vector<wire::Want> wants() { return rank.take_commands(&wire::WantCommand::want); }

  FakeRank rank;
};

TEST_F(AtTheCap, AnEnvelopeThatNobodyWantsGoesBackAndUsesNoCredit) {
  EXPECT_EQ(show("text"), Decision::held);
  EXPECT_EQ(rank.receive(peer, {.waits = false}).cause(), Cause::envelope_limit);
  EXPECT_EQ(rank.usage.released_envelopes.get(), 0);
  EXPECT_EQ(rank.usage.released_bytes.get(), wire::charge_for(4));
}

TEST_F(AtTheCap, AReceiveThatWaitedFromTheStartTakesAMessageThatIsOnItsWay) {
  const Request& waiting = rank.receive(peer, {.tag = {1}});
  EXPECT_EQ(show("unwanted"), Decision::held);
  EXPECT_EQ(show("wanted", {1}), Decision::taken);
  EXPECT_EQ(waiting.text(), "wanted");
  EXPECT_THAT(rank.take_commands(&wire::FinishCommand::cause), ElementsAre(Cause::none));
  EXPECT_EQ(invitations(), 0);
}

TEST_F(AtTheCap, TheSenderIsToldOfTheReceivesThatConcernItInTheirOrder) {
  rank.receive(peer, {.context = {1}, .tag = {1}});
  rank.receive(other, {.tag = {2}});
  rank.receive(wire::any_peer, {.tag = {3}});
  ASSERT_EQ(show("unwanted"), Decision::held);
  rank.receive(other, {.tag = {4}});
  rank.receive(peer, {.tag = {5}});
  std::vector<std::uint64_t> tags;
  for (const wire::Want& want : wants()) tags.push_back(want.tag.value);
  EXPECT_THAT(tags, ElementsAre(1, 3, 5));
  EXPECT_EQ(invitations(), 0);
}

TEST_F(AtTheCap, ALaterReceiveTakesNothingUntilTheSenderHasSearchedForIt) {
  ASSERT_EQ(show("first"), Decision::held);
  const Request& waiting = rank.receive(peer);
  EXPECT_EQ(show("second"), Decision::held);
  const std::uint64_t order = wants().at(0).order;
  rank.receive(peer);
  rank.direct(wire::Directive::searched, peer, order);
  EXPECT_EQ(show("first"), Decision::taken);
  EXPECT_EQ(waiting.text(), "first");
  EXPECT_EQ(show("third"), Decision::held);
}

TEST_F(AtTheCap, OrHasStartedOver) {
  ASSERT_EQ(show("first"), Decision::held);
  const Request& waiting = rank.receive(peer);
  rank.direct(wire::Directive::hold_ended, peer);
  EXPECT_EQ(show("first"), Decision::taken);
  EXPECT_EQ(waiting.text(), "first");
}

TEST_F(AtTheCap, APeekSendsTheEnvelopeBackAndAClaimKeepsIt) {
  const Request& peek = rank.receive(peer, {.mode = ReceiveMode::peek});
  Request& claim = rank.receive(peer, {.mode = ReceiveMode::claim, .tag = {1}});
  EXPECT_EQ(show("peeked at"), Decision::held);
  EXPECT_EQ(peek.cause(), Cause::none);
  EXPECT_EQ(show("claimed", {1}), Decision::taken);
  rank.receive_claimed(claim);
  EXPECT_EQ(rank.take_commands<wire::PullCommand>().size(), 1);
  EXPECT_EQ(rank.usage.released_envelopes.get(), 0) << "the agent never charged for it";
}

TEST_F(AtTheCap, SendersAreInvitedOnceThereIsAmpleRoom) {
  ASSERT_EQ(show("text"), Decision::held);
  for (int count = 0; count < kept / 8; ++count) rank.receive(other);
  EXPECT_EQ(invitations(), 0);
  rank.take_all(other);
  EXPECT_EQ(invitations(), 1);
}

TEST_F(AtTheCap, WhatWentBackWhileItsSenderWasLostIsNotOvertaken) {
  rank.acknowledge(rank.lose(peer));
  const wire::PeerReport back = rank.bring_back(peer);
  rank.receive(wire::any_peer, {.tag = {1}});
  EXPECT_NE(show("first", {1}), Decision::taken);
  rank.acknowledge(back);
  EXPECT_NE(show("second", {1}), Decision::taken);
  EXPECT_EQ(invitations(), 1);
}

TEST_F(AtTheCap, ARankThatLeavesCallsHeldSendsBackToRefuseThem) {
  ASSERT_EQ(show("text"), Decision::held);
  rank.engine->stop_receiving();
  EXPECT_EQ(invitations(), 1);
  EXPECT_EQ(show("on its way"), Decision::taken);
  EXPECT_THAT(rank.take_commands(&wire::FinishCommand::cause), ElementsAre(Cause::peer_left));
}

}  // namespace
}  // namespace orrery::core
