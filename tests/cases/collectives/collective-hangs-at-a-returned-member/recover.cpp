// Rank 1 dies and is restarted. Both ranks recover as docs/api.md says: acknowledge the return,
// make a group in a fresh context, and go on. With two deaths, the second falls between rank 0's
// acknowledgement and its barrier.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  const std::string folder = arguments[1];
  const int deaths = std::atoi(arguments[2]);
  const auto first_to = [&](const std::string& name) {
    return open((folder + name).c_str(), O_CREAT | O_EXCL | O_WRONLY, 0600) >= 0;
  };
  const auto await = [&](const std::string& name) {
    while (access((folder + name).c_str(), F_OK)) usleep(1000);
  };
  const Job job = Job::join().value();
  const Group world = job.world();
  const auto acknowledge_return = [&] {
    for (;;) {
      const PeerEvent event = job.next_event(forever).value();
      job.acknowledge(event);
      if (event.change == PeerChange::restarted) return;
    }
  };

  if (world.rank().value == 0) {
    (void)world.barrier();
    acknowledge_return();
    const Group fresh = world.with_context(Context{5}).value();
    first_to("/acknowledged"), await("/entering"), usleep(500'000);  // It computes.
    const auto met = fresh.barrier();
    std::printf("rank 0: %s\n", met ? "ok" : name(met.error().cause));
    std::fflush(stdout);
    if (!met) acknowledge_return();
    await("/ended");
    return 0;
  }

  if (first_to("/first")) (void)world.barrier(), _exit(9);
  await("/acknowledged");
  if (deaths == 2 && first_to("/second")) _exit(9);
  std::thread([&] {
    sleep(7);
    std::puts("rank 1: still in its barrier after 7 s");
    std::fflush(stdout), first_to("/ended"), _exit(0);
  }).detach();
  first_to("/entering");
  const auto met = world.with_context(Context{5}).value().barrier();
  std::printf("rank 1: ended, %s\n", met ? "ok" : name(met.error().cause));
  first_to("/ended");
}
