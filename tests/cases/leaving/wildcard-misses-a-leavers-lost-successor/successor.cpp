// Rank 1 fails by returning 1 from main, and is restarted. Its successor joins when told to, and
// sends to rank 0, which waits on a wildcard.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <orrery/orrery.hpp>
#include <string>

using namespace orrery;
using namespace std::chrono_literals;

std::string path_of(const char* flag) {
  return std::string(std::getenv("STAGE")) + "/" + flag;
}
bool is_set(const char* flag) {
  return access(path_of(flag).c_str(), F_OK) == 0;
}
void set(const char* flag) {
  std::ofstream{path_of(flag)};
}
void await(const char* flag) {
  while (!is_set(flag)) usleep(5000);
}

int main() {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  if (is_set("leaving")) {
    set("started");
    await("join");
  }
  const Job job = Job::join().value();
  const Group world = job.world();
  if (job.restarted()) {
    set("joined");
    await("cut");
    const auto sent = world.send(Rank{0}, Tag{1}, {}).wait();
    std::printf("the successor's send: %s\n", sent ? "success" : name(sent.error().cause));
    set("failed");
    pause();
  }
  if (!world.barrier()) return 2;
  if (world.rank().value == 1) {
    usleep(200'000);
    set("leaving");
    return 1;
  }

  await("cut");
  int events = 0;
  Request wildcard = world.receive(any_source, Tag{1}, {});
  for (int round = 0; round < 200 && !wildcard.test(); ++round) {
    if (const auto event = job.next_event(100ms)) {
      ++events;
      if (event->change != PeerChange::lost) job.acknowledge(*event);
    }
  }
  if (wildcard.test()) {
    std::printf("held: the wildcard ended with %s\n",
                wildcard.wait() ? "success" : name(wildcard.wait().error().cause));
  } else {
    std::printf(
        "broken: 20 s after the cut the wildcard still waited, and there had been %d events\n",
        events);
  }
  set("done");
}
