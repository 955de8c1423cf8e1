// Two disjoint halves of 130 in the world's context. Rank 0 is killed, and rank 2 makes its half
// late, unless CONTROL=1.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>
using namespace orrery;
using namespace std::chrono_literals;
int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  world.duplicate().value().barrier().value();
  std::vector<Rank> members;
  for (int rank = self / 130 * 130; rank < self / 130 * 130 + 130; ++rank)
    members.push_back({rank});
  std::this_thread::sleep_for(self == 2 && !*arguments[1] ? 3500ms : self == 0 ? 800ms : 500ms);
  if (self == 0) std::raise(SIGKILL);
  const Group row = world.subgroup(Context{0}, members).value();
  for (int step = 0; step < 20; ++step) {
    if (const auto done = row.barrier(); !done) {
      if (self >= 130) std::printf("other row: %s\n", done.error().message().c_str());
      // A world that is dropped before the news of the loss has come may bid farewell itself.
      std::this_thread::sleep_for(2s);
      return 0;
    }
    std::this_thread::sleep_for(200ms);
  }
  std::puts("ok");
}
