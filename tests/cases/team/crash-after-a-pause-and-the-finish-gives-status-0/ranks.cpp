// A team that works until the named file exists and it has all three ranks. The job's rank 1 then
// crashes after the finish.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>

orrery::Result<> attempt(orrery::Generation& now, const char* file) {
  for (auto step = now.step() + 1;; ++step) {
    ::usleep(100'000);
    const auto ends = now.agree(now.group().size() == 3 && ::access(file, F_OK) == 0 ? 1 : 0);
    if (!ends) return tl::unexpected(ends.error());
    if (*ends != 0) return now.finish();
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
    if (now.group().rank().value == 0) std::printf("saved step %lu\n", step);
  }
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto team = orrery::Team::join({.fewest_slots = 2}).value();
  while (auto now = team.next()) (void)attempt(*now, arguments[1]);
  if (team.outcome() != orrery::TeamOutcome::finished) return 1;
  if (std::atoi(std::getenv("ORRERY_RANK")) != 1) return 0;
  std::puts("rank 1 has heard of the finish, and crashes");
  std::abort();
}
