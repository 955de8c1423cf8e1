// Rank 2 takes 7 s to start. The ranks from 3 on are spares, and leave as soon as they have joined.
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

int main() {
  const int rank = std::atoi(std::getenv("ORRERY_RANK"));
  if (rank == 2) std::this_thread::sleep_for(7s);
  auto team = orrery::Team::join({.patience = rank == 2 ? 7s : 14s}).value();
  if (rank >= 3 && std::getenv("CONTROL") == nullptr) return 0;
  while (auto now = team.next()) (void)now->finish();
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
