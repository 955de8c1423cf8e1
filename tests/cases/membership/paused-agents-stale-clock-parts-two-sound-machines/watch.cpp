// Each rank talks to the others once. Ranks 1 and 2 then say if they lose each other, until the
// file $PAUSE.end exists.
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  Job job = Job::join().value();
  const Group world = job.world();
  const auto self = world.rank().value;
  for (const auto step : {1, 2}) {
    if (!world.send(Rank{static_cast<decltype(Rank::value)>((self + step) % 3)}, Tag{0}, {}).wait())
      return 2;
  }
  if (!world.barrier()) return 2;
  std::printf("ready %d\n", static_cast<int>(self));
  std::fflush(stdout);
  Request waiting;
  if (self != 0) waiting = world.receive(Rank{self == 1 ? 2 : 1}, Tag{1}, {});
  const std::string end = std::string{std::getenv("PAUSE")} + ".end";
  while (!std::filesystem::exists(end)) {
    if (self != 0 && waiting.test()) {
      if (!std::filesystem::exists(end)) std::printf("parted %d\n", static_cast<int>(self));
      return 0;
    }
    std::this_thread::sleep_for(20ms);
  }
}
