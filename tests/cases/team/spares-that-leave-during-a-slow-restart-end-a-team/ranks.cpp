// Takes 300 steps of 10 ms, and saves after the tenth. Rank 2 is killed in step 30, and is slow to
// start again. The ranks from 3 on are spares, and leave after 1.5 s.
#include <csignal>
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

int main() {
  const int rank = std::atoi(std::getenv("ORRERY_RANK"));
  const bool control = std::getenv("CONTROL") != nullptr;
  const bool restarted = std::atoi(std::getenv("ORRERY_RESTARTED")) != 0;
  if (restarted) std::this_thread::sleep_for(control ? 3s : 9s);
  auto team = orrery::Team::join({.patience = restarted ? 4s : 12s}).value();
  if (rank >= 3) {
    std::this_thread::sleep_for(1500ms);
    return 0;
  }
  const auto attempt = [&](orrery::Generation& now) -> orrery::Result<> {
    for (auto step = now.step() + 1; step <= 300; ++step) {
      std::this_thread::sleep_for(10ms);
      if (step == 30 && rank == 2 && !restarted) std::raise(SIGKILL);
      if (auto met = now.group().barrier(); !met) return met;
      if (step != 10) continue;
      if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
    }
    return now.finish();
  };
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
