// A team that takes 60 steps of 50 ms, and prints 45 KB in each.
#include <cstdio>
#include <orrery/team.hpp>
#include <thread>

orrery::Result<> attempt(orrery::Generation& now) {
  for (auto step = now.step() + 1; step <= 60; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    for (int line = 0; line < 500; ++line) std::printf("step %lu: %080d\n", step, line);
    if (step == 1) std::fputs("has printed\n", stderr);
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main() {
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) (void)attempt(*now);
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  std::fputs("the team has finished\n", stderr);
}
