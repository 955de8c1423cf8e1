// A team that starts once the file BEGIN exists, and takes ten steps. Each rank then does last work
// of its own until END exists. The arguments are END and BEGIN.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

orrery::Result<> attempt(orrery::Generation& now) {
  for (auto step = now.step() + 1; step <= 10; ++step) {
    std::this_thread::sleep_for(500ms);
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  // Rank 0 asks late starters itself, and would so get links to all machines.
  std::puts("started");
  while (!std::filesystem::exists(arguments[2])) std::this_thread::sleep_for(20ms);
  if (std::atoi(std::getenv("ORRERY_RANK")) == 0) std::this_thread::sleep_for(300ms);
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) (void)attempt(*now);
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  std::puts("the team has finished");
  while (!std::filesystem::exists(arguments[1])) std::this_thread::sleep_for(100ms);
  std::puts("the last work is done");
}
