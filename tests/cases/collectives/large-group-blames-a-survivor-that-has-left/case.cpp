// case FOLDER: all enter a gather, in which only rank 50 has a long block. Once the file `cut` is
// there, that rank sends a word to rank 100. It leaves when its gather has failed.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::filesystem::path folder = arguments[1];
  const auto await = [&](const char* name) {
    while (!std::filesystem::exists(folder / name)) usleep(50'000);
  };
  Job job = Job::join().value();
  const Group world = job.world();
  const int rank = world.rank().value;
  pid_t root = getpid();
  world.broadcast(Rank{0}, std::span{&root, 1}).value();
  world.barrier().value();
  std::vector<Part> parts;
  std::size_t total = 0;
  for (int member = 0; member < world.size(); ++member) {
    parts.push_back({.offset = total, .length = member == 50 ? 64U << 20 : 8U});
    total += parts.back().length;
  }
  const std::vector<char> block(parts[rank].length);
  std::vector<char> all(rank == 0 ? total : 0);
  Request gather = world.start_gather(Rank{0}, std::span{block}, {std::span{all}, parts});
  if (rank == 50) {
    await("cut");
    std::ignore = world.send(Rank{100}, Tag{1}, std::span{&rank, 1}).wait();
    // The root would otherwise ask for the culprit, in a race with the leave.
    kill(root, SIGSTOP);
  }
  const auto gathered = gather.wait();
  if (gathered) std::puts("done");
  if (!gathered)
    std::printf("%d names %d: %s\n", rank, gathered.error().peer.value,
                gathered.error().message().c_str());
  if (rank == 50) {
    std::ignore = job.leave();
    usleep(500'000);
    kill(root, SIGCONT);
  }
  await("over");
  _exit(0);
}
