// What the checks make of news that a rank reads or acknowledges long after its agent has sent it.
#include <gmock/gmock.h>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using testing::HasSubstr;

/// A writer is lost and returns while its target is stopped, and then its write gets stuck there.
/// The target wakes, reads both events, and has a wildcard fail for the loss.
class UnreadReturnChecks : public testing::Test {
 protected:
  UnreadReturnChecks() {
    const Operation& exposing = target.expose(page_bytes);
    world.run_for(1s);
    world.stop(writer);
    world.run_for(3s);
    world.stop(target);
    world.run_for(1s);
    world.resume(writer);
    world.run_for(300ms);
    catch_up(writer);
    world.run_for(10ms);
    target.agent().hold_up(target, 1s);
    writer.access(target.id(), exposing.region, {wire::AccessMode::write});
    world.run_for(100ms);
    EXPECT_TRUE(target.reports.empty());
    world.resume(target);
    world.run_for(10ms);
    wildcard = &target.receive(wire::any_peer, {});
    world.run_for(10ms);
    EXPECT_TRUE(target.stuck_at && wildcard->ended_with(Cause::peer_stopped));
  }
  const std::string& verdict() {
    world.run_for(2s);
    return world.timeline.violation();
  }

  CheckedWorld world{{.machines = 1, .ranks_per_machine = 2}};
  Process& target = world.rank(0);
  Process& writer = world.rank(1);
  Operation* wildcard = nullptr;
};

TEST_F(UnreadReturnChecks, TheOldLossIsNoNewsOfTheWritersEnd) {
  EXPECT_EQ(verdict(), "");
}

TEST_F(UnreadReturnChecks, TheSameErrorIsOnceTheLossHasBeenAcknowledged) {
  target.acknowledge(target.reports.front());
  wildcard->posted = world.moment();
  world.accesses.completed(*wildcard);
  EXPECT_THAT(verdict(), HasSubstr("after the news of its origin's end"));
}

TEST_F(UnreadReturnChecks, SoItIsIfTheReturnWasSentAfterTheStoreBegan) {
  target.standings[writer.id()].return_published = world.timeline.step();
  world.accesses.completed(*wildcard);
  EXPECT_THAT(verdict(), HasSubstr("after the news of its origin's end"));
}

/// A rank's deadline for a loss passes in its stop, and the event lies behind so many payloads.
std::string verdict_after_backlog(int messages, bool is_told) {
  CheckedWorld world({.machines = 2, .ranks_per_machine = 2, .rank_delay = 4ms});
  Process& receiver = world.rank(0);
  for (int count = 0; count < messages; ++count) receiver.receive(world.rank(1).id(), {});
  world.run_for(1s);
  world.crash(1, false);
  world.run_for(2500ms);
  world.stop(receiver);
  for (int count = 0; count < messages; ++count) world.rank(1).send(receiver.id(), {});
  world.tamper_with_report = [&](Process& process, Record& record) {
    const auto kind = static_cast<wire::ReportKind>(record.front());
    if (!is_told && &process == &receiver && kind == wire::ReportKind::peer) record.clear();
  };
  world.run_for(2600ms);
  world.resume(receiver);
  world.run_for(messages == 0 ? 1100us : 20ms);
  return world.timeline.violation();
}

TEST(BacklogChecks, ARankThatWakesHasOnlyTheTimeOfItsCopiesToReadOfALoss) {
  EXPECT_EQ(verdict_after_backlog(200, true), "");
  EXPECT_THAT(verdict_after_backlog(200, false), HasSubstr("has not been told in 5 s"));
  EXPECT_THAT(verdict_after_backlog(0, false), HasSubstr("has not been told in 5 s"));
}

/// A rank's deadline for a loss passes in a stop or a holdup. As that ends, its machine is paused
/// so many times, 1 us apart. Then it runs for `time`.
std::string verdict_after_pauses(bool is_held_up, int pauses, bool is_told, Duration time = 20ms) {
  constexpr int messages = 200;
  CheckedWorld world({.machines = 2, .ranks_per_machine = 2, .rank_delay = 4ms});
  Process& receiver = world.rank(0);
  for (int count = 0; count < messages; ++count) receiver.receive(world.rank(1).id(), {});
  world.run_for(1s);
  world.crash(1, false);
  world.run_for(2500ms);
  is_held_up ? receiver.library().hold_up(10s) : world.stop(receiver);
  for (int count = 0; count < messages; ++count) world.rank(1).send(receiver.id(), {});
  world.tamper_with_report = [&](Process& process, Record& record) {
    const auto kind = static_cast<wire::ReportKind>(record.front());
    if (!is_told && &process == &receiver && kind == wire::ReportKind::peer) record.clear();
  };
  world.run_for(2600ms);
  is_held_up ? receiver.library().end_holdup() : world.resume(receiver);
  if (is_held_up)
    world.run_until([&] { return receiver.holdups.at(0).second <= world.now(); }, 1ms, 1us);
  for (int count = 0; count < pauses; ++count) {
    world.pause(0);
    world.run_for(700ms);
    EXPECT_EQ(world.timeline.violation(), "");
    world.wake(world.agent(0));
    world.run_for(1us);
  }
  world.run_for(time);
  return world.timeline.violation();
}

TEST(BacklogChecks, ItGetsThatTimeAfterEachPause) {
  for (const int pauses : {0, 1, 2}) {
    SCOPED_TRACE(pauses);
    EXPECT_EQ(verdict_after_pauses(false, pauses, true), "");
    EXPECT_THAT(verdict_after_pauses(false, pauses, false), HasSubstr("has not been told"));
  }
}

TEST(BacklogChecks, AHoldupExplainsOneMillisecondAfterItsEndWhateverIsLeftToCopy) {
  EXPECT_EQ(verdict_after_pauses(true, 0, true), "");
  EXPECT_EQ(verdict_after_pauses(true, 1, true), "");
  EXPECT_EQ(verdict_after_pauses(true, 0, false, 900us), "");
  EXPECT_THAT(verdict_after_pauses(true, 0, false, 1100us), HasSubstr("has not been told"));
  EXPECT_THAT(verdict_after_pauses(true, 1, false, 1us), HasSubstr("has not been told"));
}

/// A survivor's receive fails for a leaver, whose messages went with the last agent. This pretends
/// that it has started only as the survivor's acknowledgement was taken, as one amid news does.
std::string verdict_on_mourning(bool is_posted_before) {
  CheckedWorld world({.machines = 2, .ranks_per_machine = 2});
  world.rank(2).leave();
  world.run_for(1s);
  Agent& successor = world.replace_agent(0);
  world.run_for(100ms);
  Process& survivor = *successor.attach({0}, true);
  Operation& receive = survivor.receive(world.rank(2).id(), {});
  world.run_for(100ms);
  EXPECT_TRUE(receive.ended_with(Cause::agent_lost));
  catch_up(survivor);
  world.run_for(100ms);
  receive.completed.time = survivor.standings[survivor.id()].loss_acknowledgements.at(0).time;
  if (!is_posted_before) receive.posted.step = world.timeline.step();
  world.failures.completed(receive);
  return world.timeline.violation();
}

TEST(MourningChecks, OnlyAReceiveFromBeforeTheAcknowledgementFailsForTheLastAgent) {
  EXPECT_EQ(verdict_on_mourning(true), "");
  EXPECT_THAT(verdict_on_mourning(false), HasSubstr("agent_lost for no reason"));
}

}  // namespace
}  // namespace orrery::sim
