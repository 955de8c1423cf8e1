// The root exits as soon as its broadcast has succeeded. Rank 1 enters only after that.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int count, char**) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  const bool is_root = world.rank() == Rank{0};
  pid_t root = getpid();
  world.broadcast(Rank{0}, std::span{&root, 1}).value();
  world.barrier().value();
  if (!is_root) {
    // A root that waits for its members does not exit.
    for (int look = 0; look < 200 && kill(root, 0) == 0; ++look) usleep(10'000);
    sleep(1);
  }
  int value = is_root ? 7 : 0;
  const auto done = world.broadcast(Rank{0}, std::span{&value, 1});
  if (is_root) {
    if (done) std::puts("the root has succeeded");
    if (count > 1) std::ignore = job.leave();
    _exit(0);
  }
  if (done && value == 7) return std::puts("held: the late member got the value"), 0;
  std::printf("broken: %s\n", done ? "the value is wrong" : done.error().message().c_str());
}
