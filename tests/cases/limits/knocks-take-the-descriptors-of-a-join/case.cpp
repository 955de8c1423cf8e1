// Rank 0 leaves its agent so many descriptors, and sends a word to each other rank once the file
// exists. 1.6 s later it opens a further endpoint.
#include <chrono>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

#include "../../descriptors.hpp"

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  while (world.rank() != Rank{0}) pause();

  char word[8] = {};
  std::vector<Request> sends;
  const auto send_to_all = [&] {
    for (int peer = 1; peer < world.size(); ++peer)
      sends.push_back(world.send(Rank{peer}, Tag{1}, Bytes{word, sizeof(word)}));
  };
  send_to_all();
  for (Request& send : sends) {
    if (!send.wait()) return 2;
  }
  const pid_t agent = job->statistics()->agent_process;
  const auto count_descriptors = [&] {
    return std::ranges::distance(
        std::filesystem::directory_iterator("/proc/" + std::to_string(agent) + "/fd"));
  };
  if (!leave_descriptors(agent, std::stoi(arguments[2]))) return 2;
  const long before = count_descriptors();
  std::puts("ready");
  while (access(arguments[1], F_OK) != 0) std::this_thread::sleep_for(5ms);

  send_to_all();
  std::this_thread::sleep_for(1600ms);
  std::printf("the agent's descriptors went from %ld to %ld\n", before, count_descriptors());
  const auto endpoint = Endpoint::open();
  std::printf("open: %s\n", endpoint ? "success" : endpoint.error().message().c_str());
  for (;;) pause();
}
