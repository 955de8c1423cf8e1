// Rank 0 sends rank 1 a result, which succeeds, and makes buffer-only sends to ranks 1 and 2.
// Rank 2 dies, so the leave gives that error. Rank 0 then ends at once. Rank 1 receives late.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  if (!world.barrier()) return 2;
  std::vector<char> block(1 << 20);
  long result = 42;
  if (world.rank().value == 0) {
    if (!world.send(Rank{1}, Tag{1}, {&result, sizeof result}).wait()) return 2;
    if (!std::getenv("CONTROL") && !world.send_buffered(Rank{1}, Tag{2}, std::span{block}))
      return 2;
    if (!world.send_buffered(Rank{2}, Tag{2}, std::span{block})) return 2;
    const auto left = job.leave();
    std::printf("left: %s\n", left ? "well" : left.error().message().c_str());
    _exit(0);
  }
  std::this_thread::sleep_for(500ms);
  if (world.rank().value == 2) raise(SIGKILL);
  std::this_thread::sleep_for(7s);
  const auto got = world.receive(Rank{0}, Tag{1}, {&result, sizeof result}).wait(5s);
  std::printf("result: %s\n", got ? "arrived" : got.error().message().c_str());
}
