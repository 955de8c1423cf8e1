// Receives that reach into the lines which a rank at its cap holds back. The world's checks see to
// the order, and to promise 5.
#include "core/simulated.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

using wire::ReceiveMode;

constexpr std::uint64_t any_tag = ~std::uint64_t{0};
constexpr Tag filler{1000};
constexpr Context of_mpi{wire::first_mpi_context};

/// The receiver is at its cap, on a link of 1 Gbit/s.
class Searching : public testing::Test {
 protected:
  static constexpr Duration round_trip = 10ms;
  static constexpr Duration one_trip = round_trip + 2ms;
  static constexpr std::size_t machines = 6;

  Searching() {
    for (std::size_t site = 0; site < machines; ++site) {
      for (int count = 0; count < 20; ++count) send(world.rank(2 * site + 1), filler);
    }
    world.run_for(500ms);
  }

  Operation& send(Process& from, Tag tag) {
    return from.send(receiver.id(), {.length = 0, .tag = tag});
  }
  /// Their tags count up from `first`.
  void flood(Process& from, std::uint64_t first, std::uint64_t count) {
    for (Tag tag{first}; tag.value < first + count; ++tag.value) send(from, tag);
    world.run_for(200ms);
  }
  void expect_to_get(const Operation& receive, const Operation& message, Duration limit) {
    ASSERT_EQ(world.outcome(receive, limit), Cause::none);
    EXPECT_EQ(receive.report->value, message.number);
  }
  std::uint64_t bytes_of(Site site) { return world.network.traffic(site).control_bytes; }

  Simulated world{
      {.machines = machines,
       .ranks_per_machine = 2,
       .settings = {.envelope_limit = 16},
       .network = {
           .latency = round_trip / 2, .bytes_per_microsecond = 125, .socket_bytes = 2 * mebibyte}}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(2);
  Process& neighbour = world.rank(3);  ///< Of the sender.
};

TEST_F(Searching, AnyPatternReachesTheEndOfALongLineInOneRoundTrip) {
  constexpr std::uint64_t high_bits = ~std::uint64_t{0xffffff};
  flood(sender, 2000, 200'000);
  Tag tag{1 << 20};
  for (const ReceiveMode mode : {ReceiveMode::take, ReceiveMode::peek, ReceiveMode::claim}) {
    for (const std::uint64_t ignore : {std::uint64_t{0}, std::uint64_t{15}, high_bits}) {
      for (const wire::PeerId source : {sender.id(), wire::any_peer}) {
        const Operation& message = send(sender, tag);
        world.run_for(100ms);
        const std::uint64_t before = bytes_of(1);
        expect_to_get(receiver.receive(source, {.tag = tag, .ignore = ignore, .mode = mode}),
                      message, one_trip);
        EXPECT_LT(bytes_of(1) - before, 1000);
        tag.value += 16;
      }
    }
  }
}

TEST_F(Searching, AnyTagFindsTheOneMessageOfANeighbourOrOfAnotherContext) {
  flood(neighbour, 2000, 200'000);
  const Operation& own = send(sender, {1});
  const Operation& other = neighbour.send(receiver.id(), {.length = 0, .context = {1}});
  world.run_for(100ms);
  const Operation& wildcard = receiver.receive(wire::any_peer, {.context = {1}, .ignore = any_tag});
  expect_to_get(receiver.receive(sender.id(), {.ignore = any_tag}), own, one_trip);
  expect_to_get(wildcard, other, 1ms);
}

TEST_F(Searching, ALineIsTakenFromItsFarEndAtTheCostOfEachMessage) {
  constexpr std::uint64_t count = 20'000;
  flood(sender, 2000, count);
  const std::uint64_t before = bytes_of(1);
  for (std::uint64_t taken = 1; taken <= 100; ++taken) {
    const Operation& receive = receiver.receive(sender.id(), {.tag = {2000 + count - taken}});
    ASSERT_EQ(world.outcome(receive, one_trip), Cause::none);
  }
  EXPECT_LT(bytes_of(1) - before, 100 * 200);
}

/// Searches that reach a machine in two pieces need two passes.
TEST_F(Searching, WildcardsTakeOneMessageFromEachMachineInOneRoundTrip) {
  world.network.shape.splits_writes = false;
  for (int round = 0; round < 20; ++round) {
    for (std::size_t site = 0; site < machines; ++site) send(world.rank(2 * site + 1), {1});
    world.run_for(100ms);
    const Operation* last = nullptr;
    for (std::size_t site = 0; site < machines; ++site)
      last = &receiver.receive(wire::any_peer, {.tag = {1}});
    EXPECT_EQ(world.outcome(*last, one_trip), Cause::none);
  }
}

TEST_F(Searching, ThePickOfAReceiveThatIsCancelledGoesToTheNextThatWantsIt) {
  const Operation& first = send(sender, {1});
  const Operation& second = send(sender, {2});
  const Operation& third = send(sender, {3});
  world.run_for(100ms);
  Operation& cancelled = receiver.receive(sender.id(), {.tag = {1}});
  const Operation& masked = receiver.receive(sender.id(), {.ignore = 3});
  world.run_for(round_trip * 3 / 4);
  receiver.cancel(cancelled);
  const Operation& late = receiver.receive(sender.id(), {.ignore = 3});
  expect_to_get(masked, first, round_trip / 2);
  expect_to_get(late, second, 2 * round_trip);
  expect_to_get(receiver.receive(sender.id(), {.ignore = 3}), third, one_trip);
}

TEST_F(Searching, AReceiveDoesNotTakeThePickOfAnEarlierOneBehindAMessageThatItWants) {
  const Operation& first = send(sender, {1});
  send(sender, {2});
  world.run_for(100ms);
  Operation& cancelled = receiver.receive(sender.id(), {.tag = {2}});
  world.run_for(round_trip * 3 / 4);
  receiver.cancel(cancelled);
  expect_to_get(receiver.receive(sender.id(), {.ignore = 3}), first, 2 * round_trip);
}

TEST_F(Searching, AReceiveGetsThePickOfACancelledOneThatWasAlike) {
  const Operation& message = send(sender, {1});
  world.run_for(100ms);
  Operation& cancelled = receiver.receive(sender.id(), {.tag = {1}});
  world.run_for(round_trip * 3 / 4);
  receiver.cancel(cancelled);
  expect_to_get(receiver.receive(sender.id(), {.tag = {1}}), message, one_trip + round_trip / 4);
}

/// The first pick goes to the older receive, whose own lies behind what the heir must get.
TEST_F(Searching, TheHeirOfACancelledReceiveSkipsNoMessage) {
  const Operation& first = send(sender, {1});
  const Operation& second = send(sender, {2});
  send(sender, {1});
  world.run_for(100ms);
  Operation& cancelled = receiver.receive(sender.id(), {.ignore = 3});
  const Operation& exact = receiver.receive(sender.id(), {.tag = {1}});
  world.run_for(round_trip * 3 / 4);
  receiver.cancel(cancelled);
  const Operation& heir = receiver.receive(sender.id(), {.ignore = 3});
  expect_to_get(exact, first, round_trip / 2);
  expect_to_get(heir, second, 2 * round_trip);
}

TEST_F(Searching, TheLineOfAQuarantinedNeighbourHidesNoMessageFromAWildcard) {
  world.stop(neighbour);
  world.run_for(5s);
  receiver.acknowledge(receiver.reports.front());
  world.resume(neighbour);
  world.run_for(3s);
  catch_up(neighbour);
  for (int count = 0; count < 20; ++count) send(sender, filler);
  const Operation& shunned = send(neighbour, {1});
  for (int count = 0; count < 50'000; ++count) send(neighbour, {1});
  const Operation& message = send(sender, {1});
  world.run_for(200ms);
  expect_to_get(receiver.receive(wire::any_peer, {.tag = {1}}), message, 2 * one_trip);

  const Operation& waiting = receiver.receive(wire::any_peer, {.tag = {1}});
  world.run_for(100ms);
  catch_up(receiver);
  expect_to_get(waiting, shunned, one_trip);
}

/// The window is full, so the pick is still with its sender when that is killed.
TEST_F(Searching, AReceiveWhosePickIsAbortedDoesNotSkipAnotherMessage) {
  constexpr std::uint64_t length = 8 * kibibyte;
  constexpr Context context{1};
  receiver.enroll(sender.id(), context);
  for (int count = 0; count < 500; ++count)
    sender.send(receiver.id(), {.length = length, .protocol = Protocol::eager});
  neighbour.send(receiver.id(), {.length = 0, .tag = {1}, .context = context});
  const Operation& first = sender.send(receiver.id(), {.tag = {2}, .context = context});
  const Operation& second = sender.send(receiver.id(), {.tag = {3}, .context = context});
  world.run_for(200ms);
  for (int count = 0; count < 500; ++count) receiver.receive(sender.id(), {.length = length});
  const Operation& wildcard = receiver.receive(wire::any_peer, {.context = context, .ignore = 3});
  const Operation& named = receiver.receive(sender.id(), {.tag = {3}, .context = context});
  world.run_for(round_trip * 3 / 4);
  world.kill(neighbour);
  expect_to_get(wildcard, first, 1s);
  expect_to_get(named, second, round_trip);
}

TEST_F(Searching, SearchesOfReceivesThatHaveEndedAreForgotten) {
  const Operation& waiting = receiver.receive(neighbour.id(), {.tag = {2}});
  for (int count = 0; count < 10'000; ++count) {
    Operation& receive = receiver.receive(neighbour.id(), {.tag = {1}});
    world.run_for(100us);
    receiver.cancel(receive);
  }
  world.run_for(100ms);
  const std::uint64_t before = bytes_of(1);
  for (int count = 0; count < 10'000; ++count) send(neighbour, {1});
  world.run_for(200ms);
  EXPECT_LT(bytes_of(1) - before, 2000 * sizeof(wire::EnvelopeFrame));
  expect_to_get(waiting, send(neighbour, {2}), round_trip);
}

TEST_F(Searching, ManyReceivesAreToldAFewInEachRound) {
  constexpr std::uint64_t count = 50'000;
  for (Tag tag{2000}; tag.value < 2000 + count; ++tag.value)
    receiver.receive(sender.id(), {.tag = tag});
  const core::Stream& stream =
      receiver.agent().engine().directory()[sender.id().machine].link.stream;
  std::uint64_t written = stream.end();
  std::uint64_t most_at_once = 0;
  world.after_flush = [&](Agent&) {
    most_at_once = std::max(most_at_once, stream.end() - std::exchange(written, stream.end()));
  };
  const Operation& last = receiver.receive(sender.id(), {.tag = {1}});
  world.run_for(200ms);
  expect_to_get(last, send(sender, {1}), round_trip);
  EXPECT_LT(most_at_once, 100 * kibibyte);
  world.after_flush = {};
}

/// A recall meets a search.
class SearchingAndRecalling : public Searching {
 protected:
  Operation& offer(Tag tag) {
    return sender.send(receiver.id(), {.tag = tag, .context = of_mpi, .synchronous = true});
  }
  Operation& ask(Tag tag, std::uint64_t ignore = 0) {
    return receiver.receive(sender.id(), {.tag = tag, .context = of_mpi, .ignore = ignore});
  }
  /// What is offered and asked for next is picked at once, but waits for the window.
  void queue_many_picks() {
    for (int count = 0; count < 500; ++count)
      sender.send(receiver.id(), {.length = 8 * kibibyte, .protocol = Protocol::eager});
    world.run_for(200ms);
    for (int count = 0; count < 500; ++count)
      receiver.receive(sender.id(), {.length = 8 * kibibyte});
  }
  void expect_recall_at_once(Operation& message) {
    sender.cancel(message);
    EXPECT_EQ(world.outcome(message, 1ms), Cause::cancelled);
  }
};

TEST_F(SearchingAndRecalling, ASearchOnItsWayTakesTheNextMessage) {
  Operation& recalled = offer({1});
  const Operation& next = offer({1});
  world.run_for(100ms);
  const Operation& receive = ask({1});
  world.run_for(round_trip / 4);
  expect_recall_at_once(recalled);
  expect_to_get(receive, next, round_trip);
}

TEST_F(SearchingAndRecalling, TheReceiveOfARecalledPickSkipsNoMessage) {
  queue_many_picks();
  Operation& recalled = offer({1});
  const Operation& first = offer({2});
  const Operation& second = offer({3});
  const Operation& masked = ask({}, 3);
  const Operation& exact = ask({3});
  world.run_for(round_trip * 3 / 4);
  expect_recall_at_once(recalled);
  expect_to_get(masked, first, 1s);
  expect_to_get(exact, second, round_trip);
}

TEST_F(SearchingAndRecalling, TheSearchOfARecalledPickStandsAgain) {
  queue_many_picks();
  Operation& recalled = offer({1});
  const Operation& receive = ask({1});
  world.run_for(round_trip * 3 / 4);
  expect_recall_at_once(recalled);
  world.run_for(500ms);
  expect_to_get(receive, offer({1}), round_trip);
}

TEST_F(SearchingAndRecalling, APickOnItsWayToItsReceiveGoesOn) {
  Operation& picked = offer({1});
  const Operation& next = offer({1});
  world.run_for(100ms);
  const Operation& receive = ask({1});
  world.run_for(round_trip * 3 / 4);
  sender.cancel(picked);
  expect_to_get(receive, picked, round_trip);
  EXPECT_EQ(world.outcome(picked, round_trip), Cause::none);
  expect_to_get(ask({1}), next, one_trip);
}

TEST_F(SearchingAndRecalling, APickThatComesBackEndsAndALaterReceiveTakesTheNext) {
  Operation& picked = offer({1});
  const Operation& next = offer({1});
  world.run_for(100ms);
  Operation& cancelled = ask({1});
  world.run_for(round_trip * 3 / 4);
  sender.cancel(picked);
  receiver.cancel(cancelled);
  const Operation& late = ask({1});
  EXPECT_EQ(world.outcome(picked, round_trip), Cause::cancelled);
  expect_to_get(late, next, round_trip);
}

}  // namespace
}  // namespace orrery::sim
