// The last three ranks work. Two take 3 s to start, and the last 12 s. The others leave as soon as
// they have joined.
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

int main(int /*count*/, char** words) {
  const int behind = std::atoi(words[1]) - 1 - std::atoi(std::getenv("ORRERY_RANK"));
  if (behind < 3) std::this_thread::sleep_for(behind == 0 ? 12s : 3s);
  auto team = orrery::Team::join({.slots = 3, .patience = 30s}).value();
  if (behind >= 3) return 0;
  while (auto now = team.next()) (void)now->finish();
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
