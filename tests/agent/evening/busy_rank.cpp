// Joins its job and computes for ever. With `in-a-thread`, a second thread does that while the
// first sleeps. It pins itself to just the cores that it has if it gets SIGUSR1, or at once with
// `pinned`.
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <orrery/orrery.hpp>
#include <thread>

namespace {

std::atomic<bool> is_asked = false;

void pin_in_place() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof(cores), &cores) == 0)
    ::sched_setaffinity(0, sizeof(cores), &cores);
  fmt::print("process {} is pinned\n", ::getpid());
  std::fflush(stdout);
}

void compute() {
  while (true) {
    if (is_asked.exchange(false)) pin_in_place();
  }
}

}  // namespace

int main(int count, char** words) {
  const std::string_view manner = count > 1 ? words[1] : "";
  std::signal(SIGUSR1, [](int) { is_asked = true; });
  if (manner == "pinned") pin_in_place();
  const auto job = orrery::Job::join();
  if (!job) return 1;
  fmt::print("rank {} is busy in process {}\n", job->world().rank().value, ::getpid());
  std::fflush(stdout);
  if (manner == "in-a-thread") std::thread(compute).join();
  compute();
}
