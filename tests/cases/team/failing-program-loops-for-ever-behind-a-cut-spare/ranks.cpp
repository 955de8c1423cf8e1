// A program that fails by itself in step 8, in every generation. Rank 0 prints each generation's
// number.
#include <cstdio>
#include <filesystem>
#include <orrery/team.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

static void attempt(Generation& now, const char* go) {
  if (now.group().rank() == Rank{0})
    std::printf("generation %u from step %lu with %d ranks\n", now.number(), now.step(),
                now.group().size());
  for (auto step = now.step() + 1; step < 8; ++step) {
    while (step == 7 && !std::filesystem::exists(go)) std::this_thread::sleep_for(20ms);
    std::this_thread::sleep_for(20ms);
    if (!now.group().barrier()) return;
    if (step % 3 == 0 && !now.save(step, std::span{&step, 1})) return;
  }
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = Team::join({.patience = 10s});
  if (!team) return 1;
  while (auto now = team->next()) attempt(*now, arguments[1]);
  return 1;
}
