// Rank 2 and its agent are paused for 4.5 s. It then goes on to a barrier in a fresh context, and
// has not looked at its events yet. The others acknowledge its return, and come to that barrier.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

static void be_stopped(pid_t agent) {
  const pid_t self = getpid();
  if (fork() == 0) {
    kill(self, SIGSTOP), kill(agent, SIGSTOP), usleep(4'500'000);
    kill(agent, SIGCONT), kill(self, SIGCONT), _exit(0);
  }
  std::this_thread::sleep_for(5s);
}

static void acknowledge_until_a_return(Job& job) {
  for (;; std::this_thread::sleep_for(1ms)) {
    const auto event = job.next_event();
    if (!event) continue;
    job.acknowledge(*event);
    if (event->change != PeerChange::lost) return;
  }
}

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const int rank = job.world().rank().value;
  if (!job.world().barrier()) return 2;
  if (rank == 2) {
    be_stopped(job.statistics()->agent_process);
    if (std::getenv("CONTROL"))
      while (const auto event = job.next_event()) job.acknowledge(*event);
  } else {
    acknowledge_until_a_return(job);
  }
  const Group fresh = job.world().with_context(Context{1}).value();
  if (const auto done = fresh.barrier(); !done) {
    const bool wrong = rank != 2 && done.error().peer.value != 2;
    std::printf("rank %d: %s%s\n", rank, done.error().message().c_str(), wrong ? " WRONG" : "");
  }
  std::this_thread::sleep_for(1s);
  std::puts("done");
}
