// Rank 0 posts 80,000 receives, each with its own tag mask (with the argument "control", all with
// the same). Rank 1 then sends their messages.
#include <orrery/orrery.hpp>

#include <cstdio>
#include <cstring>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int argc, char** argv) {
  const bool control = argc > 1 && std::strcmp(argv[1], "control") == 0;
  constexpr std::uint64_t count = 80'000;
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const bool receives = world.rank().value == 0;
  std::vector<Request> requests;
  for (std::uint64_t number = 0; receives && number < count; ++number)
    requests.push_back(world.receive({1}, {Tag{number << 32}, control ? 1 : number}, {}));
  if (!world.barrier()) return 2;
  const auto start = Clock::now();
  for (std::uint64_t number = 0; !receives && number < count; ++number)
    requests.push_back(world.send({0}, Tag{number << 32}, {}));
  if (const auto done = wait_all(requests); !done)
    return std::printf("FAILED: %s\n", done.error().message().c_str()), 1;
  if (receives) std::printf("took %ld\n", static_cast<long>((Clock::now() - start) / 1ms));
}
