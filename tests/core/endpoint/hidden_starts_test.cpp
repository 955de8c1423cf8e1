// Behind a cut, a rank goes through every short history of starts, leaves, and outlasts its agent.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

enum class Witness : std::uint8_t { unlinked, linked, survivor };

Agent& replace(Simulated& world, Site site) {
  world.crash(site, true);
  return world.replace_agent(site);
}

/// The letters are for a death, a leave and a new agent, each of which a new start follows.
void hide(std::string_view history, Witness kind) {
  SCOPED_TRACE(fmt::format("{}, witness {}", history, static_cast<int>(kind)));
  Simulated world({.machines = 2, .ranks_per_machine = 2});
  Process* witness = &world.rank(0);
  Process* peer = &world.rank(2);
  const wire::PeerId name = peer->id();
  const Incarnation first = peer->incarnation();
  if (kind != Witness::unlinked) world.talk(*peer, *witness);
  Outage& cut = world.cut({1});
  if (kind == Witness::survivor) witness = replace(world, 0).attach({0}, true);
  for (const char step : history) {
    world.run_for(100ms);
    if (step == 'd') world.kill(*peer);
    if (step == 'l') world.outcome(peer->leave(), 6s);
    world.run_for(10ms);
    peer = step == 'd'   ? world.agent(1).attach({0})
           : step == 'l' ? world.restart_leaver(*peer)
                         : replace(world, 1).attach({0}, true);
    ASSERT_NE(peer, nullptr);
  }
  world.outcome(peer->leave(), 6s);
  replace(world, 1).attach({1}, true);
  world.heal(cut);
  world.run_for(3s);

  std::vector<wire::PeerReport> reports = witness->reports;
  std::erase_if(reports, [&](const wire::PeerReport& report) { return report.peer != name; });
  ASSERT_FALSE(reports.empty());
  EXPECT_EQ(reports.front().change, PeerChange::lost);
  EXPECT_EQ(reports.front().incarnation, first);
  // One that has had a link has dropped what the leaver had sent it.
  ASSERT_EQ(reports.size(), kind == Witness::linked ? 1 : 2);
  if (kind == Witness::linked) return;
  EXPECT_EQ(reports.back().change, history.empty() ? PeerChange::resumed : PeerChange::restarted);
  EXPECT_EQ(reports.back().incarnation, peer->incarnation());
  catch_up(*witness);
  EXPECT_EQ(world.outcome(witness->send(name, {})), Cause::peer_left);
}

TEST(HiddenStarts, OnlyTheStartThatHasLeftIsReportedBack) {
  for (const Witness kind : {Witness::unlinked, Witness::linked, Witness::survivor}) {
    for (const char* history :
         {"", "d", "l", "a", "dd", "dl", "da", "ld", "ll", "la", "ad", "al", "aa"}) {
      hide(history, kind);
    }
  }
}

}  // namespace
}  // namespace orrery::sim
