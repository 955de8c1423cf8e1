// Takes 120 steps of 50 ms, and saves after 10 and 110. Once the first save is confirmed, machine 1
// goes bad: its ranks die within a second whenever they work. The argument is a file to mark that.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <orrery/team.hpp>
#include <thread>

orrery::Result<> attempt(orrery::Generation& now, const char* mark) {
  const bool on_bad_machine = std::atoi(std::getenv("ORRERY_MACHINE")) == 1;
  int steps_to_live = 6 + 3 * (std::atoi(std::getenv("ORRERY_RANK")) % 4);
  for (auto step = now.step() + 1; step <= 120; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    if (now.confirmed() == 10) std::ofstream{mark};
    if (on_bad_machine && ::access(mark, F_OK) == 0 && --steps_to_live == 0) std::raise(SIGKILL);
    if (auto met = now.group().barrier(); !met) return met;
    if (step % 100 != 10) continue;
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main(int, char** arguments) {
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) (void)attempt(*now, arguments[1]);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
