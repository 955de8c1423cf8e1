// Every rank waits with a wildcard, and says how that has ended. Once the file `go` exists, rank 0
// sends to the rank that the second argument names.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  const auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  Request wildcard = world.receive(any_source, Tag{1}, {});
  std::puts("ready");
  std::fflush(stdout);
  while (::access(arguments[1], F_OK) != 0) ::usleep(20'000);

  const auto start = std::chrono::steady_clock::now();
  Request send;
  if (world.rank() == Rank{0}) send = world.send(Rank{std::atoi(arguments[2])}, Tag{2}, {});
  const auto ended = wildcard.wait(7s);
  const bool has_failed = !ended && ended.error().cause == Cause::peer_unreachable;
  const auto took = std::chrono::steady_clock::now() - start;
  std::printf("%s %d after %ld ms\n", has_failed ? "failed" : "waits", world.rank().value,
              static_cast<long>(took / 1ms));
  std::fflush(stdout);
  ::pause();
}
