// A team of one slot. The rank that the argument names joins 2.5 s late and works. The others
// destroy their Team after 0.3 s, before any generation.
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <orrery/team.hpp>

int main(int, char** arguments) {
  const bool stays = std::strcmp(std::getenv("ORRERY_RANK"), arguments[1]) == 0;
  if (stays) usleep(2'500'000);
  auto team = orrery::Team::join({.slots = 1, .patience = std::chrono::seconds(12)});
  if (!team) return 1;
  if (!stays) return usleep(300'000);
  while (auto now = team->next()) (void)now->finish();
  return team->outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
