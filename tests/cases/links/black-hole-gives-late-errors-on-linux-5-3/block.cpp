// After a barrier, rank 0 makes the file `ready` and waits for `faulty`. Then it sends 16 MB, and
// prints how long that took to end.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>
#include <string>
#include <vector>

int main(int, char** arguments) {
  using namespace std::chrono;
  const auto job = orrery::Job::join();
  if (!job || !job->world().barrier()) return 2;
  const orrery::Group world = job->world();
  const std::string folder = arguments[1];
  const bool sends = world.rank().value == 0;
  std::vector<char> block(16 << 20);
  if (sends) std::ofstream(folder + "/ready");
  while (access((folder + "/faulty").c_str(), F_OK) != 0) usleep(1000);
  const auto start = steady_clock::now();
  auto request = sends ? world.send(orrery::Rank{1}, orrery::Tag{1}, std::span{block})
                       : world.receive(orrery::Rank{0}, orrery::Tag{1}, std::span{block});
  const auto outcome = request.wait(seconds(40));
  if (sends)
    std::printf("%ld ms: %s\n", (steady_clock::now() - start) / 1ms,
                outcome ? "sent" : outcome.error().message().c_str());
  std::fflush(stdout);
  sleep(1);
  _exit(0);
}
