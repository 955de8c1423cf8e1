// Rank 0 sends a message, which sets off the relay's faults. Rank 1 answers once they are over.
// Until then nothing waits for the link.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  const bool asks = world.rank().value == 0;
  char text[] = "TRIGGER";
  const auto bytes = std::as_writable_bytes(std::span(text));
  std::this_thread::sleep_for(1s);
  if (asks && !world.send(Rank{1}, Tag{1}, bytes).wait()) return 2;
  std::this_thread::sleep_for(11s);
  Request request = asks ? world.receive(Rank{1}, Tag{2}, {}) : world.send(Rank{0}, Tag{2}, {});
  const auto done = request.wait();
  if (asks) std::printf("ended: %s\n", done ? "success" : name(done.error().cause));
  std::this_thread::sleep_for(60s);
}
