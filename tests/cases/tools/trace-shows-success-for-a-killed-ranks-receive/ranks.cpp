// The first run is killed while it waits. The second only leaves.
#include <unistd.h>

#include <csignal>
#include <orrery/orrery.hpp>

int main() {
  const orrery::Job job = orrery::Job::join().value();
  if (job.restarted()) return usleep(500'000);
  int value = 0;
  const orrery::Request never =
      job.world().receive(orrery::any_source, orrery::Tag{1}, std::span{&value, 1});
  // The agent takes commands in order, so it has the receive once it has answered this.
  (void)job.world().probe(orrery::any_source, orrery::Tag{2}, std::chrono::milliseconds{10});
  usleep(300'000);
  std::raise(SIGKILL);
}
