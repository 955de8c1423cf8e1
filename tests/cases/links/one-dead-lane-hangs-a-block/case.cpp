// Rank 0 streams blocks to rank 1 for some seconds, sixteen at a time, and posts a new one whenever
// one has finished. It prints how long the slowest took.
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const bool sends = world.rank().value == 0;
  constexpr std::size_t width = 16;
  std::vector blocks(width, std::vector<char>(std::atol(arguments[3]), 'x'));
  std::vector<Request> requests(width);
  std::vector<Clock::time_point> posted(width);
  const auto start = Clock::now();
  const auto end = start + std::chrono::seconds(std::atoi(arguments[2]));
  const auto post = [&](std::size_t index) {
    posted[index] = Clock::now();
    requests[index] = sends ? world.send(Rank{1}, Tag{index}, std::span{blocks[index]})
                            : world.receive(Rank{0}, Tag{index}, std::span{blocks[index]});
  };
  for (std::size_t index = 0; index < width; ++index) post(index);

  Clock::duration worst{};
  long finished = 0;
  for (std::size_t left = width; left > 0; ++finished) {
    const std::size_t index = *wait_any(requests);
    if (const auto done = requests[index].wait(); !done) {
      if (sends) std::printf("a send failed: %s\n", done.error().message().c_str());
      break;
    }
    worst = std::max(worst, Clock::now() - posted[index]);
    if (sends && finished == 200) std::ofstream{arguments[1]};
    if (!sends || Clock::now() < end) {
      post(index);
    } else {
      requests[index] = {};
      --left;
    }
  }
  if (sends)
    std::printf("%ld blocks, of which the slowest took %ld ms\n", finished, long(worst / 1ms));
}
