// Rank 2 takes the argument's milliseconds to find that its input is damaged. The others join a
// team.
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

int main(int, char** arguments) {
  if (std::atoi(std::getenv("ORRERY_RANK")) == 2) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::atoi(arguments[1])));
    return 3;
  }
  auto team = orrery::Team::join({.patience = std::chrono::seconds(5)}).value();
  while (auto now = team.next()) (void)now->finish();
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
