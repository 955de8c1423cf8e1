// case FOLDER PROBES: rank 0 gives rank 2 a buffer-only block and leaves, which waits for that
// receive. Rank 1 probes PROBES times for a message of rank 0, and then waits for anybody's.
// Rank 2 kills rank 0. With -1 for PROBES, rank 1 posts a receive instead.
#include <signal.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = arguments[1];
  const auto await = [&](const char* file) {
    while (!std::filesystem::exists(folder + file)) std::this_thread::sleep_for(20ms);
  };
  std::vector<char> block(1'000'000);
  Job job = Job::join().value();
  const Group world = job.world();
  std::array<int, 1> own{getpid()};
  std::array<int, 3> processes{};
  world.allgather(std::span{own}, std::span{processes}).value();

  if (world.rank() == Rank{0}) {
    world.send(Rank{1}, Tag{1}, {}).wait().value();
    world.send_buffered(Rank{2}, Tag{1}, std::span{block}).value();
    std::ignore = job.leave();
  } else if (world.rank() == Rank{1}) {
    Request greeting = world.receive(Rank{0}, Tag{1}, {});
    greeting.wait().value();
    std::this_thread::sleep_for(1s);
    for (int count = std::atoi(arguments[2]); count > 0; --count) {
      const auto seen = world.probe(Rank{0}, Tag{2});
      std::printf("the probe: %s\n", seen ? "success" : name(seen.error().cause));
    }
    if (std::atoi(arguments[2]) < 0) std::ignore = world.receive(Rank{0}, Tag{2}, {}).wait(5s);
    Request wildcard = world.receive(any_source, any_tag, {});
    std::this_thread::sleep_for(200ms);
    std::ofstream{folder + "/posted"};
    await("/killed");
    const auto got = wildcard.wait(10s);
    std::printf("the wildcard: %s\n", got ? "success" : name(got.error().cause));
    const auto event = job.next_event(100ms);
    std::printf("the event: %s\n", event ? name(event->cause) : "none");
    std::ofstream{folder + "/judged"};
  } else {
    await("/posted");
    kill(processes[0], SIGKILL);
    std::ofstream{folder + "/killed"};
    await("/judged");
  }
}
