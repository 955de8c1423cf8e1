#include "core/fake_rank.hpp"
#include "sim/world/random.hpp"

namespace orrery::core {
namespace {

TEST(Inventory, ReturnsCreditOnlyWhenAMessageHasGone) {
  wire::Usage usage{};
  Inventory inventory(usage);
  Envelope envelope{.length = 65};
  inventory.keep(envelope, bytes_in(std::string(65, 'x')));
  EXPECT_EQ(usage.unexpected_bytes.get(), 128);
  EXPECT_EQ(usage.released_envelopes.get() + usage.released_bytes.get(), 0);
  inventory.release(envelope);
  EXPECT_EQ(usage.released_envelopes.get(), 1);
  EXPECT_EQ(usage.released_bytes.get(), 128);
  EXPECT_EQ(usage.unexpected_bytes.get(), 0);
  EXPECT_EQ(usage.unexpected_peak_bytes.get(), 128);
}

TEST(Inventory, AMessageFromARingTakesRoomThoughItIsEmptyAndReturnsNoCredit) {
  wire::Usage usage{};
  Inventory inventory(usage);
  inventory.add_ring_allowance(cache_line_bytes);
  Envelope empty{.origin = Origin::ring};
  Envelope offer{.length = mebibyte, .origin = Origin::ring, .at_sender = true};
  inventory.keep(offer, {});
  EXPECT_TRUE(inventory.rings_have_room());
  inventory.keep(empty, {});
  EXPECT_FALSE(inventory.rings_have_room());
  EXPECT_EQ(usage.ring_envelopes.get(), 2);
  inventory.release(offer);
  EXPECT_TRUE(inventory.rings_have_room());
  EXPECT_EQ(usage.released_envelopes.get() + usage.released_bytes.get(), 0);
}

/// Too little would starve the rank for good, and too much would let it pass its budgets.
TEST(Inventory, ReturnsExactlyWhatTheAgentChargedWhateverBecomesOfTheMessages) {
  using Sender = FakeRank::Sender;
  constexpr wire::PeerId peer{{1}, {0}};
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    sim::Random random(seed);
    FakeRank rank;
    std::uint64_t envelopes = 0;
    std::uint64_t bytes = 0;
    for (int round = 0; round < 300; ++round) {
      const Context context{static_cast<std::uint32_t>(random.below(3))};
      const wire::ArrivalReport head{
          .sender = static_cast<Sender>(random.below(3)),
          .proposal = random.one_in(3) ? Protocol::pull : Protocol::eager,
          .context = context};
      const std::string text(random.below(200), 'x');
      rank.arrive(peer, text, head);
      envelopes += head.sender != Sender::provisional;
      bytes += head.proposal == Protocol::eager ? wire::charge_for(text.size()) : 0;

      for (std::uint64_t count = random.below(3); count > 0; --count)
        rank.receive(peer, {.mode = static_cast<ReceiveMode>(random.below(3)), .context = context});
      if (random.one_in(5)) rank.direct(wire::Directive::hold_ended, peer);
      if (random.one_in(40)) rank.acknowledge(rank.lose(peer), random.one_in(2));
      if (random.one_in(10) && rank.engine->matcher().sources()[peer].lost)
        rank.acknowledge(rank.bring_back(peer));
      if (random.one_in(60)) rank.direct(wire::Directive::fence_all, peer, random.below(10'000));
      if (random.one_in(300))
        rank.report(wire::DirectiveReport{.directive = wire::Directive::context_closed});
    }
    rank.engine->stop_receiving();
    EXPECT_EQ(rank.usage.released_envelopes.get(), envelopes) << seed;
    EXPECT_EQ(rank.usage.released_bytes.get(), bytes) << seed;
    EXPECT_EQ(rank.usage.unexpected_bytes.get(), 0) << seed;
  }
}

}  // namespace
}  // namespace orrery::core
