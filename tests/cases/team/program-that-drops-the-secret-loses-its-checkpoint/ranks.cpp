// A team of 30 steps. Once it works, each rank takes the job's secret out of its environment, so
// that the tools that it runs don't get it. One rank is killed after step 10 has been confirmed.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>

orrery::Result<> attempt(orrery::Generation& now) {
  const char* control = std::getenv("CONTROL");
  if (control == nullptr || *control == '\0') unsetenv("ORRERY_SECRET");
  const bool is_victim = now.number() == 1 && now.group().rank().value == 1;
  for (std::uint64_t step = now.step() + 1; step <= 30; ++step) {
    if (auto met = now.group().barrier(); !met) return met;
    if (step % 5 != 0) continue;
    if (auto saved = now.save(step, std::span(&step, 1)); !saved) return saved;
    if (is_victim && now.confirmed() >= 10) {
      std::printf("step %lu is confirmed\n", now.confirmed());
      std::fflush(stdout);
      raise(SIGKILL);
    }
  }
  return now.finish();
}

int main() {
  auto team = orrery::Team::join({.patience = std::chrono::seconds(8)});
  if (!team) return 1;
  while (auto now = team->next()) (void)attempt(*now);
  return team->outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
