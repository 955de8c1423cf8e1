// A path drops all that one machine writes on its connections, but not its kernel's answers.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool control = count > 1;
  constexpr Site far = 21;
  World world({.machines = control ? std::size_t{24} : std::size_t{70}});
  world.rank(0).send(world.rank(far).id(), {});
  world.run_for(2s);
  world.network.drops = [](const Socket& socket, const Segment& /*segment*/) {
    return socket.site == far && socket.other->site == 0;
  };
  const Operation& send = world.rank(0).send(world.rank(far).id(), {});
  world.run_for(6s);
  fmt::print("{}\n", send.done() ? "held: the send ended in time"
                                 : "broken: the send had not ended after 6 s");
}
