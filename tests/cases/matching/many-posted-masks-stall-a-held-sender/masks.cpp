// Rank 1 sends PILE messages that rank 0 takes only at the end. Rank 0 posts COUNT receives, each
// with its own tag mask (or, if MASKS is 0, all with the same). Rank 1 then sends their messages.
//
//     masks COUNT PILE MASKS
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

static void must(const Result<>& result) {
  if (result) return;
  std::printf("FAILED: %s\n", result.error().message().c_str());
  std::fflush(stdout);
  std::_Exit(1);
}

int main(int, char** arguments) {
  const std::uint64_t count = std::atol(arguments[1]);
  const int pile = std::atoi(arguments[2]);
  const bool masks = std::atoi(arguments[3]) != 0;
  const Job job = Job::join().value();
  const Group world = job.world();
  const Group aside = world.with_context(Context{1}).value();
  const bool receives = world.rank() == Rank{0};
  std::vector<Request> requests, piled;

  for (int number = 0; !receives && number < pile; ++number)
    piled.push_back(aside.send(Rank{0}, Tag{0}, {}));
  for (std::uint64_t number = 0; receives && number < count; ++number)
    requests.push_back(world.receive(Rank{1}, {Tag{number << 32}, masks ? number : 1}, {}));
  must(world.barrier());
  std::this_thread::sleep_for(500ms);

  const auto start = Clock::now();
  for (std::uint64_t number = 0; !receives && number < count; ++number)
    requests.push_back(world.send(Rank{0}, Tag{number << 32}, {}));
  must(wait_all(requests));
  if (receives) std::printf("took %ld\n", static_cast<long>((Clock::now() - start) / 1ms));

  for (int number = 0; receives && number < pile; ++number)
    piled.push_back(aside.receive(Rank{1}, Tag{0}, {}));
  must(wait_all(piled));
  must(world.barrier());
}
