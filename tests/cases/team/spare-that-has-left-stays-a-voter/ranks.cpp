// Takes 150 steps of 20 ms, and saves after each. The spare, rank 3, goes after a second: by
// destroying its Team, or with an argument by _exit. Rank 0 is killed once, at step 140.
#include <unistd.h>

#include <csignal>
#include <orrery/team.hpp>
#include <thread>

int number_in(const char* variable) {
  return std::atoi(std::getenv(variable));
}

orrery::Result<> attempt(orrery::Generation& now) {
  const bool is_victim = number_in("ORRERY_RANK") == 0 && number_in("ORRERY_RESTARTED") == 0;
  for (auto step = now.step() + 1; step <= 150; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    if (step == 140 && is_victim) std::raise(SIGKILL);
    if (auto met = now.group().barrier(); !met) return met;
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main(int count, char**) {
  auto team = orrery::Team::join({.patience = std::chrono::seconds(6)}).value();
  if (number_in("ORRERY_RANK") == 3) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    if (count > 1) ::_exit(0);
    return 0;
  }
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
