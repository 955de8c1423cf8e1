// Machine 0 has ranks 0 and 1. Rank 2 floods rank 0 up to the cap on envelopes, and then ENDPOINTS
// further endpoints of rank 0's process. Rank 3 then sends one empty message to rank 1, which has
// none waiting.
#include <orrery/orrery.hpp>

#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** argv) {
  const int endpoints = std::atoi(argv[1]);
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const int me = world.rank().value;
  std::vector<Request> sends;
  const auto flood = [&](const Group& group, Rank to) {
    do {
      sends.clear();
      for (int count = 0; count < 10000; ++count) sends.push_back(group.send(to, Tag{1}, {}));
    } while (wait_all(sends, 1s));
  };
  if (me == 2) flood(world, {0});
  if (!world.barrier()) return 2;
  std::vector<Endpoint> further;
  for (int count = 0; count < endpoints; ++count) {
    Address address;
    if (me == 0) address = further.emplace_back(Endpoint::open().value()).address();
    if (!world.broadcast({0}, {&address, sizeof address})) return 2;
    if (me == 2) flood(job->group({1}, {&address, 1}).value(), {0});
    if (!world.barrier()) return 2;
  }
  if (me == 3) {
    const auto sent = world.send({1}, Tag{1}, {}).wait(5s);
    std::printf("the send to the idle rank %s\n", sent ? "completed" : "is stuck");
  } else if (me == 1) {
    std::this_thread::sleep_for(500ms);
    const auto seen = world.probe({3}, Tag{1});
    std::printf("%lu envelopes wait on the machine; a probe gives: %s\n",
                job->statistics().value().waiting_envelopes,
                seen ? "the message" : seen.error().message().c_str());
  }
  return world.barrier() ? 0 : 2;
}
