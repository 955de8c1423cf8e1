// Rank 1 posts a large write of 1s into a region of rank 0, while the path loses large packets. It
// leaves, exits with 1 and is restarted. Its successor writes 2 to the region's first word. Then
// the loss ends, and the successor reads that word back. With the argument "control", rank 1 exits
// without leaving.
#include <orrery/orrery.hpp>

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

template <typename Outcome>
Outcome check(Outcome outcome) {
  if (!outcome) std::printf("unexpected: %s\n", outcome.error().message().c_str()), std::exit(0);
  return outcome;
}

void shell(const char* command) {
  if (std::system(command) != 0) std::exit(0);
}

int main(int argc, char** argv) {
  const bool control = argc > 1 && std::strcmp(argv[1], "control") == 0;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job) return 0;
  const Group world = job->world();
  std::vector<long> words(9000);
  Key key;

  if (world.rank().value == 0) {
    const auto region = check(job->expose(std::span(words), Access::read_write));
    key = region->key();
    check(world.send({1}, Tag{1}, {&key, sizeof key}).wait());
    while (const auto event = job->next_event(10s)) {
      job->acknowledge(*event);
      if (event->change == PeerChange::restarted) break;
    }
    check(world.send({1}, Tag{1}, {&key, sizeof key}).wait());
    check(world.receive({1}, Tag{2}, {}).wait(10s));
    return 0;
  }

  check(world.receive({0}, Tag{1}, {&key, sizeof key}).wait(10s));
  if (!job->restarted()) {
    for (int warm = 0; warm < 20; ++warm) check(world.write({{0}, key}, std::span(words)).wait());
    words.assign(words.size(), 1);
    shell("nft add rule inet loss out meta length gt 2000 drop");
    Request write = world.write({{0}, key}, std::span(words));
    std::this_thread::sleep_for(50ms);
    if (control) _exit(1);
    check(job->leave());
    const auto outcome = write.wait();
    std::printf("the leave has succeeded, and the old write has ended: %s\n",
                outcome ? "success" : outcome.error().message().c_str());
    return 1;
  }
  long value = 2;
  check(world.write({{0}, key}, {&value, sizeof value}).wait());
  check(world.read({{0}, key}, {&value, sizeof value}).wait());
  std::printf("the successor has written %ld\n", value);
  shell("nft flush chain inet loss out");
  std::this_thread::sleep_for(2s);
  check(world.read({{0}, key}, {&value, sizeof value}).wait());
  std::printf("and reads back %ld\n", value);
  check(world.send({0}, Tag{2}, {}).wait());
}
