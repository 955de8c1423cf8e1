// Takes 100 steps of 20 ms, and saves after step 10 alone. The ranks from 3 on are spares, which
// destroy their Team after as many milliseconds as the first argument says, unless CONTROL is set.
// With a second argument, rank 0 is killed once, at step 90.
#include <csignal>
#include <orrery/team.hpp>
#include <thread>

int number_in(const char* variable) {
  return std::atoi(std::getenv(variable));
}

orrery::Result<> attempt(orrery::Generation& now, bool is_victim) {
  for (auto step = now.step() + 1; step <= 100; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    if (step == 90 && is_victim) std::raise(SIGKILL);
    if (auto met = now.group().barrier(); !met) return met;
    if (step != 10) continue;
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  return now.finish();
}

int main(int count, char** arguments) {
  auto team = orrery::Team::join({.patience = std::chrono::seconds(6)}).value();
  const int rank = number_in("ORRERY_RANK");
  if (rank >= 3 && !std::getenv("CONTROL")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::atoi(arguments[1])));
    return 0;
  }
  const bool is_victim = count > 2 && rank == 0 && number_in("ORRERY_RESTARTED") == 0;
  while (auto now = team.next()) (void)attempt(*now, is_victim);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
