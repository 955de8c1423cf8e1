// A team that finishes at once. Its ranks then work on until the named file exists.
#include <unistd.h>

#include <cstdio>
#include <orrery/team.hpp>

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) (void)now->finish();
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  std::puts("the team has finished");
  while (::access(arguments[1], F_OK) != 0) ::usleep(20'000);
}
