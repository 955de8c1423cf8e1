// A team that takes 30 steps of 0.1 s, and saves after each. It may shrink to two ranks.
#include <cstdio>
#include <orrery/team.hpp>
#include <thread>

orrery::Result<> attempt(orrery::Generation& now) {
  for (auto step = now.step() + 1; step <= 30; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (auto met = now.group().barrier(); !met) return met;
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
    if (now.group().rank().value == 0) std::printf("saved step %lu\n", step);
  }
  return now.finish();
}

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join({.fewest_slots = 2}).value();
  while (auto now = team.next()) (void)attempt(*now);
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  std::puts("the team has finished");
}
