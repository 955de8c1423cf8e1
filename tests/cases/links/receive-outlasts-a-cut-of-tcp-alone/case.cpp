// Once the file exists, rank 0 waits for a message from rank 1, which sends it only with SEND=1.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  const bool receives = world.rank().value == 0;
  const bool sends = std::getenv("SEND") != nullptr;
  if (receives) std::puts("ready");
  while (access(arguments[1], F_OK) != 0) std::this_thread::sleep_for(5ms);

  Request request;
  if (receives) request = world.receive(Rank{1}, Tag{1}, {});
  if (sends) std::this_thread::sleep_for(2s);
  if (sends && !receives) request = world.send(Rank{0}, Tag{1}, {});
  if (receives) {
    const auto start = Clock::now();
    const auto done = request.wait(7s);
    std::printf("after %ld ms: %s\n", long((Clock::now() - start) / 1ms),
                done ? "success" : name(done.error().cause));
  }
  std::this_thread::sleep_for(60s);
}
