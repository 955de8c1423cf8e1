// A team that takes 40 steps of 0.1 s, and saves after each. Every rank logs 4 KB for each step.
#include <cstdio>
#include <orrery/team.hpp>
#include <thread>

orrery::Result<> attempt(orrery::Generation& now) {
  for (auto step = now.step() + 1; step <= 40; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    std::printf("confirmed step %lu %4096s\n", now.confirmed(), "");
    if (auto met = now.group().barrier(); !met) return met;
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join({.patience = std::chrono::seconds(8)}).value();
  while (auto now = team.next()) (void)attempt(*now);
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  std::fputs("the team has finished\n", stderr);
}
