// Rank 1 posts a message of LENGTH bytes, and then waits for a send of 8 bytes. Rank 0 posts no
// receive until it is told to, through rank 2.
#include <orrery/orrery.hpp>

#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** argv) {
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  std::vector<char> block(std::atol(argv[1]));
  long halo = 0;
  if (!world.barrier()) return 2;
  if (world.rank().value == 1) {
    std::this_thread::sleep_for(200ms);
    Request large = world.send({0}, Tag{1}, std::span(block));
    std::this_thread::sleep_for(500ms);
    Request small = world.send({0}, Tag{2}, {&halo, sizeof halo});
    std::printf("the small send %s\n", small.wait(5s) ? "completed" : "is stuck");
    if (!world.send({2}, Tag{3}, {}).wait() || !small.wait() || !large.wait()) return 2;
  } else if (world.rank().value == 2) {
    if (!world.receive({1}, Tag{3}, {}).wait() || !world.send({0}, Tag{3}, {}).wait()) return 2;
  } else {
    if (!world.receive({2}, Tag{3}, {}).wait()) return 2;
    const Statistics now = job->statistics().value();
    std::printf("rank 0 keeps %lu bytes, and has declined %lu messages\n", now.unexpected_bytes,
                now.declined_messages);
    if (!world.receive({1}, Tag{1}, std::span(block)).wait() ||
        !world.receive({1}, Tag{2}, {&halo, sizeof halo}).wait())
      return 2;
  }
}
