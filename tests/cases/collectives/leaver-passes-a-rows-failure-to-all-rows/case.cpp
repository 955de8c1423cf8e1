// Two disjoint rows of four in the world's context. Rank 0 drops a barrier of its row, whose ranks
// then return at once. With CONTROL=1 they stay until the other row is done.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  world.duplicate().value().barrier().value();
  std::vector<Rank> members;
  for (int rank = self / 4 * 4; rank < self / 4 * 4 + 4; ++rank) members.push_back({rank});
  const Group row = world.subgroup(Context{0}, members).value();
  if (self < 4) {
    if (self == 0) std::ignore = row.start_barrier();
    if (self != 0) std::this_thread::sleep_for(500ms);
    std::ignore = row.barrier();
    const char* control = std::getenv("CONTROL");
    if (control != nullptr && *control != '\0') std::this_thread::sleep_for(6s);
    return 0;
  }
  for (int step = 0; step < 15; ++step) {
    std::this_thread::sleep_for(200ms);
    if (const auto done = row.barrier(); !done) {
      std::printf("other row: %s\n", done.error().message().c_str());
      return 0;
    }
  }
  std::puts("ok");
}
