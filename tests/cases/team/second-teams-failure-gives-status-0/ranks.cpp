// One phase of a job: a team that meets once and finishes. Its argument is the phase's name.
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>

int main(int, char** arguments) {
  auto team = orrery::Team::join({.patience = std::chrono::seconds(4)});
  if (!team) return 1;
  while (auto now = team->next()) {
    if (now->group().barrier()) (void)now->finish();
  }
  const bool finished = team->outcome() == orrery::TeamOutcome::finished;
  std::printf("the %s phase has %s\n", arguments[1], finished ? "finished" : "failed");
  if (std::getenv("CONTROL") != nullptr && *std::getenv("CONTROL") != '\0') return finished ? 0 : 1;
  std::exit(finished ? 0 : 1);
}
