// ranks CUT HEAL told|untold: rank 1 runs the command CUT once it has the part of rank 0 in an
// allreduce, and succeeds in that. It runs HEAL at the loss, and leaves at the return. If told, it
// fails in a barrier first.

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string_view>

using namespace orrery;
using namespace std::chrono_literals;

int main(int /*count*/, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  int values[] = {1};
  const auto start = [&] {
    return world.start_allreduce(std::span{values}, std::span{values},
                                 operator_for<int>(Reduction::maximum));
  };
  // This gives the two a direct connection.
  for (int round = 0; round < 3000; ++round) start().wait().value();
  if (world.rank() == Rank{0}) {
    Request last = start();
    world.send(Rank{1}, Tag{0}, {}).wait().value();
    std::printf("partner: %s\n", last.wait() ? "success" : "error");
    // It stays until it has heard of the leave.
    for (int round = 0; round < 300; ++round) {
      if (const auto event = job.next_event(50ms)) job.acknowledge(*event);
      const auto heard = world.receive(Rank{1}, Tag{1}, {}).wait(50ms);
      if (!heard && heard.error().cause == Cause::peer_left) break;
    }
    return 0;
  }
  world.receive(Rank{0}, Tag{0}, {}).wait().value();
  if (std::system(words[1]) != 0) return 1;
  const bool has_succeeded = start().wait().has_value();
  for (auto event = job.next_event(8s); event && event->change == PeerChange::lost;
       event = job.next_event(20s)) {
    if (std::system(words[2]) != 0) return 1;
  }
  if (std::string_view(words[3]) == "told") (void)world.barrier();
  const auto left = job.leave();
  std::printf("allreduce: %s, leave: %s\n", has_succeeded ? "success" : "error",
              left ? "success" : left.error().message().c_str());
}
