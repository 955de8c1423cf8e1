// Receives with filters of their own. Each test passes a history, and then doctors it.
#include <gtest/gtest.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

/// Rank 0 piles messages on rank 1.
class Piles : public testing::Test, public Story {
 protected:
  Entry& pile(std::uint32_t tag, double time, Process from = 0) {
    Entry& sent = send(from, 1, time);
    sent.lane = Lane::pile;
    sent.tag = tag;
    return sent;
  }

  Entry& pick(const Entry& sent, double time) {
    Entry& got = receive(1, sent, time);
    got.lane = Lane::pile;
    got.tag = sent.tag;
    got.subject = filter_from(sent.tag, 0);
    return got;
  }

  Entry& wait_in_vain(std::uint32_t tag, double posted, double finished) {
    Entry& entry = call(1, Kind::receive, 0, posted, finished, Cause::cancelled);
    entry.lane = Lane::pile;
    entry.subject = filter_from(tag, 0);
    entry.cancel_asked = true;
    return entry;
  }
};

TEST_F(Piles, AMessageMayPassOnlyThoseThatDoNotFit) {
  const Entry& first = pile(4, 1);
  Entry& got = pick(pile(5, 2), 3);
  pick(first, 4);
  EXPECT_EQ(failures(), "");
  got.subject = filter_from(5, 1);
  EXPECT_EQ(failures(), "order");
  got.subject = filter_from(6, 1);
  EXPECT_EQ(failures(), "origin");
}

TEST_F(Piles, AProbeFindsWhatAReceiveWould) {
  const Entry& first = pile(4, 1);
  const Entry& next = pile(4, 2);
  Entry& probe = pick(first, 3);
  probe.kind = Kind::probe;
  pick(first, 5);
  Entry& second_probe = pick(next, 6);
  second_probe.kind = Kind::probe;
  EXPECT_EQ(failures(), "");
  second_probe.value = name(first);
  EXPECT_EQ(failures(), "order");
  second_probe.value = probe.value = name(next);
  EXPECT_EQ(failures(), "order");
  probe.value = name(first);
  end_at(probe, 4.5);
  EXPECT_EQ(failures(), "held");
}

TEST_F(Piles, ReceivesMatchInTheOrderPosted) {
  Entry& waiting = wait_in_vain(4, 1, 2);
  pick(pile(4, 2), 2);
  EXPECT_EQ(failures(), "");
  end_at(waiting, 2.1);
  EXPECT_EQ(failures(), "order");
}

TEST_F(Piles, AWildcardIsNotPassedWhileItWaitsForAnotherSender) {
  Entry& waiting = pick(pile(4, 2.5, 2), 2);
  end_at(waiting, 2.6);
  pick(pile(4, 2), 2.1);
  EXPECT_EQ(failures(), "");
  waiting.peer = any_source;
  EXPECT_EQ(failures(), "order");
}

TEST_F(Piles, AReceiveThatWaitsFindsAMessageThatIsHeldBack) {
  Entry& sent = pile(4, 1);
  sent.state = State::unfinished;
  Entry& waiting = wait_in_vain(5, 2, 4);
  EXPECT_EQ(failures(), "");
  waiting.subject = filter_from(4, 0);
  EXPECT_EQ(failures(), "held");
  sent.state = State::finished;
  pick(sent, 5);
  EXPECT_EQ(failures(), "held");
}

TEST_F(Piles, OnlyAFailedMessageMayBeSkippedAndOnlyAfterAnAcknowledgement) {
  pick(pile(3, 8), 8);
  Entry& lost = pile(4, 9);
  const Entry& next = pile(4, 22);
  Entry& early = pick(next, 22);
  EXPECT_EQ(failures(), "hole");
  early.kind = Kind::step;
  early.lane = Lane::none;
  cut();
  pick(next, 22);
  EXPECT_EQ(failures(), "kept");
  lost.cause = Cause::peer_unreachable;
  end_at(lost, 13);
  EXPECT_EQ(failures(), "");
}

}  // namespace
}  // namespace orrery::faults
