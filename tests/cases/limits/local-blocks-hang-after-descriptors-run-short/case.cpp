// One rank opens further endpoints, up to a number or until one is refused, and sends itself a
// block. It then closes them all, so that the agent has descriptors again, and sends another.
// With a third argument, the agent's limit is lowered for the first block, so that it has only that
// many descriptors left.
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <string>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

long descriptors_of(std::uint64_t process) {
  const std::filesystem::directory_iterator files("/proc/" + std::to_string(process) + "/fd");
  return std::distance(begin(files), end(files));
}

bool leave_descriptors(pid_t agent, rlimit limit, int left) {
  const std::string folder = "/proc/" + std::to_string(agent) + "/fd/";
  const rlim_t ceiling = limit.rlim_cur;
  for (limit.rlim_cur = 0; left > 0 && limit.rlim_cur < ceiling; ++limit.rlim_cur)
    left -= !std::filesystem::is_symlink(folder + std::to_string(limit.rlim_cur));
  return prlimit(agent, RLIMIT_NOFILE, &limit, nullptr) == 0;
}

int main(int count, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const std::uint64_t agent = job->statistics()->agent_process;
  const long limit = std::atol(arguments[2]);

  std::vector<Endpoint> endpoints;
  while (std::ssize(endpoints) < std::atoi(arguments[1]) && descriptors_of(agent) < limit - 4) {
    auto endpoint = Endpoint::open();
    if (!endpoint) break;
    endpoints.push_back(std::move(*endpoint));
  }
  std::printf("with %zu endpoints the agent has %ld of %ld descriptors open\n", endpoints.size(),
              descriptors_of(agent), limit);

  rlimit usual{};
  if (prlimit(agent, RLIMIT_NOFILE, nullptr, &usual) != 0) return 2;
  if (count > 3 && !leave_descriptors(agent, usual, std::atoi(arguments[3]))) return 2;

  std::vector<char> out(64 << 20, 'x'), first(out.size()), second(out.size());
  Request early[] = {world.receive(Rank{0}, Tag{1}, std::span{first}),
                     world.send(Rank{0}, Tag{1}, std::span{out})};
  std::ignore = early[0].wait(2s);
  if (prlimit(agent, RLIMIT_NOFILE, &usual, nullptr) != 0) _exit(2);
  endpoints.clear();
  usleep(500'000);
  std::printf("with none it has %ld\n", descriptors_of(agent));
  Request late[] = {world.receive(Rank{0}, Tag{2}, std::span{second}),
                    world.send(Rank{0}, Tag{2}, std::span{out})};
  const bool late_arrived = late[0].wait(4s) && second == out;
  const bool early_arrived = early[0].wait(5s) && first == out;
  std::printf("missing blocks: %d\n", !early_arrived + !late_arrived);
  _exit(0);  // Dropping an unfinished request would wait for ever.
}
