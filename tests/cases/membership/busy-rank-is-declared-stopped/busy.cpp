// Rank 1 computes for 15 s in 2,500 threads that share one core, and then sends to rank 0.
#include <sched.h>

#include <atomic>

#include "../../common/stage.hpp"

int main(int count, char**) {
  const int threads = count > 1 ? 100 : 2500;
  // As the launcher's own binding would, this keeps the rank, and so its watchdog, on one core.
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(sched_getcpu(), &cores);
  if (std::getenv("ORRERY_RANK") == std::string("1")) sched_setaffinity(0, sizeof(cores), &cores);
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 0;
  if (world.rank().value == 1) {
    const auto start = std::chrono::steady_clock::now() + 2s;
    std::vector<std::jthread> workers;
    for (int index = 0; index < threads; ++index) {
      workers.emplace_back([start] {
        std::this_thread::sleep_until(start);
        while (std::chrono::steady_clock::now() < start + 15s) continue;
      });
    }
    workers.clear();
    static_cast<void>(world.send(Rank{0}, Tag{1}, bytes(value)).wait());
    return 0;
  }
  const double start = now();
  const auto received = world.receive(Rank{1}, Tag{1}, bytes(value)).wait(50s);
  say("%s: after %.1f s, the receive from the computing rank gave: %s",
      received ? "held" : "broken", now() - start,
      received ? "success" : received.error().message().c_str());
}
