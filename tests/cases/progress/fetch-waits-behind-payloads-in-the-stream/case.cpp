#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const int burst = count > 1 ? 0 : 16;
  constexpr std::size_t middling = 64 * kibibyte;
  CheckedWorld world(
      {.machines = 5,
       .network = {.latency = 2us, .bytes_per_microsecond = 125, .socket_bytes = 16 * kibibyte}});
  Process& busy = world.rank(0);
  Process& partner = world.rank(1);
  const Operation& small =
      partner.send(busy.id(), {.length = kibibyte, .protocol = Protocol::pipeline});
  for (int sent = 0; sent < burst; ++sent)
    busy.send(partner.id(), {.length = middling, .protocol = Protocol::pipeline});
  for (std::size_t rank = 2; rank < 5; ++rank)
    busy.send(world.rank(rank).id(), {.length = 8 * mebibyte});
  world.run_for(1s);
  for (std::size_t rank = 2; rank < 5; ++rank)
    world.rank(rank).receive(busy.id(), {.length = 8 * mebibyte});
  world.run_for(20ms);
  for (int posted = 0; posted < burst; ++posted) partner.receive(busy.id(), {.length = middling});
  world.run_for(100us);
  busy.receive(partner.id(), {.length = kibibyte});
  world.run_for(50ms);
  fmt::print("{}\n", small.succeeded() ? "held: the message was in time"
                                       : "broken: the message took over 50 ms");
}
