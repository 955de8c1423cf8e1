#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

// ranks MILLISECONDS: every fourth rank opens 20 endpoints, which leave one after another. So long
// after the last leave its agent is killed. All other ranks wait with a wildcard in a group of
// themselves and that last leaver.
int main(int, char** argv) {
  Job job = Job::join().value();
  const Group world = job.world();
  const int me = world.rank().value;
  std::vector<Endpoint> endpoints;
  while (me % 4 == 1 && endpoints.size() < 20) endpoints.push_back(Endpoint::open().value());
  std::vector<Request> wildcards;
  std::vector<Group> pairs;
  for (int subject = 1; subject < world.size(); subject += 4) {
    Address members[] = {job.address(), me == subject ? endpoints.back().address() : Address{}};
    world.broadcast({subject}, {&members[1], sizeof(Address)}).value();
    if (!endpoints.empty()) continue;
    pairs.push_back(job.group({static_cast<std::uint32_t>(subject)}, members).value());
    wildcards.push_back(pairs.back().receive(any_source, any_tag, {}));
  }
  world.barrier().value();
  const auto end = std::chrono::steady_clock::now() + 13s;
  if (!endpoints.empty()) {
    const auto agent = static_cast<pid_t>(job.statistics().value().agent_process);
    std::this_thread::sleep_for(1s + me * 80ms);
    for (Endpoint& endpoint : endpoints) {
      std::this_thread::sleep_for(30ms);
      endpoint.leave().value();
    }
    std::this_thread::sleep_for(std::atoi(argv[1]) * 1ms);
    kill(agent, SIGKILL);
    std::puts("left");
  }
  std::this_thread::sleep_until(end);
  for (Request& wildcard : wildcards)
    std::puts(wildcard.test() ? name(wildcard.wait().error().cause) : "waiting");
}
