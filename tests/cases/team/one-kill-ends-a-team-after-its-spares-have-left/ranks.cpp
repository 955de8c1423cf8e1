// Takes 300 steps of 10 ms, and saves after the tenth. The spare leaves after 0.7 s, and rank 0 is
// killed in step 200.
#include <csignal>
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

int main() {
  const int rank = std::atoi(std::getenv("ORRERY_RANK"));
  const bool control = std::getenv("CONTROL") != nullptr;
  const bool restarted = std::atoi(std::getenv("ORRERY_RESTARTED")) != 0;
  auto team = orrery::Team::join({.patience = 6s}).value();
  if (rank == 3 && !control) {
    std::this_thread::sleep_for(700ms);
    return 0;
  }
  const auto attempt = [&](orrery::Generation& now) -> orrery::Result<> {
    for (auto step = now.step() + 1; step <= 300; ++step) {
      std::this_thread::sleep_for(10ms);
      if (step == 200 && rank == 0 && !restarted) std::raise(SIGKILL);
      if (auto met = now.group().barrier(); !met) return met;
      if (step != 10) continue;
      if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
    }
    return now.finish();
  };
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
