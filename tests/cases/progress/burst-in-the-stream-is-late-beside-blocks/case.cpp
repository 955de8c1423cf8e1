#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const std::size_t socket_bytes = (count > 1 ? 256 : 16) * kibibyte;
  constexpr std::size_t length = 8 * kibibyte;
  CheckedWorld world(
      {.machines = 5,
       .network = {.latency = 2us, .bytes_per_microsecond = 125, .socket_bytes = socket_bytes}});
  Process& busy = world.rank(0);
  Process& partner = world.rank(1);
  for (int sent = 0; sent < 128; ++sent)
    busy.send(partner.id(), {.length = length, .protocol = Protocol::pipeline});
  for (std::size_t rank = 2; rank < 5; ++rank)
    busy.send(world.rank(rank).id(), {.length = 8 * mebibyte});
  world.run_for(1s);
  for (std::size_t rank = 2; rank < 5; ++rank)
    world.rank(rank).receive(busy.id(), {.length = 8 * mebibyte});
  world.run_for(20ms);
  for (int posted = 0; posted < 128; ++posted) partner.receive(busy.id(), {.length = length});
  world.run_for(2s);
  const bool held = world.verdict().empty();
  fmt::print("{}: the worst transfer took {:.2f} of its bound\n", held ? "held" : "broken",
             world.progress.timings().worst);
}
