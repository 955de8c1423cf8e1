// Ranks 0 and 1 take 3 s to start, and rank 2 takes 7 s. The others are spares, and leave as soon
// as they have joined.
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

int main() {
  const int rank = std::atoi(std::getenv("ORRERY_RANK"));
  const char* control = std::getenv("CONTROL");
  if (rank < 2 && (control == nullptr || *control == '\0')) std::this_thread::sleep_for(3s);
  if (rank == 2) std::this_thread::sleep_for(7s);
  auto team = orrery::Team::join({.patience = 20s}).value();
  if (rank >= 3) return 0;
  while (auto now = team.next()) (void)now->finish();
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
