// An agent takes over the ledger of a machine on which an endpoint has died in every free place.
#include <cstdio>
#include <cstdlib>

#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main() {
  const bool die = std::getenv("CONTROL") == nullptr;
  World world({.machines = 2});
  for (wire::Slot slot{1}; slot != wire::no_slot; ++slot.value) {
    world.agent(1).ledger().push_back(
        {.kind = wire::LedgerKind::member,
         .state = die ? wire::MemberState::dead : wire::MemberState::left,
         .peer = {world.agent(1).agent_id().machine, slot}});
  }
  world.crash(1, true);
  world.replace_agent(1).attach({0}, true);
  world.run_for(1s);
  std::puts(world.agent(1).attach(wire::no_slot) != nullptr
                ? "held: a further endpoint was opened"
                : "broken: no endpoint can be opened, though none is open");
}
