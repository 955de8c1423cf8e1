// Says whether it has restarted, and how a barrier ends.
#include <cstdio>
#include <orrery/orrery.hpp>

int main() {
  const orrery::Job job = orrery::Job::join().value();
  const auto met = job.world().barrier();
  std::printf("rank %d, restarted: %s, barrier: %s\n", job.world().rank().value,
              job.restarted() ? "yes" : "no", met ? "ok" : met.error().message().c_str());
}
