#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main(int count, char**) {
  const Job job = Job::join().value();
  const Group world = job.world();
  pid_t victim = ::getpid();
  if (!world.broadcast(Rank{1}, std::span{&victim, 1}) || !world.barrier()) return 1;
  if (world.rank() == Rank{1}) ::pause();

  const auto agent = static_cast<pid_t>(job.statistics().value().agent_process);
  pollfd end{static_cast<int>(::syscall(SYS_pidfd_open, victim, 0)), POLLIN};
  if (count == 1) ::kill(agent, SIGSTOP);
  ::usleep(20'000);
  // This wakes an agent that was asleep before the death does.
  const Request first = world.send(Rank{0}, Tag{1}, {});
  ::kill(victim, SIGKILL);
  if (::poll(&end, 1, 1500) != 1) return ::kill(agent, SIGCONT) + 1;
  std::vector<Request> sends;
  while (sends.size() < 100) sends.push_back(world.send(Rank{1}, Tag{0}, {}));
  ::kill(agent, SIGCONT);
  int succeeded = 0;
  for (Request& send : sends) succeeded += send.wait().has_value();
  std::printf("succeeded: %d\n", succeeded);
}
