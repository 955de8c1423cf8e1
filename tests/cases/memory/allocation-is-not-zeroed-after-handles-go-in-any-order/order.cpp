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

#include <algorithm>

// An Allocation is destroyed just before the request that receives into it, or in the control just
// after.
int main(int, char** arguments) {
  const bool control = std::string(arguments[1]) == "control";
  const Job job = must(Job::join());
  const Group world = job.world();
  constexpr std::size_t length = 64 << 20;
  if (world.rank() == Rank{1}) {
    const std::vector<char> block(length, 'x');
    static_cast<void>(world.send(Rank{0}, Tag{1}, std::span{block}).wait());
    return 0;
  }
  must(world.probe(Rank{1}, Tag{1}, forever));
  Allocation memory = must(Allocation::create(length));
  Request receive = world.receive(Rank{1}, Tag{1}, memory.bytes());
  if (control) receive = {};
  memory = {};
  receive = {};
  const Allocation fresh = must(Allocation::create(length));
  std::printf("%zu bytes of a new allocation are not zero\n",
              length - std::ranges::count(fresh.bytes(), std::byte{}));
}
