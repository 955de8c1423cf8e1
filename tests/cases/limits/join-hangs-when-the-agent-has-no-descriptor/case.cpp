// Opens further endpoints until one is refused, in a process that has descriptors to spare.
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main(int, char** arguments) {
  auto job = Job::join();
  if (!job) return 2;
  const pid_t agent = job->statistics().value().agent_process;
  const rlim_t most = std::atoi(arguments[1]);
  const rlimit limit{most, most};
  if (prlimit(agent, RLIMIT_NOFILE, &limit, nullptr) != 0) return 2;
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < most) {
    auto endpoint = Endpoint::open();
    if (!endpoint) {
      std::printf("refused: %s\n", endpoint.error().message().c_str());
      return 0;
    }
    endpoints.push_back(std::move(*endpoint));
  }
}
