#include <gmock/gmock.h>

#include "sim/checks/checked_world.hpp"
#include "sim/trial/trial.hpp"

namespace orrery::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::uint64_t seeds = 24;
#else
constexpr std::uint64_t seeds = 400;
#endif

TEST(Simulation, PairRingsKeepThePromises) {
  std::uint64_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    const TrialPlan plan{.seed = seed,
                         .stops = seed % 6 == 3,
                         .leavers = seed % 6 == 4,
                         .piles = seed % 6 == 5,
                         .pairs = true};
    const TrialResult result = run_trial(plan);
    EXPECT_EQ(result.violation, "")
        << "replay with: simulate --verbose --pairs --seed " << seed
        << (plan.stops ? " --stops" : "") << (plan.leavers ? " --leavers" : "")
        << (plan.piles ? " --piles" : "");
    messages += result.pair_messages;
  }
  EXPECT_GT(messages, 50 * seeds);
}

TEST(Simulation, PairRingsBetweenEnginesKeepThePromises) {
  std::uint64_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds / 4; ++seed) {
    const TrialPlan plan{.seed = seed,
                         .stops = seed % 6 == 3,
                         .leavers = seed % 6 == 4,
                         .pairs = true,
                         .engines = true};
    const TrialResult result = run_trial(plan);
    EXPECT_EQ(result.violation, "")
        << "replay with: simulate --verbose --pairs --engines --seed " << seed
        << (plan.stops ? " --stops" : "") << (plan.leavers ? " --leavers" : "");
    messages += result.pair_messages;
  }
  EXPECT_GT(messages, 10 * seeds);
}

TEST(Simulation, APairOfTwoEnginesGetsARing) {
  CheckedWorld world({.machines = 2,
                      .ranks_per_machine = 1,
                      .engines = wire::EngineMap::dividing(1, 2, 2),
                      .messages_before_ring = 0});
  for (const bool is_in_ring : {false, true}) {
    EXPECT_EQ(world.rank(0).send(world.rank(1).id(), {}).report.has_value(), is_in_ring);
    world.run_for(20ms);
  }
  EXPECT_EQ(world.timeline.violation(), "");
}

TEST(Simulation, ALongMessageBetweenTwoEnginesGoesThroughTheirRing) {
  CheckedWorld world({.machines = 2,
                      .ranks_per_machine = 1,
                      .engines = wire::EngineMap::dividing(1, 2, 2),
                      .messages_before_ring = 0});
  for (int count = 0; count < 4; ++count) {
    const Operation& receive = world.rank(1).receive(world.rank(0).id(), {.length = mebibyte});
    world.rank(0).send(world.rank(1).id(), {.length = count == 0 ? 8 : mebibyte});
    world.run_for(20ms);
    EXPECT_TRUE(receive.done());
  }
  EXPECT_GE(world.rank(1).library().pairs().chunk_bytes, mebibyte);
  EXPECT_EQ(world.timeline.violation(), "");
}

TEST(Simulation, RingsOfContextsKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds / 4; ++seed) {
    const TrialPlan plan{.seed = seed,
                         .stops = seed % 6 == 3,
                         .leavers = seed % 6 == 4,
                         .pairs = true,
                         .stripes = true,
                         .engines = seed % 4 == 1};
    EXPECT_EQ(run_trial(plan).violation, "")
        << "replay with: simulate --verbose --pairs --stripes --seed " << seed
        << (plan.stops ? " --stops" : "") << (plan.leavers ? " --leavers" : "")
        << (plan.engines ? " --engines" : "");
  }
}

/// Receives and their messages in one of two contexts, in any order and with some of each oddity.
void play_window(CheckedWorld& world, Process& sender, Process& receiver) {
  Random& random = world.random();
  const Context context{static_cast<std::uint32_t>(random.below(2))};
  const bool has_tags = random.one_in(3);
  const auto tag_of = [&](std::uint64_t place) { return Tag{has_tags ? place : 0}; };
  constexpr std::uint64_t window = 6;
  for (std::uint64_t sends = 0, receives = 0; sends < window || receives < window;) {
    if (sends == window || (receives < window && !random.one_in(4))) {
      receiver.receive(random.one_in(40) ? wire::any_peer : sender.id(),
                       {.length = random.one_in(40) ? 4U : 100U,
                        .tag = tag_of(window - ++receives),
                        .context = context});
      if (random.one_in(60))
        receiver.cancel(receiver.receive(sender.id(), {.tag = {window}, .context = context}));
    } else {
      sender.send(receiver.id(),
                  {.length = random.one_in(80) ? 20 * kibibyte : random.up_to(100),
                   .tag = tag_of(sends++),
                   .context = context,
                   .protocol = random.one_in(60) ? Protocol::eager : Protocol::automatic});
    }
    world.run_for(random.between(0us, 3us));
  }
  world.run_for(random.one_in(20) ? 20ms : 5ms);
}

/// The trials' contexts are hardly ever empty, so few of their receives get into a stripe.
TEST(Simulation, StripesKeepThePromises) {
  std::uint64_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds / 4; ++seed) {
    CheckedWorld world({.machines = 1,
                        .ranks_per_machine = 2,
                        .rank_delay = seed % 2 == 0 ? 0us : 20us,
                        .messages_before_ring = 0,
                        .stripes = true,
                        .seed = seed});
    Process& sender = world.rank(0);
    Process& receiver = world.rank(1);
    for (int count = 0; count < 50; ++count) play_window(world, sender, receiver);
    const Operation& last = receiver.receive(sender.id(), {});
    sender.leave();
    world.run_for(1s);
    EXPECT_TRUE(last.done() && !last.succeeded()) << seed;
    EXPECT_EQ(world.verdict(true), "") << seed;
    messages += receiver.library().pairs().stripe_messages;
  }
  EXPECT_GT(messages, 10 * seeds);
}

std::string first_violation(Pairs::Bug bug) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    TrialPlan plan{
        .seed = seed, .stops = bug == Pairs::Bug::skips_seal, .pairs = true, .pair_bug = bug};
    std::string violation = run_trial(plan).violation;
    plan.pair_bug = Pairs::Bug::none;
    if (!violation.empty() && run_trial(plan).violation.empty()) return violation;
  }
  return "";
}

TEST(Simulation, BugsThatArePlantedInPairRingsAreCaught) {
  using enum Pairs::Bug;
  for (const Pairs::Bug bug : {skips_seal, skips_ring, admits_early, loses_wake_up, never_ticks,
                               drops_chunk, serves_withdrawn, never_withdraws})
    EXPECT_THAT(first_violation(bug), testing::StartsWith("promise")) << static_cast<int>(bug);
}

TEST(Simulation, ATransferThatOutlastsItsRequestIsCaught) {
  for (const Pairs::Bug bug : {Pairs::Bug::none, Pairs::Bug::copies_late}) {
    CheckedWorld world({.machines = 1, .ranks_per_machine = 2, .messages_before_ring = 0});
    world.pair_bug = bug;
    world.rank(1).receive(world.rank(0).id(), {.length = 16 * mebibyte});
    Operation& send = world.rank(0).send(world.rank(1).id(), {.length = 16 * mebibyte});
    world.run_for(1ms);
    world.rank(0).cancel(send, true);
    world.run_for(1ms);
    EXPECT_EQ(world.timeline.violation().starts_with("promise 3"), bug != Pairs::Bug::none)
        << world.timeline.violation();
  }
}

TEST(Simulation, APairRingThatIgnoresItsReceiversDeathIsCaught) {
  for (const Pairs::Bug bug : {Pairs::Bug::none, Pairs::Bug::ignores_death}) {
    CheckedWorld world({.machines = 1, .ranks_per_machine = 2, .messages_before_ring = 0});
    world.pair_bug = bug;
    world.rank(0).send(world.rank(1).id(), {});
    world.run_for(1ms);
    // Its agent has yet to hear of this.
    world.rank(1).become(Process::State::dead);
    world.run_for(1us);
    world.rank(0).send(world.rank(1).id(), {});
    EXPECT_EQ(world.timeline.violation().ends_with("its receiver was dead"),
              bug != Pairs::Bug::none)
        << world.timeline.violation();
  }
}

}  // namespace
}  // namespace orrery::sim
