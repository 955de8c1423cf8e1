// Four ranks share a state of 13 MB. Rank 0 is killed in step 5, and the other three go on.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>
#include <vector>

constexpr std::size_t state_bytes = 13'000'000;

orrery::Result<> attempt(orrery::Generation& now) {
  const std::vector<std::byte> share(state_bytes / now.group().size());
  for (auto step = now.step() + 1; step <= 10; ++step) {
    if (auto met = now.group().barrier(); !met) return met;
    if (step == 5 && std::atoi(std::getenv("ORRERY_RANK")) == 0) {
      std::printf("step %d is confirmed\n", static_cast<int>(now.confirmed()));
      std::fflush(stdout);
      std::raise(SIGKILL);
    }
    if (auto saved = now.save(step, std::span{share}); !saved) return saved;
  }
  return now.finish();
}

int main(int, char** arguments) {
  const std::uint64_t budget = std::strtoull(arguments[1], nullptr, 10);
  auto team = orrery::Team::join({.fewest_slots = 3, .checkpoint_bytes = budget}).value();
  while (auto now = team.next()) (void)attempt(*now);
  return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
