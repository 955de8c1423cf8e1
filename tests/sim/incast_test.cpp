// Many senders and one receiver that has posted nothing. The world's checks see to the bytes, the
// order and the budgets. These tests add what each scenario is about.
#include <ranges>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::size_t senders = 1000;
constexpr std::uint16_t ranks_per_machine = 8;
constexpr std::uint64_t halo_bytes = 256;
constexpr std::uint64_t halos = 10;

class Incast : public testing::Test {
 protected:
  explicit Incast(Settings settings = {})
      : world_({.machines = 1 + senders / ranks_per_machine,
                .ranks_per_machine = ranks_per_machine,
                .settings = settings}) {}

  Process& sender(std::size_t index) { return world_.rank(ranks_per_machine + index); }

  /// From each sender: 64 KB with tag 0, and then halos with tags from 1.
  void flood() {
    for (std::size_t index = 0; index < senders; ++index) {
      sender(index).send(receiver_.id(), {.length = 64 * kibibyte, .protocol = Protocol::eager});
      for (Tag tag{1}; tag.value <= halos; ++tag.value) {
        sender(index).send(receiver_.id(), {.length = halo_bytes, .tag = tag});
      }
    }
    world_.run_for(200ms);
  }

  const Statistics& statistics() {
    receiver_.ask_statistics();
    return receiver_.last_statistics;
  }

  void expect_everything_to_arrive() {
    world_.run_until([&] { return std::ranges::all_of(world_.history, &Operation::done); }, 5s,
                     10ms);
    EXPECT_TRUE(std::ranges::all_of(world_.history, &Operation::succeeded));
    EXPECT_EQ(statistics().waiting_envelopes, 0);
    EXPECT_EQ(statistics().unexpected_bytes, 0);
  }

  Simulated world_;
  Process& receiver_ = world_.rank(0);
};

TEST_F(Incast, EveryEnvelopeIsKeptButOnlyABudgetOfPayload) {
  flood();
  EXPECT_EQ(statistics().waiting_envelopes, senders * (1 + halos));
  EXPECT_LE(statistics().unexpected_peak_bytes, 8 * mebibyte);
  EXPECT_GT(statistics().unexpected_peak_bytes, 7 * mebibyte);
  EXPECT_GT(statistics().declined_messages, 0);
}

TEST_F(Incast, ReceivesInReverseOrderGetEverything) {
  flood();
  for (std::size_t index = senders; index-- > 0;) {
    for (std::uint64_t tag = halos + 1; tag-- > 0;) {
      receiver_.receive(sender(index).id(), {tag == 0 ? 64 * kibibyte : halo_bytes, {tag}});
    }
  }
  expect_everything_to_arrive();
}

TEST_F(Incast, WildcardsGetEverything) {
  flood();
  for (std::size_t count = 0; count < senders; ++count) {
    receiver_.receive(wire::any_peer, {.length = 64 * kibibyte});
  }
  for (std::size_t count = 0; count < senders * halos; ++count) {
    receiver_.receive(wire::any_peer, {.length = halo_bytes, .ignore = ~0ULL});
  }
  expect_everything_to_arrive();
}

class IncastAtTheCap : public Incast {
 protected:
  IncastAtTheCap() : Incast({.envelope_limit = 2048}) { flood(); }
};

TEST_F(IncastAtTheCap, OtherRanksOfTheMachineKeepTheirService) {
  EXPECT_GT(statistics().waiting_envelopes, 1024);
  Process& neighbour = world_.rank(1);
  Process& held = sender(senders - 1);
  EXPECT_EQ(world_.outcome(held.send(neighbour.id(), {}), 1ms), Cause::none);
  const Operation& exposed = receiver_.expose(64);
  ASSERT_EQ(world_.outcome(exposed), Cause::none);
  EXPECT_EQ(world_.outcome(held.access(receiver_.id(), exposed.region, {}), 1ms), Cause::none);
  world_.run_for(2 * lease_duration);
  EXPECT_TRUE(receiver_.reports.empty());
}

TEST_F(IncastAtTheCap, AReceiveFindsItsMessageAtAHeldSender) {
  const auto is_held = [](const Operation& send) { return send.tag.value == 1 && !send.done(); };
  const Process& held = *std::ranges::find_if(world_.history | std::views::reverse, is_held)->owner;
  EXPECT_EQ(world_.outcome(receiver_.receive(held.id(), {halo_bytes, {halos}}), 5ms), Cause::none);
}

TEST_F(IncastAtTheCap, HeldSendersAreLetInAsRoomIsMade) {
  for (std::size_t count = 0; count < senders; ++count) {
    receiver_.receive(wire::any_peer, {.length = 64 * kibibyte});
  }
  for (std::size_t count = 0; count < senders * halos; ++count) {
    receiver_.receive(wire::any_peer, {.length = halo_bytes, .ignore = ~0ULL});
  }
  expect_everything_to_arrive();
}

TEST(SmallMessage, NeedsNoRoundTripBeforeItsDataEvenToANewPeer) {
  constexpr Duration latency = 1ms;
  Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = latency}});
  world.talk(world.rank(0), world.rank(2));
  const Operation& receive = world.rank(3).receive(wire::any_peer, {.length = halo_bytes});
  const Operation& send = world.rank(1).send(world.rank(3).id(), {.length = halo_bytes});
  ASSERT_EQ(world.outcome(send), Cause::none);
  EXPECT_LT(receive.took(), latency + 100us);
  EXPECT_LT(send.took(), 2 * latency + 100us);
}

}  // namespace
}  // namespace orrery::sim
