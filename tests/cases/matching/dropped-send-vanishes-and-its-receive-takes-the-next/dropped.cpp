#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    std::printf("unexpected: %s\n", result.error().message().c_str());
    std::fflush(stdout);
    std::_Exit(2);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// Rank 0 posts block 1 and drops its request, long before rank 1 receives anything. It then sends
// block 2 with the same tag. That is the first contact between the two machines, except in the
// control.
int main(int, char** arguments) {
  const Job job = must(Job::join());
  const Group world = job.world();
  if (std::string(arguments[1]) == "control") must(world.barrier());
  std::vector<char> block(4 << 20);
  if (world.rank() == Rank{0}) {
    static_cast<void>(world.send(Rank{1}, Tag{1}, std::span{block}, {.immediate = 1}));
    static_cast<void>(world.send(Rank{1}, Tag{1}, std::span{block}, {.immediate = 2}).wait());
    return 0;
  }
  std::this_thread::sleep_for(1s);
  const auto done = world.receive(Rank{0}, Tag{1}, std::span{block}).wait(5s);
  if (done) {
    std::printf("the first receive got block %d\n", int(done->immediate));
  } else {
    std::printf("the first receive failed with %s\n", name(done.error().cause));
  }
}
