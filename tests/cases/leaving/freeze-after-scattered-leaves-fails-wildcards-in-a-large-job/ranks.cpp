#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>
using namespace orrery;
using namespace std::chrono_literals;

// One rank opens two endpoints for each of so many RUNS, and every second one leaves. Then its
// machine freezes. All others wait with a wildcard in a group of themselves and the last leaver.
int main(int, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  const Rank subject{33};
  const int runs = std::atoi(argv[1]);
  std::vector<Endpoint> endpoints;
  Address members[] = {job.address(), {}};
  if (world.rank() == subject) {
    for (int i = 0; i < 2 * runs; ++i) endpoints.push_back(Endpoint::open().value());
    members[1] = endpoints.back().address();
  }
  world.broadcast(subject, {&members[1], sizeof(Address)}).value();
  const Group pair = job.group({7}, members).value();
  Request wildcard;
  if (world.rank() != subject) wildcard = pair.receive(any_source, any_tag, {});
  world.barrier().value();
  if (world.rank() == subject) {
    const auto agent = static_cast<pid_t>(job.statistics().value().agent_process);
    std::this_thread::sleep_for(2s);
    for (int i = 1; i < 2 * runs; i += 2) endpoints[i].leave().value();
    kill(agent, SIGSTOP);
    std::puts("left");
    std::this_thread::sleep_for(8s);
    kill(agent, SIGCONT);
    return 0;
  }
  const auto outcome = wildcard.wait(9s);
  std::printf("%s\n", outcome ? "received" : name(outcome.error().cause));
}
