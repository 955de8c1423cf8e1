// Saves once. From then on a rank dies in each of twelve generations, each time another one. The
// arguments are the number of the signal, and a file that gets a byte for each death.
#include <csignal>
#include <filesystem>
#include <fstream>
#include <orrery/team.hpp>
#include <string>
#include <thread>

using namespace std::chrono_literals;

static orrery::Result<> attempt(orrery::Generation& now, int signal, const char* deaths) {
  const orrery::Rank victim{static_cast<int>(std::filesystem::file_size(deaths))};
  if (auto met = now.group().barrier(); !met) return met;
  if (const int state = 1; now.step() == 0) {
    if (auto saved = now.save(1, std::span{&state, 1}); !saved) return saved;
  }
  std::this_thread::sleep_for(400ms);
  if (now.group().rank() == victim) {
    std::ofstream(deaths, std::ios::app) << 'x';
    std::raise(signal);
  }
  if (auto met = now.group().barrier(); !met) return met;
  return now.finish();
}

int main(int, char** arguments) {
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) (void)attempt(*now, std::stoi(arguments[1]), arguments[2]);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
