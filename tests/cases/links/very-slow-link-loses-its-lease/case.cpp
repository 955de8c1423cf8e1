// Rank 0 sends 60 KB to rank 1, once the link has been slowed down.
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  std::vector<char> message(60'000, 'x');
  if (world.rank().value == 1) return !world.receive(Rank{0}, Tag{1}, std::span{message}).wait();

  std::ofstream{arguments[1]};
  while (!std::filesystem::exists(arguments[2])) std::this_thread::sleep_for(5ms);
  const auto sent = world.send(Rank{1}, Tag{1}, std::span{message}).wait();
  std::printf("%s\n", sent ? "held: it arrived" : ("broken: " + sent.error().message()).c_str());
  std::fflush(stdout);
}
