#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The burst takes 14 ms of the link, which is longer than a backlog may last.
TEST(Burst, OneThatKeepsThePaceLeavesFewPayloadsBehind) {
  Simulated world({.network = {.bytes_per_microsecond = 400, .socket_bytes = 4 * mebibyte}});
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  world.talk(sender, receiver);
  std::vector<const Operation*> receives;
  for (int count = 0; count < 8000; ++count) {
    const std::uint64_t length = count % 2 == 0 ? 1300 : 16;
    receives.push_back(&receiver.receive(sender.id(), {.length = length}));
    sender.send(receiver.id(), {.length = length});
  }
  world.run_for(1s);
  std::size_t left_behind = 0;
  for (const Operation* receive : receives) {
    ASSERT_TRUE(receive->succeeded());
    if (receive->report->protocol != Protocol::eager) ++left_behind;
  }
  EXPECT_LE(left_behind, receives.size() / 100);
}

}  // namespace
}  // namespace orrery::sim
