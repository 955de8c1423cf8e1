// Takes 150 steps of 20 ms, and saves after each. The ranks from the first argument on are spares.
// They destroy their Team after a second, unless CONTROL is set.
#include <cstdio>
#include <orrery/team.hpp>
#include <thread>

orrery::Result<> attempt(orrery::Generation& now) {
  for (auto step = now.step() + 1; step <= 150; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    if (auto met = now.group().barrier(); !met) return met;
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main(int, char** arguments) {
  auto team = orrery::Team::join({.patience = std::chrono::seconds(3)}).value();
  if (std::atoi(std::getenv("ORRERY_RANK")) >= std::atoi(arguments[1]) && !std::getenv("CONTROL")) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    return 0;
  }
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
