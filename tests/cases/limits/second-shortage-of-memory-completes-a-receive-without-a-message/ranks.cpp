// ranks FILE LATE: rank 0 runs out of memory twice, each time amid a flood from rank 1. A send of
// its own ends together with the first shortage, or with LATE=1 well after it. In the second, it
// has a receive that nobody sends to.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

#include "../../empty_heap.hpp"

using namespace orrery;
using namespace std::chrono_literals;

namespace {

constexpr std::uint32_t messages = 30'000;
std::array<std::byte, 16> outgoing, incoming;

struct Shared {
  std::atomic<int> step;
  std::atomic<pid_t> receiver;
};
Shared* shared;

void await(int step) {
  while (shared->step < step) std::this_thread::sleep_for(100us);
}

void flood(const Group& world, std::uint32_t first) {
  std::vector<Group> groups;
  for (std::uint32_t context = first; context < first + messages; ++context)
    groups.push_back(world.with_context({context}).value());
  // The pause only makes sure that the flood is in before the agent hears of the shortage.
  if (!std::getenv("NO_PAUSE")) ::kill(shared->receiver, SIGSTOP);
  for (const Group& group : groups) group.send_buffered(Rank{0}, Tag{1}, {}).value();
  std::this_thread::sleep_for(300ms);
  ::kill(shared->receiver, SIGCONT);
}

}  // namespace

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  const int file = ::open(arguments[1], O_RDWR);
  shared = static_cast<Shared*>(::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  const Job job = Job::join().value();
  const Group world = job.world();
  if (world.rank() == Rank{1}) {
    await(1);
    flood(world, 1);
    await(2);
    // This pause widens the moment between the end of the shortage and the library's next look.
    const bool ends_late = std::atoi(arguments[2]) != 0;
    const auto receive = [&] {
      world.receive(Rank{0}, Tag{3}, std::span{incoming}).wait().value();
    };
    ::kill(shared->receiver, SIGSTOP);
    std::this_thread::sleep_for(100ms);
    const rlimit none{RLIM_INFINITY, RLIM_INFINITY};
    ::prlimit(shared->receiver, RLIMIT_AS, &none, nullptr);
    if (!ends_late) receive();
    std::this_thread::sleep_for(100ms);
    ::kill(shared->receiver, SIGCONT);
    std::this_thread::sleep_for(700ms);
    if (ends_late) receive();
    shared->step = 3;
    await(4);
    flood(world, 1 + messages);
    shared->step = 5;
    await(6);
    std::_Exit(0);
  }

  shared->receiver = ::getpid();
  Request send = world.send_synchronous(Rank{1}, Tag{3}, std::span{outgoing});
  use_up_memory();
  shared->step = 1;
  // This fails once the reserve is spent.
  while (job.statistics()) std::this_thread::sleep_for(50ms);
  shared->step = 2;
  await(3);
  send.wait().value();
  send = {};
  std::puts("the first shortage is over, and the send has succeeded");

  Request receive = world.receive(Rank{1}, Tag{77}, std::span{incoming});
  use_up_memory();
  shared->step = 4;
  await(5);
  const auto got = receive.wait(3s);
  set_limit(RLIM_INFINITY);
  if (got) {
    std::printf("the receive: success, with %lu bytes from rank %d\n", got->length,
                got->peer.value);
  } else {
    std::printf("the receive: %s\n", name(got.error().cause));
  }
  shared->step = 6;
  std::_Exit(0);
}
