// Rank 2 sends 1.8 million empty messages, which wait at rank 0, below the cap on envelopes. Rank 0
// probes for one of them with MASKS different tag masks. Then it posts receives with the last of
// those masks, for messages that have yet to be sent. Ranks 1 and 3 only trade small messages
// meanwhile.
#include <orrery/orrery.hpp>

#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  const int masks = std::atoi(argv[1]);
  constexpr std::uint64_t waiting = 1'800'000, wanted = 1000;
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const int me = world.rank().value;
  const auto check = [&](const auto& outcome) {
    if (outcome) return;
    std::printf("FAILED at rank %d: %s\n", me, outcome.error().message().c_str());
    std::exit(1);
  };
  const auto tag_of = [](std::uint64_t number) { return Tag{number << 16}; };
  if (me == 2) {
    for (std::uint64_t number = 0; number < waiting; ++number) {
      check(world.send_buffered({0}, tag_of(number), {}));
      if (number % 10000 == 0) check(job->flush());
    }
    check(job->flush());
  }
  check(world.barrier());
  for (int mask = 0; me == 0 && mask < masks; ++mask)
    check(world.probe({2}, {tag_of(waiting - 1), 1ULL << mask}));
  check(world.barrier());
  if (me == 0) std::puts("ready"), std::fflush(stdout);

  std::vector<Request> receives;
  if (me == 0) {
    std::this_thread::sleep_for(200ms);
    for (std::uint64_t number = 0; number < wanted; ++number)
      receives.push_back(world.receive({2}, {tag_of(waiting + number), 1ULL << (masks - 1)}, {}));
  } else if (me != 2) {
    Clock::duration worst{};
    for (int round = 0; round < 100; ++round) {
      const auto start = Clock::now();
      Request send = world.send({4 - me}, Tag{0}, {});
      check(world.receive({4 - me}, Tag{0}, {}).wait());
      check(send.wait());
      worst = std::max(worst, Clock::now() - start);
      if (me == 3) std::this_thread::sleep_for(10ms);
    }
    if (me == 3) std::printf("worst %ld\n", static_cast<long>(worst / 1ms)), std::fflush(stdout);
  }
  check(world.barrier());
  for (std::uint64_t number = 0; me == 2 && number < wanted; ++number)
    check(world.send({0}, tag_of(waiting + number), {}).wait());
  check(wait_all(receives));
  check(world.barrier());
}
