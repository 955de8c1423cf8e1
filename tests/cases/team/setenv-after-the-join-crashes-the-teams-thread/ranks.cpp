// A program with one thread of its own. It joins, and then puts its configuration into the
// environment, as for libraries that it is about to load. With CONTROL=1 it does that first.
#include <execinfo.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/team.hpp>
#include <string>

void on_fault(int) {
  char thread[16]{};
  prctl(PR_GET_NAME, thread);
  dprintf(2, "SIGSEGV in the thread %s\n", thread);
  void* frames[6];
  backtrace_symbols_fd(frames, backtrace(frames, 6), 2);
  _exit(139);
}

void configure() {
  for (int index = 0; index < 300; ++index)
    setenv(("APP_OPTION_" + std::to_string(index)).c_str(), "1", 1);
}

int main() {
  signal(SIGSEGV, on_fault);
  const bool control = std::getenv("CONTROL") != nullptr && *std::getenv("CONTROL") != '\0';
  if (control) configure();
  auto team = orrery::Team::join();
  if (!team) return 1;
  if (!control) configure();
  while (auto now = team->next()) (void)now->finish();
  return team->outcome() == orrery::TeamOutcome::finished ? 0 : 1;
}
