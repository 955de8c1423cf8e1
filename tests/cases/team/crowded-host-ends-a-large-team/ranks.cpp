// Once a checkpoint is confirmed, one rank names its process and waits to be killed. After that,
// which the argument's file tells of, a generation only has to finish.
#include <unistd.h>

#include <cstdio>
#include <orrery/team.hpp>

using namespace orrery;

static Result<> attempt(Generation& now, const char* killed) {
  if (access(killed, F_OK) == 0) return now.finish();
  // The second save waits until the first is confirmed.
  for (std::uint64_t step = now.step() + 1; step <= now.step() + 2; ++step) {
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
  }
  if (now.group().rank() != Rank{77}) return now.group().barrier();
  std::printf("the victim is %d\n", getpid());
  while (true) pause();
}

int main(int /*count*/, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Team team = Team::join({.patience = std::chrono::seconds(15)}).value();
  while (auto now = team.next()) (void)attempt(*now, arguments[1]);
  std::puts(team.outcome() == TeamOutcome::finished ? "finished" : "gave up");
  return team.outcome() == TeamOutcome::finished ? 0 : 1;
}
