// Rank 1 waits for a message for a second. Rank 0 then sends it small ones, one after the other.
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  const bool sends = world.rank().value == 0;
  // One of the three rests all but surely ends while a probe is under way.
  for (const auto rest : {1000ms, 1100ms, 1200ms}) {
    if (sends && std::getenv("CONTROL") == nullptr) std::this_thread::sleep_for(rest);
    for (int count = 0; count < 25; ++count) {
      Request request =
          sends ? world.send(Rank{1}, Tag{1}, {}) : world.receive(Rank{0}, Tag{1}, {});
      if (const auto done = request.wait(); !done) {
        std::printf("error: %s\n", done.error().message().c_str());
        return 0;
      }
    }
  }
  std::puts("done");
}
