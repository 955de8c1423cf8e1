// The ranks of a machine are lost and return as one run, and yet each has its own story.
#include "core/match/acknowledgement_run.hpp"
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// How many notices rank 0 gets for another machine's loss and return.
std::size_t notices_for(bool is_linked, std::uint16_t ranks) {
  Simulated world({.machines = 2, .ranks_per_machine = ranks});
  Process& witness = world.rank(0);
  if (is_linked) world.talk(world.rank(ranks + 1), witness);
  world.run_for(1s);
  std::size_t notices = 0;
  world.tamper_with_report = [&](Process& process, Record& record) {
    notices += &process == &witness && wire::is_notice(record);
  };
  Outage& cut = world.cut({1});
  world.run_for(5s);
  world.heal(cut);
  world.run_for(3s);
  world.tamper_with_report = nullptr;
  EXPECT_EQ(witness.reports.size(), 2 * ranks);
  for (const wire::PeerReport& report : std::span(witness.reports).last(ranks))
    EXPECT_EQ(report.incarnation, world.rank(ranks + report.peer.slot.value).incarnation());
  return notices;
}

TEST(PeerRuns, AMachineCostsARankTheSameWhateverItsSize) {
  for (const bool is_linked : {false, true})
    EXPECT_EQ(notices_for(is_linked, 4), notices_for(is_linked, 70));
}

TEST(PeerRuns, EachPeerIsAcknowledgedByItself) {
  Simulated world({.machines = 2, .ranks_per_machine = 5});
  Process& witness = world.rank(0);
  const wire::PeerId sender = world.rank(7).id();
  ASSERT_EQ(world.outcome(world.rank(7).send(witness.id(), {})), Cause::none);
  witness.enroll(world.rank(8).id(), {1});
  const Operation& wildcard = witness.receive(wire::any_peer, {.context = {1}});
  Outage& cut = world.cut({1});
  ASSERT_EQ(world.outcome(wildcard), Cause::peer_unreachable);
  EXPECT_EQ(wildcard.report->peer, world.rank(8).id());
  world.heal(cut);
  world.run_for(3s);
  const auto look = [&](wire::PeerId source, Context context = {}) {
    return world.outcome(witness.receive(source, {.context = context, .waits = false}));
  };
  for (const wire::PeerReport& report : std::vector(witness.reports)) {
    if (report.peer.slot.value < 2 || report.peer.slot.value == 3) witness.acknowledge(report);
  }
  EXPECT_EQ(look(sender + -1), Cause::no_message);
  EXPECT_EQ(look(sender), Cause::peer_returned);
  EXPECT_EQ(look(wire::any_peer, {1}), Cause::no_message);
  EXPECT_EQ(look(sender + 2), Cause::peer_returned);
  EXPECT_EQ(look(wire::any_peer), Cause::peer_unreachable);
  catch_up(witness);
  EXPECT_EQ(look(wire::any_peer), Cause::none);
  EXPECT_EQ(witness.endpoint().peers.quarantined(), 0);
}

TEST(AcknowledgementRun, HoldsOnlyWhatContinuesAnUnansweredOne) {
  core::AcknowledgementRun run;
  const auto holds = [&](std::uint16_t slot, std::uint32_t serial = 1, bool give_up = false) {
    return run.holds(bytes_of(
        wire::AcknowledgeCommand{.give_up = give_up, .peer = {{}, {slot}}, .serial = serial}));
  };
  EXPECT_FALSE(holds(0));
  EXPECT_TRUE(holds(1) && holds(2) && holds(3));
  run.note_echo();
  const wire::PeerRange peers = wire::peers_of(run.take().value());
  EXPECT_TRUE(peers.first.slot.value == 1 && peers.last.slot.value == 3);
  EXPECT_TRUE(holds(4));
  EXPECT_FALSE(run.holds(bytes_of(wire::EchoCommand{})));
  EXPECT_EQ(run.take().value().further, 0);
  run.note_echo();
  EXPECT_FALSE(holds(5));
  EXPECT_FALSE(holds(7));
  EXPECT_FALSE(holds(8, 2));
  EXPECT_FALSE(holds(9, 2, true));
  EXPECT_FALSE(run.is_holding());
}

}  // namespace
}  // namespace orrery::sim
