// A team that takes 60 steps of 0.1 s. Only its first rank prints.
#include <cstdio>
#include <orrery/team.hpp>
#include <thread>

orrery::Result<> attempt(orrery::Generation& now) {
  const bool prints = now.group().rank().value == 0;
  for (auto step = now.step() + 1; step <= 60; ++step) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
    if (prints && now.confirmed() > 0) std::puts("confirmed");
  }
  auto finished = now.finish();
  if (finished && prints) std::puts("the team has finished");
  return finished;
}

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join({.patience = std::chrono::seconds(10)});
  if (!team) {
    std::puts(team.error().message().c_str());
    return 1;
  }
  while (auto now = team->next()) (void)attempt(*now);
  return team->outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
