// Rank 0 works for 5 s, and the others for 12 s.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

int main() {
  auto job = orrery::Job::join().value();
  std::this_thread::sleep_for(std::chrono::seconds(job.world().rank().value == 0 ? 5 : 12));
  if (!job.leave()) return 1;
  std::puts("a rank has ended well");
}
