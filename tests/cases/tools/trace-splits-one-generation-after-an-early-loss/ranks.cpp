// A team whose ranks run independent steps. Rank r reads its input for r * LOAD ms, and then takes
// ten steps of 20 ms. Step 5 of the last rank takes 500 ms. The first argument is LOAD. With a
// second, rank 0 of the first generation is killed before anybody has marked a step.
#include <csignal>
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

static void attempt(Generation& now, int load, bool kills) {
  const int rank = now.group().rank().value;
  if (kills && now.number() == 1 && rank == 0) std::raise(SIGKILL);
  if (!now.group().barrier()) return;
  std::this_thread::sleep_for(rank * load * 1ms);
  now.endpoint().mark_step();
  for (int step = 1; step <= 10; ++step) {
    std::this_thread::sleep_for(step == 5 && rank == now.group().size() - 1 ? 500ms : 20ms);
    now.endpoint().mark_step();
  }
  (void)now.finish();
}

int main(int count, char** arguments) {
  auto team = Team::join();
  if (!team) return 1;
  while (auto now = team->next()) attempt(*now, std::atoi(arguments[1]), count > 2);
  return team->outcome() == TeamOutcome::finished ? 0 : 1;
}
