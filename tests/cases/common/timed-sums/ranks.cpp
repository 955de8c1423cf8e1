// Ranks that add up their ones ten times a second, for as many seconds as the argument says.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

int main(int, char** arguments) {
  auto job = orrery::Job::join().value();
  for (int round = 0; round < 10 * std::atoi(arguments[1]); ++round) {
    int one = 1;
    if (auto summed = job.world().allreduce(std::span{&one, 1}, orrery::Reduction::sum); !summed) {
      std::printf("round %d: %s\n", round, summed.error().message().c_str());
      return 1;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}
