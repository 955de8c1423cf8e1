// Rank 0 waits for a message that rank 1 sends once the file exists.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  const bool sends = world.rank().value == 1;
  if (!sends) std::puts("ready");
  if (sends || std::getenv("CONTROL") != nullptr) {
    while (access(arguments[1], F_OK) != 0) std::this_thread::sleep_for(5ms);
  }
  Request request = sends ? world.send(Rank{0}, Tag{1}, {}) : world.receive(Rank{1}, Tag{1}, {});
  const auto done = request.wait();
  if (!sends) std::printf("ended: %s\n", done ? "success" : name(done.error().cause));
  std::this_thread::sleep_for(60s);
}
