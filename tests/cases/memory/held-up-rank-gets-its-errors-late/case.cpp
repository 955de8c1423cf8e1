// A rank is held up, and a peer dies. Some of the rank's operations with it depend on the stuck
// copy.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

namespace {

constexpr Message long_message{.length = 12 * kibibyte, .protocol = Protocol::eager};
constexpr Wanted long_buffer{.length = long_message.length};

enum class Dependence { own_buffer, peers_write, behind_a_receive };

bool ends_in_time(Dependence dependence, bool is_slow) {
  World world({.machines = 3});
  Process& rank = world.rank(0);
  Process& victim = world.rank(2);
  Region* region = rank.expose(page_bytes).region;
  world.rank(1).send(rank.id(), long_message);
  world.run_for(1s);

  if (is_slow) rank.agent().hold_up(rank, 10s);
  const Operation* operation = nullptr;
  switch (dependence) {
    case Dependence::own_buffer:
      operation = &rank.receive(victim.id(), long_buffer);
      victim.send(rank.id(), long_message);
      break;
    case Dependence::peers_write:
      operation = &rank.receive(victim.id(), {});
      victim.access(rank.id(), region, {wire::AccessMode::write});
      break;
    case Dependence::behind_a_receive:
      world.rank(1).access(rank.id(), region, {});
      world.run_for(10ms);
      rank.receive(world.rank(1).id(), long_buffer);
      operation = &rank.receive(victim.id(), {});
  }
  world.run_for(10ms);
  world.kill(victim);
  world.run_for(5s);
  // With a quick page, this message has come before its sender dies.
  if (dependence == Dependence::own_buffer && !is_slow) return operation->succeeded();
  return operation->ended_with(Cause::peer_died);
}

}  // namespace

int main(int count, char**) {
  int ended = 0;
  for (const Dependence dependence :
       {Dependence::own_buffer, Dependence::peers_write, Dependence::behind_a_receive})
    ended += ends_in_time(dependence, count == 1);
  fmt::print("{}: {} of 3 operations with a dead peer have ended as they should after 5 s\n",
             ended == 3 ? "held" : "broken", ended);
}
