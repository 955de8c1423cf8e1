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

#include <deque>

// Rank 0 has used up its requests when it enters an allreduce, which fails. It frees them, and goes
// on. In the control, its allreduce fails for a wrong length instead.
int main(int, char** arguments) {
  const bool control = std::string(arguments[1]) == "control";
  const Job job = must(Job::join());
  const Group world = job.world();
  must(world.barrier());
  int values[2] = {};
  if (world.rank() == Rank{1}) {
    const auto done = world.allreduce(std::span{values, 1}, Reduction::sum);
    std::printf("rank 1 returned with %s\n", done ? "success" : name(done.error().cause));
    std::fflush(stdout);
    static_cast<void>(world.send(Rank{0}, Tag{2}, {}).wait());
    return 0;
  }
  std::deque<Request> requests;
  while (!control && (requests.empty() || !requests.back().refused()))
    requests.push_back(world.read({Rank{0}, Key{1}}, {}));
  const auto done = world.allreduce(std::span{values, control ? 2U : 1U}, Reduction::sum);
  std::printf("rank 0 returned with %s, holding %zu requests\n",
              done ? "success" : name(done.error().cause), requests.size());
  requests.clear();
  // As it was told to try again, it does.
  const auto again = world.allreduce(std::span{values, 1}, Reduction::sum);
  std::printf("and then with %s\n", again ? "success" : name(again.error().cause));
  if (!world.receive(Rank{1}, Tag{2}, {}).wait(8s))
    std::printf("rank 1 is still waiting after 8 s\n");
}
