#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;

int main() {
  constexpr int limit = 1 << 21;
  const Job job = Job::join().value();
  Endpoint idle = Endpoint::open().value();
  const Group pair = job.group(Context{9}, std::array{job.address(), idle.address()}).value();
  const auto is_refused = [&](Rank to) { return pair.send(to, Tag{1}, {}).refused(); };
  // The library hears of the count at the agent's next tick.
  const auto comes_to_be = [&](bool refused, Rank to) {
    for (int tries = 0; tries < 100; ++tries, usleep(100'000)) {
      if (is_refused(to) == refused) return true;
    }
    return false;
  };
  // Each drop waits for the agent, so many threads share its rounds.
  std::atomic<int> count = 0;
  std::vector<std::jthread> threads;
  for (int index = 0; index < 32; ++index) {
    threads.emplace_back([&] {
      while (count < limit + 100 && !is_refused(Rank{1})) ++count;
    });
  }
  threads.clear();
  const bool limited = count >= limit && comes_to_be(true, Rank{1});
  if (!idle.leave()) return 1;
  std::printf("%s: after %d dropped sends, the next was %s\n",
              limited && comes_to_be(false, Rank{0}) ? "held" : "broken", count.load(),
              limited ? "refused" : "taken");
}
