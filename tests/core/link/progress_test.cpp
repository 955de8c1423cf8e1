// Connections that are slow, dead or hard to make, while heartbeats pass.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

bool is_piece(const Segment& segment) {
  return segment.kind == Segment::Kind::piece;
}

/// The checks know nothing of a path that drops only some of TCP's segments.
class Path : public CheckedWorld {
 public:
  explicit Path(std::uint64_t seed, const NetworkShape& shape = {})
      : CheckedWorld({.machines = 2, .network = shape, .seed = seed}) {
    observers.clear();
    run_for(1s);
  }

  const Operation& transfer(std::uint64_t length) {
    rank(1).receive(rank(0).id(), {.length = length});
    return rank(0).send(rank(1).id(), {.length = length});
  }
  bool ends_within(const Operation& operation, Duration limit) {
    return run_until([&] { return operation.done(); }, limit);
  }
};

TEST(ConnectionProgress, ADeadLaneIsReplacedThoughTheOthersGoOn) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Path world(seed);
    const auto dials = [&] {
      return world.network.traffic(0).dials + world.network.traffic(1).dials;
    };
    const Operation& block = world.transfer(16 * mebibyte);
    world.run_for(5ms);
    // The other lane brings its slices late, which must not put the replacement off.
    const Instant late = world.timeline.now() + 500ms;
    const std::uint64_t dials_at_first = dials();
    const Socket* dead = nullptr;
    world.network.drops = [&](const Socket& socket, const Segment& segment) {
      if (!is_piece(segment) || dials() != dials_at_first) return false;
      if (dead == nullptr) dead = &socket;
      return &socket == dead || world.timeline.now() < late;
    };
    EXPECT_FALSE(world.ends_within(block, 900ms)) << seed;
    EXPECT_TRUE(world.ends_within(block, 400ms) && block.succeeded()) << seed;
  }
}

TEST(ConnectionProgress, RefusedReadsAreNoStall) {
  Simulated world({.machines = 2, .network = {.latency = 5ms}});
  world.talk(world.rank(0), world.rank(1));
  world.run_for(1s);
  const auto dials = [&] {
    return world.network.traffic(0).dials + world.network.traffic(1).dials;
  };
  std::uint64_t dials_at_first = 0;
  for (int count = 0; count < 500; ++count) {
    if (count == 50) dials_at_first = dials();
    world.rank(0).access(world.rank(1).id(), nullptr, {.length = 300 * kibibyte});
    world.run_for(5ms);
  }
  EXPECT_EQ(dials(), dials_at_first);
}

TEST(ConnectionProgress, ACutOfTcpAloneFailsABlockInTime) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Path world(seed);
    const Operation& send = world.transfer(8 * mebibyte);
    // The fetches get through and are acknowledged, so only the lanes have anything to wait for.
    world.network.drops = [](const Socket&, const Segment& segment) { return is_piece(segment); };
    world.run_for(120ms);
    world.network.drops = [](const Socket&, const Segment&) { return true; };
    ASSERT_TRUE(world.ends_within(send, 4880ms)) << seed;
    EXPECT_EQ(send.report->cause, Cause::peer_unreachable);
  }
}

TEST(ConnectionProgress, AReceiveFailsOnceItsSendMeetsACutOfTcpAlone) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Path world(seed);
    ASSERT_TRUE(world.ends_within(world.transfer(8), 1s));
    world.run_for(1s);
    world.network.drops = [](const Socket&, const Segment&) { return true; };
    const Operation& receive = world.rank(1).receive(world.rank(0).id(), {});
    world.run_for(2s + seed * 70ms);
    world.rank(0).send(world.rank(1).id(), {});
    ASSERT_TRUE(world.ends_within(receive, 5s)) << seed;
    EXPECT_EQ(receive.report->cause, Cause::peer_unreachable);
  }
}

TEST(ConnectionProgress, ACutOfTcpAloneFailsWhatWaitsOnAnIdleLink) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    Path world(seed);
    ASSERT_TRUE(world.ends_within(world.transfer(8), 1s));
    const Operation& waiting = seed % 3 == 0
                                   ? world.rank(0).send(world.rank(1).id(), {.length = mebibyte})
                               : seed % 3 == 1 ? world.rank(1).receive(world.rank(0).id(), {})
                                               : world.rank(1).receive(wire::any_peer, {});
    world.run_for(1s + seed * 20ms);
    world.network.drops = [](const Socket&, const Segment&) { return true; };
    ASSERT_TRUE(world.ends_within(waiting, 4900ms)) << seed;
    EXPECT_EQ(waiting.report->cause, Cause::peer_unreachable);
  }
}

TEST(ConnectionProgress, AnIdleLinkIsProbedWithinTheDeadlineInALargeJob) {
  constexpr std::uint16_t machines = 70;
  Simulated world({.machines = machines});
  world.observers.clear();
  std::vector<const Operation*> receives;
  for (std::uint16_t sender = 1; sender < machines; ++sender) {
    receives.push_back(&world.rank(0).receive(world.rank(sender).id(), {}));
    world.run_for(20ms);
  }
  const auto have_ended = [&] { return std::ranges::count_if(receives, &Operation::done); };
  const auto cut = [](const Socket&, const Segment&) { return true; };
  world.run_for(1s);
  world.network.drops = cut;
  world.run_for(2s);
  world.network.drops = {};
  world.run_for(5s);
  EXPECT_EQ(have_ended(), 0);
  world.network.drops = cut;
  world.run_for(4900ms);
  EXPECT_EQ(have_ended(), std::ssize(receives));
}

TEST(ConnectionProgress, AConnectionGetsTenRoundTripsToMendALoss) {
  Path world(1, {.latency = 100ms});
  const auto dials = [&] {
    return world.network.traffic(0).dials + world.network.traffic(1).dials;
  };
  ASSERT_TRUE(world.ends_within(world.transfer(8), 3s));
  world.run_for(1s);
  const std::uint64_t dials_at_first = dials();
  world.network.drops = [](const Socket&, const Segment&) { return true; };
  const Operation& send = world.transfer(8);
  world.run_for(1700ms);
  EXPECT_EQ(dials(), dials_at_first);
  EXPECT_TRUE(world.ends_within(send, 3300ms) && !send.succeeded());
}

TEST(ConnectionProgress, ABlockOnALongLinkSurvivesAHarmlessCut) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Path world(seed, {.latency = 100ms + seed % 3 * 25ms});
    const Operation& send = world.transfer(8 * mebibyte);
    world.run_for(1500ms + seed * 30ms);
    Outage* cut = seed % 2 == 0 ? &world.cut({0}) : nullptr;
    world.network.drops = [](const Socket&, const Segment&) { return true; };
    world.run_for(2s);
    world.network.drops = {};
    if (cut != nullptr) world.heal(*cut);
    EXPECT_TRUE(world.ends_within(send, 30s) && send.succeeded()) << seed;
  }
}

TEST(ConnectionProgress, HarmlessCutsInARowLoseNobodyOnALongLink) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    Path world(seed, {.latency = 25ms + seed % 4 * 25ms});
    ASSERT_TRUE(world.ends_within(world.transfer(8), 3s));
    const Operation& receive = world.rank(1).receive(world.rank(0).id(), {});
    world.run_for(1s + seed * 7ms);
    for (int count = 0; count < 10; ++count) {
      Outage& cut = world.cut({0});
      world.run_for(world.random().between(1s, 2s));
      world.heal(cut);
      world.run_for(550ms);
    }
    world.rank(0).send(world.rank(1).id(), {});
    EXPECT_TRUE(world.ends_within(receive, 5s) && receive.succeeded()) << seed;
  }
}

/// What the stream sends is lost for a while, and one other large packet in eight passes.
TEST(ConnectionProgress, AStreamThatLosesOutAtAFullQueueIsNotGivenUp) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Path world(seed);
    ASSERT_TRUE(world.ends_within(world.transfer(8), 1s));
    int large_packets = 0;
    world.network.drops = [&](const Socket& socket, const Segment& segment) {
      return socket.site == 0 && segment.kind == Segment::Kind::frames &&
             (socket.station != nullptr || ++large_packets % 8 != 0);
    };
    const Operation& send = world.transfer(4000);
    EXPECT_FALSE(world.ends_within(send, 9s)) << seed;
    world.network.drops = {};
    EXPECT_TRUE(world.ends_within(send, 4s) && send.succeeded()) << seed;
  }
}

TEST(ConnectionProgress, APathThatPassesOnlyKnocksEndsInAnError) {
  Path world(1);
  world.network.drops = [](const Socket& socket, const Segment& segment) {
    return socket.station != nullptr && segment.kind == Segment::Kind::frames;
  };
  const Operation& send = world.transfer(8);
  EXPECT_TRUE(world.ends_within(send, 16s) && !send.succeeded());
}

TEST(ConnectionProgress, SoDoesOneThatIsAlsoCutAgainAndAgain) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Path world(seed);
    world.network.drops = [](const Socket& socket, const Segment& segment) {
      return socket.station != nullptr && segment.kind == Segment::Kind::frames;
    };
    const Operation& send = world.transfer(8);
    for (int count = 0; count < 10; ++count) {
      world.run_for(3s);
      Outage& cut = world.cut({0});
      world.run_for(1300ms);
      world.heal(cut);
    }
    EXPECT_TRUE(world.ends_within(send, 3s) && !send.succeeded()) << seed;
  }
}

TEST(ConnectionProgress, AFirewallForTheDialsOfOneEndGivesErrorsInTime) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Path world(seed);
    ASSERT_TRUE(world.ends_within(world.transfer(8), 1s));
    world.run_for(1s);
    const bool first_dials =
        world.agent(0).agent_id().incarnation < world.agent(1).agent_id().incarnation;
    const Site dialler = first_dials ? 0 : 1;
    // Only the other end's knocks pass.
    world.network.drops = [&](const Socket& socket, const Segment& segment) {
      const bool is_knock = socket.station == nullptr;
      return !is_knock || (socket.site == dialler && segment.kind == Segment::Kind::frames);
    };
    const Operation& send = world.rank(1 - dialler).send(world.rank(dialler).id(), {});
    EXPECT_TRUE(world.ends_within(send, 4900ms) && !send.succeeded()) << seed;
  }
}

TEST(ConnectionProgress, AParkedLinkStaysClosedUntilEitherEndHasAUseForIt) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Simulated world({.machines = 2, .seed = seed});
    const auto connections = [&] {
      return world.agent(0).engine().statistics().connected_machines +
             world.agent(1).engine().statistics().connected_machines;
    };
    world.talk(world.rank(0), world.rank(1));
    for (const std::uint64_t length : {std::uint64_t{8}, 20 * kibibyte, 2 * mebibyte}) {
      // A closed connection may lose its last frame, and then the other end makes a new one.
      for (int count = 0; count < 4; ++count) {
        world.run_for(1s);
        world.agent(seed % 2).park_idle_links();
      }
      world.run_for(10s);
      EXPECT_EQ(connections(), 0) << seed;
      Process& sender = world.rank(seed / 2 % 2);
      Process& receiver = world.rank(1 - seed / 2 % 2);
      const Operation& send = sender.send(receiver.id(), {.length = length});
      world.run_for(200ms);
      world.agent(seed % 2).park_idle_links();
      world.run_for(20ms);
      EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.length = length})), Cause::none);
      EXPECT_EQ(world.outcome(send), Cause::none) << seed;
    }
  }
}

TEST(ConnectionProgress, ParkingMakesRoomForEveryLinkThatWaits) {
  constexpr int linked = 12;
  constexpr int waiting = 8;
  Simulated world({.machines = 1 + linked + waiting});
  const auto connections = [&] { return world.agent(0).engine().statistics().connected_machines; };
  world.run_for(1s);
  for (int count = 0; count < 20; ++count) {
    world.agent(0).park_idle_links();
    world.run_for(100ms);
  }
  ASSERT_EQ(connections(), 0);
  for (int peer = 1; peer <= linked; ++peer) world.talk(world.rank(0), world.rank(peer));
  world.run_for(1s);
  world.network.drops = [](const Socket&, const Segment&) { return true; };
  for (int peer = linked + 1; peer <= linked + waiting; ++peer)
    world.rank(0).send(world.rank(peer).id(), {.length = 8});
  world.run_for(100ms);
  ASSERT_EQ(connections(), linked);
  world.agent(0).park_idle_links();
  EXPECT_LE(connections(), linked - waiting);
}

TEST(ConnectionProgress, ACutOfTcpAloneFailsWhatWaitsOnAParkedLink) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Path world(seed);
    ASSERT_TRUE(world.ends_within(world.transfer(8), 1s));
    const Operation& receive = world.rank(1).receive(world.rank(0).id(), {});
    for (int count = 0; count < 100; ++count) {
      world.run_for(70ms);
      world.agent(seed % 2).park_idle_links();
    }
    EXPECT_FALSE(receive.done()) << seed;
    world.network.drops = [](const Socket&, const Segment&) { return true; };
    EXPECT_TRUE(world.ends_within(receive, 4900ms)) << seed;
  }
}

TEST(ConnectionProgress, AReceiverHearsAtOnceThatItsSenderHasGivenUp) {
  constexpr Duration latency = 150ms;
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Path world(seed, {.latency = latency});
    ASSERT_TRUE(world.ends_within(world.transfer(8), 3s));
    world.run_for(3s + seed * 30ms);
    // The receiver's probes pass, so it has no stall of its own.
    world.network.drops = [](const Socket& socket, const Segment& segment) {
      return socket.site == 0 && segment.kind == Segment::Kind::frames;
    };
    const Operation& receive = world.rank(1).receive(world.rank(0).id(), {.length = 30000});
    ASSERT_TRUE(world.ends_within(world.rank(0).send(world.rank(1).id(), {.length = 30000}), 5s));
    EXPECT_TRUE(world.ends_within(receive, latency + 20ms)) << seed;
  }
}

TEST(ConnectionProgress, AFirstMessageFindsTheLullsBetweenCuts) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    for (const Duration length : {100ms, 400ms}) {
      Simulated world({.machines = 2, .seed = seed});
      world.run_for(1s + seed * 10ms);
      const Operation* send = nullptr;
      for (int count = 0; count < 2; ++count) {
        Outage& cut = world.cut({0});
        world.run_for(20ms);
        if (send == nullptr) send = &world.rank(0).send(world.rank(1).id(), {});
        world.run_for(length - 20ms);
        world.heal(cut);
        world.run_for(1s - length);
      }
      EXPECT_TRUE(send->succeeded()) << seed;
    }
  }
}

TEST(ConnectionProgress, AFrameOrSliceThatTakesSecondsIsNoStall) {
  for (const std::uint64_t length : {8 * kibibyte, 200 * kibibyte, 600 * kibibyte}) {
    Path world(1, {.segment_bytes = kibibyte});
    ASSERT_TRUE(world.ends_within(world.transfer(8), 1s));
    // Each connection gets a 25th of its transfer through in 200 ms.
    const Instant start = world.timeline.now();
    world.network.drops = [&](const Socket& socket, const Segment&) {
      return socket.delivered_bytes > 3000 + length * ((world.timeline.now() - start) / 1ms) / 5000;
    };
    const Operation& send = world.transfer(length);
    EXPECT_TRUE(world.ends_within(send, 8s) && send.succeeded()) << length;
  }
}

TEST(ConnectionProgress, BlocksComeInTheStreamIfEitherEndLacksLanes) {
  for (const Site site : {0, 1}) {
    for (const Duration lead : {0ms, 1ms, 3ms}) {
      Simulated world({.machines = 2});
      Process& near = world.rank(0);
      Process& far = world.rank(1);
      world.talk(near, far);
      constexpr std::uint64_t length = 4 * mebibyte;
      Region* region = far.expose(length).region;
      world.run_for(10ms);
      const std::array operations{
          &far.receive(near.id(), {.length = length}), &near.send(far.id(), {.length = length}),
          &near.access(far.id(), region, {.length = length}),
          &near.access(far.id(), region, {.mode = wire::AccessMode::write, .length = length})};
      world.run_for(lead);
      world.agent(site).do_without_lanes(true);
      // Slices that were asked for earlier still come on their lanes.
      world.network.drops = [&](const Socket&, const Segment& segment) {
        return lead == 0ms && is_piece(segment);
      };
      for (const Operation* operation : operations)
        EXPECT_EQ(world.outcome(*operation), Cause::none) << site << " " << lead / 1ms;
    }
  }
}

TEST(ConnectionProgress, LanesThatAllDieHalfWayEndInAnError) {
  Path world(1, {.segment_bytes = kibibyte});
  world.network.drops = [](const Socket& socket, const Segment& segment) {
    return is_piece(segment) && socket.delivered_bytes > 10 * kibibyte;
  };
  const Operation& send = world.transfer(mebibyte);
  EXPECT_TRUE(world.ends_within(send, 40s) && !send.succeeded());
}

}  // namespace
}  // namespace orrery::sim
