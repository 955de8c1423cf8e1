#include "net/tcp/paths.hpp"

#include <gtest/gtest.h>

namespace orrery::net {
namespace {

wire::Cards on_loopback(int host, int count) {
  wire::Cards cards;
  for (int card = 0; card < count; ++card)
    cards.addresses[card] = os::resolve(fmt::format("127.0.{}.{}", card, host)).value();
  cards.further = count - 1;
  return cards;
}

/// An agent's end, on a pretended clock.
struct End {
  End(int host, int count, std::vector<wire::Cards> known = {})
      : sockets(os::open_agent_sockets(on_loopback(host, count)).value()),
        paths(cards, std::move(known), udp) {}

  void read(CardSet cut) {
    udp.receive_urgent(Clock::now(), [&](std::size_t card, ByteView bytes) {
      if (!cut[card]) paths.receive(card, take<wire::CardProbe>(bytes).value());
    });
  }

  os::AgentSockets sockets;
  wire::Cards cards = os::cards_of(sockets);
  UdpPort udp{sockets, Secret{}, {}};
  Paths paths;
};

struct TwoAgents : testing::Test {
  /// Lets so many ticks pass, with traffic both ways.
  void run(int ticks, CardSet cut = {}) {
    for (; ticks > 0; --ticks) {
      now += 50ms;
      for (End* end : {&near, &far}) end->paths.tick(now);
      seen_from(near);
      seen_from(far);
      for (End* end : {&far, &near, &far}) end->read(cut);
    }
  }
  Paths::Choice seen_from(End& end) {
    return end.paths.choose((&end == &near ? far : near).cards.first());
  }

  Instant now = Clock::now();
  End near{1, 2, {on_loopback(2, 3)}};
  End far{2, 3};
};

TEST_F(TwoAgents, UseAsManyCardsAsBothHave) {
  EXPECT_EQ(seen_from(far).usable, 0b01);
  run(4);
  EXPECT_EQ(seen_from(near).usable, 0b11);
  EXPECT_EQ(seen_from(far).usable, 0b11);
}

TEST_F(TwoAgents, FindEachOtherByTheTableIfTheFirstCardNeverWorked) {
  run(20, 0b01);
  for (End* end : {&near, &far}) {
    EXPECT_EQ(seen_from(*end).best, 1U);
    EXPECT_EQ(seen_from(*end).usable, 0b10);
  }
  EXPECT_EQ(far.paths.route(near.cards.first(), 1).to, near.cards.addresses[1]);
}

TEST_F(TwoAgents, TakeAHealedCardBackAfterASecond) {
  run(20, 0b10);
  run(10);
  EXPECT_EQ(seen_from(near).usable, 0b01);
  run(15);
  EXPECT_EQ(seen_from(near).usable, 0b11);
}

TEST_F(TwoAgents, BlameNoCardForASilenceOfAll) {
  run(4);
  for (int tick = 1; tick <= 40; ++tick) {
    run(1, tick <= 30 ? 0b11 : 0);
    near.paths.note_stall(far.cards.first(), 0, tick * 50ms);
    EXPECT_EQ(seen_from(near).usable, 0b11);
  }
}

TEST_F(TwoAgents, BothLeaveACardThatPassesOnlyProbesUntilItIsTheLast) {
  run(20);
  near.paths.note_stall(far.cards.first(), 0, 700ms);
  run(40);
  for (End* end : {&near, &far}) EXPECT_EQ(seen_from(*end).usable, 0b10);
  run(20, 0b10);
  for (End* end : {&near, &far}) EXPECT_EQ(seen_from(*end).best, 0U);
}

TEST_F(TwoAgents, LeaveACardOnWhichOnlyDialsFail) {
  const auto dial = [&](CardSet cut, bool connects) {
    for (int count = 0; count < 6; ++count) {
      run(4, cut);
      near.paths.note_dial(far.cards.first(), seen_from(near).best);
      if (connects) near.paths.note_connection(far.cards.first());
    }
    return seen_from(near).usable;
  };
  EXPECT_EQ(dial(0, true), 0b11);
  EXPECT_EQ(dial(0b11, false), 0b11);
  EXPECT_EQ(dial(0, false), 0b10);
}

TEST(CardMeter, FindsTheRateAndGivesARestingCardAnotherTry) {
  CardMeter meter;
  Instant now = Clock::now();
  meter.sample(0, now);
  meter.add(1'000'000);
  for (std::uint64_t left = 900'000; left > 0; left -= 100'000) meter.sample(left, now += 10ms);
  EXPECT_NEAR(meter.seconds_to_deliver(900'000), 0.1, 0.001);
  for (int turn = 0; turn < 200; ++turn) meter.sample(0, now += 50ms);
  EXPECT_LT(meter.seconds_to_deliver(1'000'000), 0.001);
}

}  // namespace
}  // namespace orrery::net
