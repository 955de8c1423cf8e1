// A team with two copies that saves every step, and ends 20 steps after the file END has appeared.
#include <unistd.h>

#include <cstdio>
#include <orrery/team.hpp>

orrery::Result<> attempt(orrery::Generation& now, const char* end) {
  for (std::uint64_t step = now.step() + 1, left = 20; left > 0; ++step) {
    usleep(50'000);
    int ends = access(end, F_OK) == 0;
    if (auto met = now.group().allreduce(std::span(&ends, 1), orrery::Reduction::minimum); !met)
      return met;
    left -= ends;
    if (auto saved = now.save(step, std::span(&step, 1)); !saved) return saved;
    if (now.confirmed() > now.step())
      std::printf("process %d, generation %u: confirmed %lu\n", getpid(), now.number(),
                  now.confirmed());
  }
  return now.finish();
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join({.copies = 2, .patience = std::chrono::seconds(20)});
  if (!team) return 1;
  while (auto now = team->next()) (void)attempt(*now, arguments[1]);
  const bool finished = team->outcome() == orrery::TeamOutcome::finished;
  std::puts(finished ? "finished" : "gave up");
  return finished ? 0 : 1;
}
