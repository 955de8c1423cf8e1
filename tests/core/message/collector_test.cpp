#include "core/simulated.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t length = 4 * kibibyte;
constexpr std::size_t count = 150;

/// Rank 0 has sent so much to rank 1, and then a halo, that most payloads have stayed behind.
class Backlog : public Simulated {
 public:
  explicit Backlog(const Settings& limits = {})
      : Simulated({.machines = 3,
                   .settings = limits,
                   .network = {.latency = 50us, .bytes_per_microsecond = 12}}) {
    talk(rank(0), rank(1));
    run_for(1s);
    for (std::size_t index = 0; index < count; ++index)
      sends.push_back(&rank(0).send(rank(1).id(), {.length = length}));
    EXPECT_EQ(outcome(rank(0).send(rank(1).id(), {.length = 0, .tag = {1}})), Cause::none);
    EXPECT_LT(succeeded(), count / 2);
  }

  std::size_t succeeded() { return std::ranges::count_if(sends, &Operation::succeeded); }
  /// Takes the messages that can be had, and counts them.
  std::size_t receive_all() {
    std::size_t received = 0;
    for (std::size_t index = 0; index < count; ++index) {
      const Operation& receive = rank(1).receive(rank(0).id(), {.length = length, .waits = false});
      received += outcome(receive) == Cause::none ? 1 : 0;
    }
    return received;
  }

  std::vector<Operation*> sends;
};

TEST(Collector, SendsThatStayedBehindNeedNoReceive) {
  Backlog world;
  world.run_for(200ms);
  EXPECT_EQ(world.succeeded(), count);
  EXPECT_EQ(world.receive_all(), count);
}

TEST(Collector, NorDoThoseThatHaveBeenClaimed) {
  Backlog world;
  for (std::size_t index = 0; index < count; ++index)
    world.rank(1).receive(world.rank(0).id(), {.mode = wire::ReceiveMode::claim});
  world.run_for(200ms);
  EXPECT_EQ(world.succeeded(), count);
}

TEST(Collector, NorDoThoseThatAreSetAsideBehindOneThatIsDropped) {
  Simulated world({.machines = 3, .network = {.latency = 50us, .bytes_per_microsecond = 12}});
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  world.talk(sender, receiver);
  Outage& cut = world.cut({1});
  world.run_for(6s);
  world.heal(cut);
  world.run_for(4s);
  catch_up(sender);
  const Context broken{wire::private_contexts};
  // Its send would wait for a receive. Without it, the envelope stays all the same.
  Operation& dropped = sender.send(receiver.id(), {.context = broken});
  world.run_for(10ms);
  sender.cancel(dropped, true);
  ASSERT_EQ(world.outcome(dropped), Cause::cancelled);
  ASSERT_EQ(receiver.library().matcher().contexts().at(broken).set_aside->size(), 1);
  std::vector<Operation*> sends(count);
  for (Operation*& send : sends) send = &sender.send(receiver.id(), {.length = length});
  ASSERT_EQ(world.outcome(sender.send(receiver.id(), {.length = 0})), Cause::none);
  ASSERT_FALSE(sends.back()->done());
  receiver.library().matcher().execute(wire::CloseContextsCommand{.first = broken, .last = broken});
  world.run_for(200ms);
  EXPECT_EQ(std::ranges::count_if(sends, &Operation::succeeded), count);
}

TEST(Collector, ReceivesFetchThePayloadsThatStayedBehind) {
  Backlog world;
  std::vector<Operation*> receives(count);
  for (Operation*& receive : receives)
    receive = &world.rank(1).receive(world.rank(0).id(), {.length = length});
  world.run_for(200ms);
  EXPECT_EQ(std::ranges::count_if(receives, &Operation::succeeded), count);
  EXPECT_EQ(world.succeeded(), count);
}

TEST(Collector, ItKeepsWithinTheBudget) {
  Backlog world({.unexpected_bytes = 100 * length});
  world.run_for(200ms);
  EXPECT_EQ(world.succeeded(), 100);
  EXPECT_EQ(world.receive_all(), count);
}

TEST(Collector, AnAbandonedSendSucceedsJustIfItsMessageIsKept) {
  for (Duration delay = 0s; delay < 30ms; delay += 7ms) {
    Backlog world({.unexpected_bytes = 100 * length});
    world.run_for(delay);
    for (Operation* send : world.sends) world.rank(0).cancel(*send, true);
    world.run_for(200ms);
    EXPECT_TRUE(std::ranges::all_of(world.sends, &Operation::done));
    EXPECT_EQ(world.receive_all(), world.succeeded());
  }
}

TEST(Collector, SoDoesOneThatIsClaimedWhileItsPayloadIsOnItsWay) {
  Backlog world;
  std::vector<Operation*> claims;
  for (std::size_t index = 0; index < count; ++index)
    claims.push_back(
        &world.rank(1).receive(world.rank(0).id(), {.mode = wire::ReceiveMode::claim}));
  for (Operation* send : world.sends) {
    world.run_for(500us);
    world.rank(0).cancel(*send, true);
  }
  world.run_for(200ms);
  for (std::size_t index = 0; index < count; ++index) {
    EXPECT_EQ(world.outcome(world.rank(1).receive_claimed(*claims[index], length)) == Cause::none,
              world.sends[index]->succeeded())
        << index;
  }
}

TEST(Collector, AfterACutJustTheMessagesOfSendsThatSucceededAreLeft) {
  for (Duration delay = 0s; delay < 30ms; delay += 3700us) {
    Backlog world;
    world.run_for(delay);
    Outage& cut = world.cut({1}, {}, true, false);  // Payloads arrive, and answers do not.
    world.run_for(6s);
    world.heal(cut);
    world.run_for(4s);
    for (const std::size_t rank : {0, 1}) catch_up(world.rank(rank));
    EXPECT_LT(world.succeeded(), count);
    EXPECT_EQ(world.receive_all(), world.succeeded());
  }
}

/// The receiver reads its notices at once, or only once some or all of the payloads have come.
TEST(Collector, ABadBufferTakesNoMessageWhoseSendSucceeds) {
  for (const Duration absence : {0ms, 3ms, 20ms, 200ms}) {
    Simulated world({.machines = 2, .network = {.latency = 50us, .bytes_per_microsecond = 12}});
    Process& sender = world.rank(0);
    Process& receiver = world.rank(1);
    world.talk(sender, receiver);
    for (Tag tag; tag.value < count; ++tag.value)
      receiver.receive(sender.id(), {.length = length, .tag = tag, .unmapped = true});
    std::vector<Operation*> sends;
    for (Tag tag; tag.value < count; ++tag.value)
      sends.push_back(&sender.send(receiver.id(), {.length = length, .tag = tag, .pooled = false}));
    world.stop(receiver);
    world.run_for(absence);
    world.resume(receiver);
    world.run_for(500ms);
    for (const Operation* send : sends) {
      ASSERT_TRUE(send->done());
      const Wanted again{.length = length, .tag = send->tag, .waits = false};
      EXPECT_EQ(world.outcome(receiver.receive(sender.id(), again)) == Cause::none,
                send->succeeded());
    }
  }
}

}  // namespace
}  // namespace orrery::sim
