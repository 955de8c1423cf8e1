// Saves 1 MB at every step, in three copies, and rank 3 goes for good at step 5. The budget is 9
// MB, half as much again as six processes need. With CONTROL=1 it is twice that.
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>
#include <string_view>
#include <vector>

orrery::Result<> attempt(orrery::Generation& now) {
  const std::vector<char> state(1'000'000);
  for (auto step = now.step() + 1; step <= 20; ++step) {
    if (step == 5 && std::string_view{std::getenv("ORRERY_RANK")} == "3") {
      std::puts("rank 3 goes");
      std::_Exit(0);
    }
    if (auto saved = now.save(step, std::span{state}); !saved) return saved;
  }
  return now.finish();
}

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::size_t budget = std::getenv("CONTROL") ? 18'000'000 : 9'000'000;
  auto team = orrery::Team::join({.fewest_slots = 5, .checkpoint_bytes = budget}).value();
  while (auto now = team.next()) (void)attempt(*now);
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  std::puts("finished");
}
