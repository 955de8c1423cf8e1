// A team whose ranks each fill a cache until malloc refuses, work with it for a moment, and free
// it. They make no call of Orrery meanwhile. With CONTROL=1 the cache stops at 50 MB.
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <orrery/team.hpp>
#include <vector>

void work_with_a_cache() {
  const char* control = std::getenv("CONTROL");
  std::size_t room = control != nullptr && *control != '\0' ? 50 << 20 : SIZE_MAX;
  void* head = nullptr;
  for (std::size_t piece = 1 << 20; piece >= 16; piece /= 2) {
    for (void* more; room >= piece && (more = std::malloc(piece)) != nullptr; room -= piece)
      *static_cast<void**>(more) = std::exchange(head, more);
  }
  usleep(300'000);
  while (head != nullptr) std::free(std::exchange(head, *static_cast<void**>(head)));
}

orrery::Result<> attempt(orrery::Generation& now) {
  const std::vector<char> state(8 << 20);
  for (std::uint64_t step = now.step() + 1; step <= 12; ++step) {
    if (auto met = now.group().barrier(); !met) return met;
    if (auto saved = now.save(step, std::span(state)); !saved) return saved;
    work_with_a_cache();
  }
  return now.finish();
}

void name_thread(int) {
  char line[32] = "aborted on ";
  prctl(PR_GET_NAME, line + std::strlen(line));
  std::strcat(line, "\n");
  (void)!write(2, line, std::strlen(line));
}

int main() {
  signal(SIGABRT, name_thread);
  auto team = orrery::Team::join({.patience = std::chrono::seconds(6)});
  if (!team) return 1;
  while (auto now = team->next()) (void)attempt(*now);
  return team->outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
