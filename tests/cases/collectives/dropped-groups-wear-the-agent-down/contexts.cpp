// Rank 0 makes GROUPS subgroups, each in a fresh context, and drops each at once. Then ranks 1 and
// 3 trade empty messages, while rank 2 sends FLOOD messages to rank 0.
#include <orrery/orrery.hpp>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

long resident_megabytes(std::uint64_t process) {
  long all = 0, resident = 0;
  std::ifstream("/proc/" + std::to_string(process) + "/statm") >> all >> resident;
  return resident / 256;
}

int main(int argc, char** argv) {
  const std::uint32_t groups = std::atol(argv[1]);
  const long flood = argc > 2 ? std::atol(argv[2]) : 0;
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const int me = world.rank().value;
  const auto check = [&](const auto& outcome) {
    if (outcome) return;
    std::printf("FAILED at rank %d: %s\n", me, outcome.error().message().c_str());
    std::exit(1);
  };
  if (me == 0) {
    const auto agent = job->statistics().value().agent_process;
    const long before = resident_megabytes(agent);
    const Rank members[] = {{0}, {2}};
    for (std::uint32_t number = 1; number <= groups; ++number)
      check(world.subgroup({number}, members));
    check(job->statistics());
    std::this_thread::sleep_for(1s);
    std::printf("grew %ld\n", resident_megabytes(agent) - before);
  }
  check(world.barrier());
  std::vector<Request> sends;
  if (me == 2)
    for (long n = 0; n < flood; ++n) sends.push_back(world.send({0}, Tag{1}, {}));
  if (me % 2 == 1) {
    std::vector<long> times;
    for (int round = 0; round < 50; ++round) {
      const auto start = Clock::now();
      Request send = world.send({4 - me}, Tag{0}, {});
      check(world.receive({4 - me}, Tag{0}, {}).wait());
      check(send.wait());
      times.push_back((Clock::now() - start) / 1us);
      if (me == 3) std::this_thread::sleep_for(7ms);
    }
    std::ranges::sort(times);
    if (me == 3) std::printf("median %ld worst %ld\n", times[times.size() / 2], times.back());
  }
  check(world.barrier());
}
