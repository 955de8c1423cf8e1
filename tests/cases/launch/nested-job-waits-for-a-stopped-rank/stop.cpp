// Rank 1 stops itself. Rank 0 waits for a message from it, and says how that ended.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  pid_t stopped = ::getpid();
  const std::span bytes = std::as_writable_bytes(std::span{&stopped, 1});
  if (world.rank() == Rank{1}) {
    if (!world.send_synchronous(Rank{0}, Tag{}, bytes).wait()) return 2;
    return std::raise(SIGSTOP);
  }
  if (!world.receive(Rank{1}, Tag{}, bytes).wait()) return 2;
  Request never = world.receive(Rank{1}, Tag{}, bytes);
  for (int waited = 0; waited < 2000 && !never.test(); ++waited) ::usleep(10'000);
  std::printf("receive: %s\n", never.test() ? never.wait().error().message().c_str() : "nothing");
  std::fflush(stdout);
  ::kill(stopped, SIGKILL);
}
