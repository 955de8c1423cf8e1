// Machine 0 has ranks 0 and 1. Rank 2 sends 3,000 empty messages to rank 0, which claims them all
// and receives none yet. Rank 3 then sends one empty message to rank 1, which has none waiting.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  constexpr int count = 3000;
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  std::vector<Request> sends;
  std::vector<Claim> claims;
  for (int sent = 0; self == 2 && sent < count; ++sent)
    sends.push_back(world.send(Rank{0}, Tag{1}, {}));
  if (self == 0) {
    std::this_thread::sleep_for(500ms);
    while (std::getenv("CONTROL") == nullptr && claims.size() < count) {
      auto claim = world.claim(Rank{2}, Tag{1}, 2s);
      if (!claim) break;
      claims.push_back(std::move(*claim));
    }
    std::printf("claimed %zu\nenvelopes %lu\n", claims.size(),
                job.statistics().value().waiting_envelopes);
  }
  if (!world.barrier()) return 2;
  if (self == 3)
    std::printf("the send to the idle rank %s\n",
                world.send(Rank{1}, Tag{1}, {}).wait(5s) ? "completed" : "is stuck");
  return world.barrier() ? 0 : 2;
}
