// Twenty steps of 20 ms, with a checkpoint after every second. Step 15 takes 900 ms. Rank 0 of the
// first generation is killed in step 7. The argument is the number of slots.
#include <csignal>
#include <cstdlib>
#include <orrery/team.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

static void mark_step(Generation& now) {
  if (now.group().rank() == Rank{0} || std::getenv("ONLY_RANK_0_MARKS") == nullptr)
    now.endpoint().mark_step();
}

static void attempt(Generation& now) {
  mark_step(now);
  for (auto step = now.step() + 1; step <= 20; ++step) {
    std::this_thread::sleep_for(step == 15 ? 900ms : 20ms);
    if (!now.group().barrier()) return;
    if (now.number() == 1 && step == 7 && now.group().rank() == Rank{0}) std::raise(SIGKILL);
    if (step % 2 == 0 && !now.save(step, std::span{&step, 1})) return;
    mark_step(now);
  }
  (void)now.finish();
}

int main(int, char** arguments) {
  auto team = Team::join({.slots = std::atoi(arguments[1])});
  if (!team) return 1;
  while (auto now = team->next()) attempt(*now);
  return team->outcome() == TeamOutcome::finished ? 0 : 1;
}
