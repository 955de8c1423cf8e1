// A team that takes 30 steps of 0.1 s, and saves 20 MB after every fifth.
#include <cstdio>
#include <orrery/team.hpp>
#include <thread>
#include <vector>

orrery::Result<> attempt(orrery::Generation& now) {
  const std::vector<char> state(20'000'000, 1);
  for (auto step = now.step() + 1; step <= 30; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (auto met = now.group().barrier(); !met) return met;
    if (now.group().rank().value == 0) std::printf("confirmed step %lu\n", now.confirmed());
    if (step % 5 != 0) continue;
    if (auto saved = now.save(step, std::span{state}); !saved) return saved;
  }
  return now.finish();
}

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
