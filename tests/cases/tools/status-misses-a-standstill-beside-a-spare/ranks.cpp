// A team in which every rank waits for a message from any source, and none is sent. Once the file
// that the argument names exists, rank 0 of a new generation computes instead. SIGUSR1 ends a
// process for good.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <orrery/team.hpp>

int main(int /*count*/, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGUSR1, [](int) { _exit(0); });
  auto team = orrery::Team::join().value();
  while (auto now = team.next()) {
    const int rank = now->group().rank().value;
    if (rank == 0 && access(arguments[1], F_OK) == 0) {
      std::puts("computing");
      while (true) pause();
    }
    long value = 0;
    std::printf("waiting as %d in process %d\n", rank, getpid());
    (void)now->group().receive(orrery::any_source, orrery::Tag{3}, std::span(&value, 1)).wait();
  }
}
