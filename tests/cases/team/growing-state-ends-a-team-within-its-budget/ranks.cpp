// Each rank's state grows evenly from 3.1 to 4.4 MB in ten steps. A save that the budget refuses is
// told.
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>
#include <vector>

orrery::Result<> attempt(orrery::Generation& now) {
  for (auto step = now.step() + 1; step <= 10; ++step) {
    if (auto met = now.group().barrier(); !met) return met;
    const std::vector<std::byte> state(3'000'000 + step * 140'000);
    if (auto saved = now.save(step, std::span{state}); !saved) {
      std::printf("step %d: %s\n", static_cast<int>(step), saved.error().message().c_str());
      return saved;
    }
  }
  return now.finish();
}

int main(int, char** arguments) {
  const std::uint64_t budget = std::strtoull(arguments[1], nullptr, 10);
  auto team = orrery::Team::join({.checkpoint_bytes = budget}).value();
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
