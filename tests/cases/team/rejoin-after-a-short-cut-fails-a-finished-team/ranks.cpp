// The team finishes at once. Rank R then does its last work until the file FOLDER/end-R exists.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <orrery/team.hpp>
#include <thread>

int main(int, char** arguments) {
  {
    auto team = orrery::Team::join().value();
    while (auto now = team.next()) (void)now->finish();
    if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  }
  std::puts("the team has finished");
  std::fflush(stdout);
  const std::string end = std::string(arguments[1]) + "/end-" + std::getenv("ORRERY_RANK");
  while (!std::filesystem::exists(end)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  std::puts("the last work is done");
}
