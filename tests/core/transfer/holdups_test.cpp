// A rank is held up while a copy of its memory waits for a slow page. What it sends is in that
// memory only if the send pool was full.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using wire::AccessMode;

constexpr Duration slow = 6s;

/// The parameter is the number of the slow rank's peer: of its own machine, or of the other.
class HeldUp : public testing::TestWithParam<std::size_t> {
 protected:
  HeldUp() {
    world.meets = {late_transfers_in_holdups};
    world.talk(peer, rank);
    world.talk(rank, peer);
  }

  Region& expose(Process& owner) {
    Operation& exposing = owner.expose(64 * kibibyte);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    return *exposing.region;
  }
  void hold_up(std::size_t spared = 0) { rank.agent().hold_up(rank, slow, spared); }
  /// The same for an eager payload, which the rank's progress thread copies.
  void hold_up_library() { rank.library().hold_up(slow); }

  /// Lets it run while every copy of the rank's memory takes 20 ms.
  Cause outcome_while_always_slow(const Operation& operation) {
    const auto has_ended = [&] {
      rank.agent().hold_up(rank, 20ms);
      return operation.done();
    };
    return world.run_until(has_ended, 5s) ? operation.report->cause : Cause::timed_out;
  }

  void expect_others_to_be_served() {
    Region& region = expose(bystander);
    EXPECT_EQ(world.outcome(peer.access(bystander.id(), &region, {}), 10ms), Cause::none);
    EXPECT_EQ(world.outcome(peer.send(bystander.id(), {}), 10ms), Cause::none);
  }
  void expect_late_success(const std::vector<const Operation*>& operations) {
    world.run_for(slow / 2);
    for (const Operation* operation : operations) EXPECT_FALSE(operation->done());
    expect_others_to_be_served();
    for (const Operation* operation : operations) EXPECT_EQ(world.outcome(*operation), Cause::none);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 3}};
  Process& rank = world.rank(0);
  Process& bystander = world.rank(1);
  Process& peer = world.rank(GetParam());
};

TEST_P(HeldUp, AccessesToItWaitAndApplyOnce) {
  Region& region = expose(rank);
  const std::array modes{AccessMode::read, AccessMode::write, AccessMode::fetch_add};
  for (std::size_t spared = 0; spared < 4; ++spared) {
    hold_up(spared);
    std::vector<const Operation*> accesses;
    for (std::size_t index = 0; index < 300; ++index)
      accesses.push_back(&peer.access(rank.id(), &region, {modes[index % 3], 8 * (index % 5)}));
    expect_late_success({accesses.begin() + 2, accesses.end()});
  }
}

TEST_P(HeldUp, EagerMessagesToItDoNotWaitForAStuckAccess) {
  Region& region = expose(rank);
  hold_up();
  peer.access(rank.id(), &region, {});
  world.run_for(10ms);
  peer.send(rank.id(), {.length = 12 * kibibyte, .protocol = Protocol::eager});
  EXPECT_EQ(world.outcome(rank.receive(peer.id(), {.length = 12 * kibibyte}), 10ms), Cause::none);
}

TEST_P(HeldUp, ItsWritesWait) {
  Region& region = expose(peer);
  hold_up();
  std::vector<const Operation*> writes;
  for (std::size_t index = 0; index < 100; ++index)
    writes.push_back(&rank.access(
        peer.id(), &region, {.mode = AccessMode::write, .offset = 8 * index, .pooled = false}));
  expect_late_success(writes);
}

TEST_P(HeldUp, MessagesToAndFromItWaitAndKeepTheirOrder) {
  for (const Protocol protocol : {Protocol::automatic, Protocol::eager, Protocol::pipeline}) {
    for (const bool inward : {true, false}) {
      Process& sender = inward ? peer : rank;
      Process& receiver = inward ? rank : peer;
      // A payload that the agent collects goes through the ring, and one that it fetches does not.
      hold_up();
      if (inward) hold_up_library();
      std::vector<const Operation*> receives;
      for (const std::uint64_t length : {12 * kibibyte, 8UL, 20 * kibibyte}) {
        receives.push_back(&receiver.receive(sender.id(), {.length = length}));
        sender.send(receiver.id(), {.length = length, .protocol = protocol, .pooled = false});
      }
      expect_late_success({receives.front(), receives.back()});
    }
  }
}

/// So much waits to be stored that the agent fetches no more.
TEST_P(HeldUp, AReceiveThatWaitsForItsTurnFailsWhenItsSenderLeaves) {
  constexpr std::uint64_t length = 16 * kibibyte;
  const auto transfer_from = [&](Process& sender) {
    sender.send(rank.id(), {.length = length, .protocol = Protocol::pipeline});
    const Operation* receive = &rank.receive(sender.id(), {.length = length});
    world.run_for(5ms);
    return receive;
  };
  hold_up();
  for (std::uint64_t sent = 0; sent < 2 * mebibyte; sent += length) transfer_from(bystander);
  const Operation* last = transfer_from(peer);
  peer.leave();
  EXPECT_EQ(world.outcome(*last, 1s), Cause::message_withdrawn);
  world.run_for(slow);
}

TEST_P(HeldUp, AnEagerSendStillNeedsNoReceive) {
  hold_up();
  expect_late_success({&rank.send(
      peer.id(), {.length = 12 * kibibyte, .protocol = Protocol::eager, .pooled = false})});
}

TEST_P(HeldUp, AWithdrawalWaitsForTheWriteThatIsUnderWay) {
  Region& region = expose(rank);
  hold_up();
  const Operation& write = peer.access(rank.id(), &region, {AccessMode::write});
  world.run_for(10ms);
  expect_late_success({&write, &rank.withdraw(region)});
}

TEST_P(HeldUp, ItsDeathIsNotHeldUp) {
  Region& region = expose(rank);
  hold_up();
  const std::array reads{&peer.access(rank.id(), &region, {}),
                         &peer.access(rank.id(), &region, {})};
  world.run_for(10ms);
  world.kill(rank);
  for (const Operation* read : reads) EXPECT_EQ(world.outcome(*read, 1s), Cause::peer_died);
  world.run_for(slow);
  EXPECT_TRUE(rank.released);
}

TEST_P(HeldUp, NorIsTheErrorOfAReceiveWhoseFetchIsStuckInIt) {
  rank.agent().hold_up(rank, 2 * slow);
  rank.send(peer.id(), {.length = kibibyte, .protocol = Protocol::pipeline, .pooled = false});
  const Operation& receive = peer.receive(rank.id(), {.length = kibibyte});
  world.run_for(10ms);
  ASSERT_EQ(rank.holdups.size(), 1U);
  world.kill(rank);
  EXPECT_NE(world.outcome(receive, 100ms), Cause::timed_out);
}

TEST_P(HeldUp, ItStaysStoppedUntilAFailedAtomicHasLanded) {
  Region& region = expose(rank);
  hold_up(1);
  const Operation& atomic = peer.access(rank.id(), &region, {AccessMode::fetch_add});
  world.run_for(10ms);
  world.stop(rank);
  EXPECT_EQ(world.outcome(atomic), Cause::peer_stopped);
  world.resume(rank);
  world.run_for(1s);
  EXPECT_EQ(peer.reports.back().change, PeerChange::lost);
  world.run_for(slow);
  EXPECT_EQ(peer.reports.back().change, PeerChange::resumed);
}

TEST_P(HeldUp, ItsMessageStallsNoOtherToTheSameReceiver) {
  hold_up();
  const Operation& send = rank.send(
      peer.id(), {.length = 200 * kibibyte, .protocol = Protocol::eager, .pooled = false});
  world.run_for(10ms);
  EXPECT_EQ(world.outcome(bystander.send(peer.id(), {}), 10ms), Cause::none);
  expect_late_success({&send});
}

TEST_P(HeldUp, ItsAtomicDelaysNoneOnOtherMemory) {
  Region& region = expose(rank);
  Region& other = expose(bystander);
  const std::uint64_t same_place = (region.memory.address - other.memory.address) % page_bytes;
  hold_up(1);
  peer.access(rank.id(), &region, {AccessMode::swap});
  world.run_for(10ms);
  EXPECT_EQ(
      world.outcome(peer.access(bystander.id(), &other, {AccessMode::swap, same_place}), 10ms),
      Cause::none);
}

constexpr Message long_message{.length = 12 * kibibyte, .protocol = Protocol::eager};
constexpr Message unpooled_message{
    .length = long_message.length, .protocol = Protocol::eager, .pooled = false};
constexpr Wanted good_buffer{.length = long_message.length};
constexpr Wanted bad_buffer{.length = long_message.length, .unmapped = true};

TEST_P(HeldUp, ABadBufferLeavesAKeptMessageToTheNextReceive) {
  ASSERT_EQ(world.outcome(peer.send(rank.id(), long_message)), Cause::none);
  hold_up_library();
  const std::array bad{&rank.receive(peer.id(), bad_buffer), &rank.receive(peer.id(), bad_buffer)};
  expect_late_success({&rank.receive(peer.id(), good_buffer)});
  for (const Operation* receive : bad) EXPECT_EQ(world.outcome(*receive), Cause::bad_buffer);
}

TEST_P(HeldUp, ABadBufferLeavesAClaimItsMessage) {
  ASSERT_EQ(world.outcome(peer.send(rank.id(), long_message)), Cause::none);
  Operation& claim = rank.receive(peer.id(), {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);
  hold_up_library();
  EXPECT_EQ(world.outcome(rank.try_claimed(claim, long_message.length, true), 2 * slow),
            Cause::bad_buffer);
  hold_up_library();
  expect_late_success({&rank.try_claimed(claim, long_message.length)});
}

TEST_P(HeldUp, ABadBufferLeavesAnArrivingMessageToTheNextReceive) {
  rank.receive(peer.id(), {.mode = wire::ReceiveMode::peek});
  const Operation& receive = rank.receive(peer.id(), bad_buffer);
  hold_up_library();
  EXPECT_EQ(world.outcome(peer.send(rank.id(), long_message), 10ms), Cause::none);
  EXPECT_EQ(world.outcome(receive, 2 * slow), Cause::bad_buffer);
  EXPECT_EQ(world.outcome(rank.receive(peer.id(), good_buffer)), Cause::none);
}

TEST_P(HeldUp, AShortBadBufferLeavesALongMessage) {
  ASSERT_EQ(world.outcome(peer.send(rank.id(), long_message)), Cause::none);
  hold_up_library();
  EXPECT_EQ(world.outcome(rank.receive(peer.id(), {.unmapped = true}), 2 * slow),
            Cause::bad_buffer);
  EXPECT_EQ(world.outcome(rank.receive(peer.id(), good_buffer)), Cause::none);
}

TEST_P(HeldUp, ACancelBehindALongCopyDeniesNoMessageThatHasArrivedAndTakesNoLaterOne) {
  using enum wire::ReceiveMode;
  for (const Message& message : {long_message, {.tag = {1}}, {.tag = {1}}})
    ASSERT_EQ(world.outcome(peer.send(rank.id(), message)), Cause::none);
  hold_up_library();
  rank.receive(peer.id(), good_buffer);
  const auto cancelled = [&](const Wanted& wanted) {
    Operation& receive = rank.receive(peer.id(), wanted);
    rank.cancel(receive);
    return &receive;
  };
  EXPECT_EQ(world.outcome(*cancelled(good_buffer), 10ms), Cause::cancelled);
  const std::array lucky{cancelled({.tag = {1}, .mode = peek}),
                         cancelled({.tag = {1}, .mode = claim}), cancelled({.tag = {1}})};
  const Operation* one_too_many = cancelled({.tag = {1}});
  peer.send(rank.id(), {.tag = {1}});
  for (const Operation* each : lucky) EXPECT_EQ(world.outcome(*each, 2 * slow), Cause::none);
  EXPECT_EQ(world.outcome(*one_too_many), Cause::cancelled);
}

/// Such a message is used up at its match.
TEST_P(HeldUp, NoSynchronousSendSucceedsIntoABadBuffer) {
  const Operation& receive = rank.receive(peer.id(), bad_buffer);
  hold_up_library();
  Message message = long_message;
  message.synchronous = true;
  EXPECT_EQ(world.outcome(peer.send(rank.id(), message), 2 * slow), Cause::cancelled);
  EXPECT_EQ(world.outcome(receive), Cause::bad_buffer);
}

TEST_P(HeldUp, WhatItHasPooledGoesOutMeanwhile) {
  Region& region = expose(rank);
  Region& remote = expose(peer);
  hold_up();
  const Operation& read = peer.access(rank.id(), &region, {});
  world.run_for(10ms);
  EXPECT_EQ(world.outcome(rank.send(peer.id(), long_message), 10ms), Cause::none);
  EXPECT_EQ(world.outcome(rank.access(peer.id(), &remote, {AccessMode::write}), 10ms), Cause::none);
  expect_late_success({&read});
}

TEST_P(HeldUp, ALongCopyStallsOnlyItsOwnContext) {
  const Operation& tried = rank.receive(peer.id(), good_buffer);
  hold_up_library();
  peer.send(rank.id(), long_message);
  const Operation& second = peer.send(rank.id(), {});
  peer.send(rank.id(), {.context = {1}});
  world.run_for(10ms);
  EXPECT_EQ(world.outcome(rank.receive(peer.id(), {.context = {1}}), 10ms), Cause::none);
  const Operation& probe =
      rank.receive(peer.id(), {.mode = wire::ReceiveMode::peek, .waits = false});
  const Operation& next = rank.receive(wire::any_peer, {});
  const Operation& too_many = rank.receive(peer.id(), {.waits = false});
  expect_late_success({&tried, &probe, &next});
  EXPECT_EQ(probe.report->value, second.number);
  EXPECT_EQ(next.report->value, second.number);
  EXPECT_EQ(world.outcome(too_many), Cause::no_message);
}

TEST_P(HeldUp, WhatWaitsForItsMemoryIsBounded) {
  Region& region = expose(rank);
  hold_up();
  std::vector<const Operation*> writes;
  for (std::size_t index = 0; index < 4000; ++index)
    writes.push_back(
        &peer.access(rank.id(), &region, {AccessMode::write, 8 * index, 4 * kibibyte}));
  world.run_for(1s);
  const core::CopyQueue& copies = rank.agent().engine().endpoints().copies();
  EXPECT_LT(copies.bytes_of_accesses(rank.endpoint(), peer.id()), 3 * mebibyte);
  expect_late_success(writes);
}

TEST_P(HeldUp, AccessesThatWaitAtTheirOriginEndWithItsLink) {
  Region& region = expose(rank);
  hold_up();
  std::vector<const Operation*> writes;
  for (std::size_t index = 0; index < 1000; ++index)
    writes.push_back(
        &peer.access(rank.id(), &region, {AccessMode::write, 8 * index, 4 * kibibyte}));
  world.run_for(100ms);
  world.crash(0, false);
  world.run_for(5s);
  if (!peer.agent().alive()) return;
  EXPECT_TRUE(std::ranges::all_of(writes, &Operation::done));
  EXPECT_EQ(peer.agent().engine().operations_under_way(), 0U);
}

TEST_P(HeldUp, AnAtomicWhoseWordWasBusyIsNotRetriedAfterItsOriginsDeath) {
  rank.shares_memory = bystander.shares_memory = true;
  Region& region = expose(rank);
  Region& other = expose(bystander);
  const std::uint64_t same_place = (region.memory.address - other.memory.address) % page_bytes;
  const ByteView word = bystander.memory.bytes(other.memory.part(same_place, 8));
  const std::vector before(word.begin(), word.end());
  rank.agent().hold_up(rank, 2s);
  world.rank(4).access(rank.id(), &region, {AccessMode::swap});
  world.run_for(10ms);
  // The two share a batch, which is in flight when their origin dies.
  bystander.agent().hold_up(bystander, 1s);
  world.pause(0);
  peer.access(bystander.id(), &other, {AccessMode::swap, same_place});
  peer.access(bystander.id(), &other, {AccessMode::swap, same_place + 8});
  world.run_for(10ms);
  world.wake(rank.agent());
  world.run_for(10ms);
  world.kill(peer);
  world.run_for(3s);
  EXPECT_TRUE(std::ranges::equal(word, before));
}

TEST_P(HeldUp, ItsFetchedMessagesTakeNoWindowFromItsNeighbours) {
  constexpr Message fetched{
      .length = 60 * kibibyte, .protocol = Protocol::pipeline, .pooled = false};
  hold_up();
  std::vector<const Operation*> receives;
  for (int count = 0; count < 40; ++count) {
    rank.send(peer.id(), fetched);
    receives.push_back(&peer.receive(rank.id(), {.length = fetched.length}));
  }
  world.run_for(100ms);
  bystander.send(peer.id(), fetched);
  EXPECT_EQ(world.outcome(peer.receive(bystander.id(), {.length = fetched.length}), 10ms),
            Cause::none);
  expect_late_success(receives);
}

TEST_P(HeldUp, AnAtomicOnWhatMayBeTheSameWordWaitsAndOthersPassIt) {
  rank.shares_memory = bystander.shares_memory = true;
  Region& region = expose(rank);
  Region& other = expose(bystander);
  const std::uint64_t same_place = (region.memory.address - other.memory.address) % page_bytes;
  hold_up(1);
  const Operation& stuck = peer.access(rank.id(), &region, {AccessMode::swap});
  world.run_for(10ms);
  const Operation& waiting = peer.access(bystander.id(), &other, {AccessMode::swap, same_place});
  // This tells the checks that the slow page is its own too.
  bystander.holdups.emplace_back(world.now(), world.now() + slow);
  expect_late_success({&stuck, &waiting});
}

TEST_P(HeldUp, AReceiveWhoseSenderIsLostMeanwhileTakesNoOtherMessage) {
  world.meets.insert(late_errors_in_holdups);
  rank.enroll(bystander.id(), {});
  ASSERT_EQ(world.outcome(peer.send(rank.id(), long_message)), Cause::none);
  ASSERT_EQ(world.outcome(bystander.send(rank.id(), {})), Cause::none);
  hold_up_library();
  const Operation& wildcard = rank.receive(wire::any_peer, good_buffer);
  world.kill(peer);
  EXPECT_EQ(world.outcome(wildcard, 2 * slow), Cause::peer_died);
  EXPECT_EQ(world.outcome(rank.receive(bystander.id(), {})), Cause::none);
}

TEST_P(HeldUp, ASlowCopyOfAKeptMessageIsNotMadeAgain) {
  ASSERT_EQ(world.outcome(peer.send(rank.id(), long_message)), Cause::none);
  const std::uint64_t writes = rank.library().copies_begun();
  hold_up_library();
  expect_late_success({&rank.receive(peer.id(), good_buffer)});
  EXPECT_EQ(rank.library().copies_begun(), writes + 1);
}

TEST_P(HeldUp, AccessesToItEndThoughEveryCopyIsSlow) {
  Region& region = expose(rank);
  for (const AccessMode mode : {AccessMode::read, AccessMode::write, AccessMode::fetch_add})
    EXPECT_EQ(outcome_while_always_slow(peer.access(rank.id(), &region, {mode})), Cause::none);
}

TEST_P(HeldUp, ItsWritesAndSendsEndThoughEveryCopyIsSlow) {
  Region& region = expose(peer);
  EXPECT_EQ(outcome_while_always_slow(
                rank.access(peer.id(), &region, {.mode = AccessMode::write, .pooled = false})),
            Cause::none);
  EXPECT_EQ(outcome_while_always_slow(rank.send(peer.id(), unpooled_message)), Cause::none);
  peer.receive(rank.id(), good_buffer);
  peer.receive(rank.id(), good_buffer);
  EXPECT_EQ(
      outcome_while_always_slow(rank.send(
          peer.id(), {.length = 12 * kibibyte, .protocol = Protocol::pipeline, .pooled = false})),
      Cause::none);
}

TEST_P(HeldUp, ItGetsTheErrorsOfOtherPeersInTime) {
  Region& region = expose(rank);
  Region& remote = expose(bystander);
  std::vector operations{&rank.receive(bystander.id(), {.tag = {1}}),
                         &rank.send(bystander.id(), {.synchronous = true})};
  const Operation& message = rank.receive(bystander.id(), {});
  rank.agent().hold_up(rank, 4 * slow);
  peer.access(rank.id(), &region, {AccessMode::write});
  world.run_for(10ms);
  operations.push_back(&rank.receive(wire::any_peer, {.tag = {1}}));
  operations.push_back(&rank.send(bystander.id(), unpooled_message));
  operations.push_back(
      &rank.access(bystander.id(), &remote, {.mode = AccessMode::write, .pooled = false}));
  operations.push_back(&rank.access(bystander.id(), &remote, {.length = 64 * kibibyte}));
  bystander.send(rank.id(), {});
  world.run_for(10ms);
  world.kill(bystander);
  world.run_for(10ms);
  operations.push_back(&rank.send(bystander.id(), {}));
  EXPECT_TRUE(message.succeeded());
  // The read may have succeeded instead, and wait for its bytes to be placed.
  const auto has_failed = [](const Operation* operation) {
    return operation->ended_with(Cause::peer_died);
  };
  EXPECT_GE(std::ranges::count_if(operations, has_failed), 6);
  EXPECT_EQ(rank.standings[bystander.id()].state, Standing::State::lost);
}

TEST_P(HeldUp, ItHearsOfAWritersLossOnlyOnceTheStoreHasLanded) {
  world.meets.insert(late_errors_in_holdups);
  Region& region = expose(rank);
  const Operation& receive = rank.receive(peer.id(), {});
  hold_up();
  peer.access(rank.id(), &region, {AccessMode::write});
  world.run_for(10ms);
  world.kill(peer);
  world.kill(world.rank(5));
  world.run_for(slow / 2);
  EXPECT_EQ(rank.standings[world.rank(5).id()].state, Standing::State::lost);
  EXPECT_EQ(rank.standings[peer.id()].state, Standing::State::good);
  EXPECT_FALSE(receive.done());
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

TEST_P(HeldUp, OnlyTheOperationWhoseBufferIsStuckOutlastsItsPeer) {
  world.meets.insert(late_errors_in_holdups);
  const Operation& stuck = rank.receive(peer.id(), good_buffer);
  const Operation& other = rank.receive(peer.id(), {.tag = {1}});
  hold_up_library();
  peer.send(rank.id(), long_message);
  world.run_for(10ms);
  world.kill(peer);
  EXPECT_EQ(world.outcome(other, 1s), Cause::peer_died);
  world.run_for(slow / 2);
  EXPECT_FALSE(stuck.done());
  EXPECT_EQ(world.outcome(stuck), Cause::peer_died);
}

TEST_P(HeldUp, ItWithdrawsOtherRegionsAndCancelsAtOnce) {
  Region& region = expose(rank);
  Region& other = expose(rank);
  Operation& receive = rank.receive(peer.id(), {});
  hold_up();
  peer.access(rank.id(), &region, {AccessMode::write});
  world.run_for(10ms);
  const Operation& withdrawal = rank.withdraw(region);
  rank.cancel(receive);
  EXPECT_EQ(world.outcome(rank.withdraw(other), 10ms), Cause::none);
  EXPECT_EQ(world.outcome(receive, 10ms), Cause::cancelled);
  expect_late_success({&withdrawal});
}

INSTANTIATE_TEST_SUITE_P(Holdups, HeldUp, testing::Values(2, 3));

void expect_blocks_after_long_refusal(Simulated& world) {
  Process& source = world.rank(0);
  Process& target = world.rank(1);
  source.agent().hold_up(source, 60s, 0, Agent::Slow::sending_lane);
  std::vector<const Operation*> receives;
  for (int count = 0; count < 3; ++count) source.send(target.id(), {.length = mebibyte});
  for (int count = 0; count < 3; ++count) {
    receives.push_back(&target.receive(source.id(), {.length = mebibyte}));
    world.run_for(70ms);
  }
  for (const Operation* receive : receives) EXPECT_EQ(world.outcome(*receive, 70s), Cause::none);
}

TEST(Holdups, ASourceThatRefusesForLongCostsNoLongLink) {
  for (const Duration latency : {20ms, 30ms, 60ms}) {
    Simulated world({.machines = 2, .network = {.latency = latency}});
    world.talk(world.rank(0), world.rank(1));
    // All that doesn't overlap the holdup is timed. These sockets are too small for such a link, so
    // no block is in time, with or without a holdup. The next test times the blocks.
    world.progress.conclude(false);
    std::erase(world.observers, &world.progress);
    expect_blocks_after_long_refusal(world);
  }
}

TEST(Holdups, BlocksOnALongLinkAreInTimeAfterALongRefusal) {
  for (const Duration latency : {20ms, 30ms, 60ms}) {
    Simulated world(
        {.machines = 2, .network = {.latency = latency, .socket_bytes = 16 * mebibyte}});
    world.meets = {late_transfers_in_holdups};
    world.talk(world.rank(0), world.rank(1));
    expect_blocks_after_long_refusal(world);
  }
}

/// Three confirmed messages are set aside in a cut, which has healed. Only the loss is
/// acknowledged.
class SetAside : public testing::Test {
 protected:
  SetAside() {
    for (const Message& message : {Message{}, long_message, long_message})
      sends.push_back(&sender.send(receiver.id(), message));
    world.run_for(1s);
    Outage& cut = world.cut({0});
    world.run_for(6s);
    world.heal(cut);
    world.run_for(3s);
    for (const wire::PeerReport& report : std::vector(receiver.reports)) {
      if (report.change == PeerChange::lost) receiver.acknowledge(report);
    }
  }

  const Operation& post(Wanted wanted) { return receiver.receive(wire::any_peer, wanted); }
  void resume_slowly(std::size_t spared) {
    receiver.library().hold_up(slow, spared);
    catch_up(receiver);
    world.run_for(10ms);
    ASSERT_EQ(receiver.holdups.size(), 1U);
  }
  void expect_message(const Operation& receive, std::size_t index) {
    ASSERT_EQ(world.outcome(receive, 2 * slow), Cause::none);
    EXPECT_EQ(receive.report->value, sends[index]->number);
  }

  Simulated world{{.machines = 2}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  std::vector<const Operation*> sends;
};

TEST_F(SetAside, ASlowAndBadBufferLeavesItsMessageToTheNextWildcard) {
  world.meets = {late_transfers_in_holdups};
  const std::array receives{&post({}), &post(bad_buffer), &post(good_buffer), &post(good_buffer)};
  resume_slowly(1);
  EXPECT_EQ(world.outcome(*receives[1], 2 * slow), Cause::bad_buffer);
  expect_message(*receives[2], 1);
  expect_message(*receives[3], 2);
}

TEST_F(SetAside, SoDoesABadBufferBehindASlowOne) {
  world.meets = {late_transfers_in_holdups};
  const std::array receives{&post({}), &post(bad_buffer), &post(good_buffer), &post(good_buffer)};
  resume_slowly(0);
  EXPECT_EQ(world.outcome(*receives[1], 2 * slow), Cause::bad_buffer);
  expect_message(*receives[2], 1);
  expect_message(*receives[3], 2);
}

TEST_F(SetAside, ASecondLossInTheHoldupFailsTheWildcardsAndKeepsTheMessages) {
  const std::array receives{&post({}), &post(good_buffer), &post(good_buffer)};
  resume_slowly(1);
  Outage& cut = world.cut({0});
  EXPECT_EQ(world.outcome(*receives[1], 2 * slow), Cause::peer_unreachable);
  EXPECT_EQ(world.outcome(*receives[2]), Cause::peer_unreachable);
  world.heal(cut);
  world.run_for(3s);
  catch_up(receiver);
  expect_message(post(good_buffer), 1);
  expect_message(post(good_buffer), 2);
}

TEST(Holdups, ASendFailsInTimeThoughItsReceiverLeavesWithAStrandedSlice) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  world.talk(world.rank(1), receiver);
  receiver.agent().hold_up(receiver, 2 * slow, 0, Agent::Slow::lane);
  const Operation& send = world.rank(1).send(receiver.id(), {.length = 4 * mebibyte});
  receiver.receive(world.rank(1).id(), {.length = 4 * mebibyte});
  world.run_for(100ms);
  receiver.leave();
  EXPECT_EQ(world.outcome(send, 100ms), Cause::peer_left);
  receiver.agent().end_holdup(receiver);
  world.run_for(1s);
}

TEST(Holdups, APipelinedReadEndsThoughEveryCopyIsSlow) {
  Simulated world({.machines = 2, .settings = {.protocol = Protocol::pipeline}});
  Process& owner = world.rank(0);
  Operation& exposing = owner.expose(64 * kibibyte);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  const Operation& read = world.rank(1).access(owner.id(), exposing.region, {});
  const auto has_ended = [&] {
    owner.agent().hold_up(owner, 20ms);
    return read.done();
  };
  EXPECT_TRUE(world.run_until(has_ended, 5s) && read.succeeded());
}

TEST(Holdups, AnErrorWhoseEventHasPassedDoesNotWaitForItsPeersStore) {
  Simulated world({.machines = 2});
  Process& target = world.rank(0);
  Process& origin = world.rank(1);
  Operation& exposing = target.expose(page_bytes);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  Outage& cut = world.cut({0});
  ASSERT_EQ(world.outcome(target.receive(origin.id(), {})), Cause::peer_unreachable);
  world.run_for(2s);
  world.heal(cut);
  world.run_for(3s);
  catch_up(origin);
  target.agent().hold_up(target, slow);
  origin.access(target.id(), exposing.region, {AccessMode::write});
  world.run_for(10ms);
  ASSERT_EQ(target.holdups.size(), 1U);
  EXPECT_EQ(world.outcome(target.receive(origin.id(), {}), 10ms), Cause::peer_returned);
  target.agent().end_holdup(target);
}

/// A rank whose write is stuck is about to leave, of which its target gets no event.
class StuckLeaver : public testing::Test {
 protected:
  StuckLeaver() {
    world.meets = {late_errors_in_holdups, late_transfers_in_holdups};
    const Operation& exposing = target.expose(page_bytes);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    region = exposing.region;
    world.talk(origin, target);
  }

  void get_stuck() {
    target.agent().hold_up(target, 3 * slow);
    origin.access(target.id(), region, {AccessMode::write});
    world.run_for(10ms);
    EXPECT_EQ(target.holdups.size(), 1U);
  }
  void leave() {
    origin.leave();
    world.run_for(100ms);
  }
  void expect_only_after_the_store(const Operation& operation, Cause cause) {
    world.run_for(slow);
    EXPECT_FALSE(operation.done());
    target.agent().end_holdup(target);
    EXPECT_EQ(world.outcome(operation), cause);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2}};
  Process& target = world.rank(0);
  Process& origin = world.rank(2);
  Region* region = nullptr;
};

TEST_F(StuckLeaver, ItsMatchedMessageFailsForACutOnlyAfterTheStore) {
  get_stuck();
  const Operation& receive = target.receive(origin.id(), good_buffer);
  origin.send(target.id(), {.length = good_buffer.length, .protocol = Protocol::pipeline});
  world.run_for(10ms);
  leave();
  world.cut({0});
  expect_only_after_the_store(receive, Cause::peer_unreachable);
}

TEST_F(StuckLeaver, ItsAddressIsRefusedForANewAgentOnlyAfterTheStore) {
  get_stuck();
  leave();
  world.crash(1, true);
  world.restart(1, target.agent().current_table(), true);
  world.run_for(3s);
  expect_only_after_the_store(target.resolve(origin), Cause::peer_died);
}

struct Store {
  OneSided request;
  std::size_t spared = 0;
  Agent::Slow slow = Agent::Slow::queue;
};

void PrintTo(const Store& store, std::ostream* out) {
  *out << (store.request.mode == AccessMode::write ? "write of " : "atomic of ")
       << store.request.length;
}

/// A write or atomic from the other machine that gets stuck for longer than a whole fault.
class StuckStore : public testing::TestWithParam<Store> {
 protected:
  StuckStore() {
    Operation& exposing = target.expose(mebibyte);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    region = exposing.region;
    target.agent().hold_up(target, 2 * slow, GetParam().spared, GetParam().slow);
    store = &origin.access(target.id(), region, GetParam().request);
    world.run_for(10ms);
    EXPECT_EQ(target.holdups.size(), 1U);
  }

  Standing::State standing_of(const Process& other) { return origin.standings[other.id()].state; }
  void expect_return_only_after_store(const Operation& leave) {
    world.meets = {late_errors_in_holdups};  // The leave itself waits for the page.
    world.run_for(3s);
    EXPECT_EQ(standing_of(target), Standing::State::lost);
    world.run_for(2 * slow);
    EXPECT_TRUE(leave.done());
    EXPECT_EQ(standing_of(target), Standing::State::returned);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2}};
  Process& target = world.rank(0);
  Process& origin = world.rank(2);
  Region* region = nullptr;
  const Operation* store = nullptr;
};

TEST_P(StuckStore, LandsBeforeItsTargetIsBackFromACut) {
  Outage& cut = world.cut({0});
  EXPECT_EQ(world.outcome(*store), Cause::peer_unreachable);
  world.heal(cut);
  world.run_for(2s);
  EXPECT_EQ(standing_of(world.rank(1)), Standing::State::returned);
  EXPECT_EQ(standing_of(target), Standing::State::lost);
  world.run_for(2 * slow);
  EXPECT_EQ(standing_of(target), Standing::State::returned);
}

TEST_P(StuckStore, LandsBeforeItsTargetIsBackFromAStop) {
  world.stop(target);
  EXPECT_EQ(world.outcome(*store), Cause::peer_stopped);
  world.resume(target);
  world.run_for(2s);
  EXPECT_EQ(standing_of(target), Standing::State::lost);
  world.run_for(2 * slow);
  EXPECT_EQ(standing_of(target), Standing::State::returned);
}

TEST_P(StuckStore, LandsBeforeItsTargetHasLeftAfterACut) {
  Outage& cut = world.cut({0});
  EXPECT_EQ(world.outcome(*store), Cause::peer_unreachable);
  world.heal(cut);
  world.run_for(2s);
  expect_return_only_after_store(target.leave());
}

TEST_P(StuckStore, LandsBeforeItsTargetHasLeftDuringACut) {
  Outage& cut = world.cut({0});
  EXPECT_EQ(world.outcome(*store), Cause::peer_unreachable);
  const Operation& leave = target.leave();
  world.run_for(100ms);
  world.heal(cut);
  expect_return_only_after_store(leave);
}

TEST_P(StuckStore, LandsBeforeItsTargetHasLeftAfterAStop) {
  world.stop(target);
  EXPECT_EQ(world.outcome(*store), Cause::peer_stopped);
  world.resume(target);
  expect_return_only_after_store(target.leave());
}

TEST_P(StuckStore, LandsBeforeItEnds) {
  world.meets = {late_transfers_in_holdups};
  world.run_for(slow);
  EXPECT_FALSE(store->done());
  EXPECT_EQ(world.outcome(*store, 2 * slow), Cause::none);
}

INSTANTIATE_TEST_SUITE_P(
    Holdups, StuckStore,
    testing::Values(Store{{AccessMode::fetch_add}, 1}, Store{{AccessMode::write}},
                    Store{{AccessMode::write, 0, mebibyte}, 1, Agent::Slow::lane}));

/// A write whose lane is stuck, before the target's agent has found that out.
class UnnoticedStuckStore : public testing::Test {
 protected:
  UnnoticedStuckStore() {
    world.meets = {late_errors_in_holdups, late_transfers_in_holdups};
    const Operation& exposing = target.expose(256 * kibibyte);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    world.talk(origin, target);
    target.agent().hold_up(target, 2s, 0, Agent::Slow::unnoticed_lane);
    store = &origin.access(target.id(), exposing.region, {AccessMode::write, 0, 256 * kibibyte});
    EXPECT_TRUE(world.run_until([&] { return target.stuck_at.has_value(); }, 1s));
  }

  void expect_only_after_the_store(const Operation& operation, Cause cause) {
    world.run_for(1s);
    EXPECT_FALSE(operation.done());
    EXPECT_EQ(world.outcome(operation), cause);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2}};
  Process& target = world.rank(0);
  Process& origin = world.rank(2);
  const Operation* store = nullptr;
};

TEST_F(UnnoticedStuckStore, LandsBeforeASendFailsForItsOriginsLeave) {
  origin.stop_receiving();
  origin.leave();
  expect_only_after_the_store(target.send(origin.id(), {}), Cause::peer_left);
}

TEST_F(UnnoticedStuckStore, LandsBeforeItsOriginsAddressIsRefused) {
  world.kill(origin);
  world.run_for(5ms);
  ASSERT_NE(origin.agent().attach(origin.id().slot), nullptr);
  world.run_for(5ms);
  expect_only_after_the_store(target.resolve(origin), Cause::peer_died);
}

TEST_F(UnnoticedStuckStore, SucceedsIfItsOriginHasOnlyStoppedReceiving) {
  origin.stop_receiving();
  const Operation& receive = target.receive(origin.id(), {.tag = {1}});
  EXPECT_EQ(world.outcome(target.send(origin.id(), {})), Cause::peer_left);
  EXPECT_EQ(world.outcome(*store), Cause::none);
  EXPECT_FALSE(receive.done());
}

}  // namespace
}  // namespace orrery::sim
