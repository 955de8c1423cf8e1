// Rank 0 keeps 300,000 empty messages of rank 1 and one of rank 2, and has 48 MB left under its
// limit on address space. Rank 2 then exits without a leave. Rank 0 waits for that news, and sends
// to rank 1.
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  const Job job = Job::join().value();
  const Group world = job.world();
  const int rank = world.rank().value;
  for (int left = rank == 1 ? 300'000 : rank == 2 ? 1 : 0; left > 0; --left) {
    while (!world.send_buffered(Rank{0}, Tag{1}, {})) std::this_thread::sleep_for(1ms);
  }
  job.flush().value();
  world.barrier().value();
  if (rank == 2) {
    std::this_thread::sleep_for(1s);
    _exit(0);
  }
  if (rank == 1) return world.receive(Rank{0}, Tag{2}, {}).wait(20s) ? 0 : 2;

  // A wait of the rank may overrun its timeout.
  std::signal(SIGALRM, [](int) {
    constexpr char text[] =
        "stuck: 13 s after the death, the receive from the dead rank still waits\n";
    _exit(write(1, text, sizeof text - 1) < 0 ? 2 : 1);
  });
  alarm(14);
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit limit{pages * 4096 + ((std::getenv("CONTROL") ? 400 : 48) << 20), RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);

  Request from_the_dead = world.receive(Rank{2}, Tag{2}, {});
  const auto received = from_the_dead.wait(8s);
  Request to_the_live = world.send(Rank{1}, Tag{2}, {});
  const auto sent = to_the_live.wait(3s);
  void* volatile spare = std::malloc(32 << 20);
  const bool is_sound = !received && received.error().cause == Cause::peer_died && sent;
  std::printf(
      "%s: the receive from the dead rank: %s; the send to a live one: %s; malloc of 32 MB: %s\n",
      is_sound ? "sound" : "stuck", received ? "success" : name(received.error().cause),
      sent ? "success" : name(sent.error().cause), spare ? "success" : "failure");
  limit.rlim_cur = RLIM_INFINITY;
  setrlimit(RLIMIT_AS, &limit);
}
