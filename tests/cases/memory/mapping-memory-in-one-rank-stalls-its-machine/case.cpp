// Ranks 0 and 1 share a machine, and ranks 2 and 3 another. Ranks 1 and 3 are bystanders, which
// bounce 8 bytes to and fro. Rank 0 receives from rank 2, and meanwhile does what the argument
// says:
//
//   touch      fills 3 GB of new memory, while a second thread maps and unmaps a megabyte now and
//   then populate   the same, but it has the kernel do the filling, with MAP_POPULATE
#include <sys/mman.h>

#include <cstdio>
#include <cstring>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t halo_bytes = 1024;
constexpr std::size_t halos = 3000;

char* map(std::size_t length, int flags = 0) {
  return static_cast<char*>(
      mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0));
}

void receive_halos(const Group& world, bool populate) {
  std::vector<char> buffers(halos * halo_bytes, 1);
  std::vector<Request> requests;
  for (std::size_t index = 0; index < halos; ++index)
    requests.push_back(world.receive(Rank{2}, Tag{1}, {&buffers[index * halo_bytes], halo_bytes}));
  std::jthread allocator([](std::stop_token stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) munmap(map(1 << 20), 1 << 20);
  });
  std::this_thread::sleep_for(300ms);
  constexpr std::size_t length = std::size_t{3} << 30;
  if (populate) {
    map(length, MAP_POPULATE);
  } else {
    std::memset(map(length), 1, length);
  }
  std::ignore = wait_all(requests);
}

void send(const Group& world, std::size_t count, std::size_t length) {
  const std::vector<char> message(length, 'x');
  for (std::size_t index = 0; index < count; ++index) {
    std::this_thread::sleep_for(700us);
    std::ignore = world.send(Rank{0}, Tag{1}, std::span{message}).wait();
  }
}

void stand_by(const Group& world, Clock::duration time) {
  const int rank = world.rank().value;
  const Rank other{4 - rank};
  const auto end = Clock::now() + time;
  Clock::duration worst{};
  for (std::uint64_t more = 1, pong = 0; more != 0;) {
    const auto start = Clock::now();
    Result<Completion> done;
    if (rank == 1) {
      more = start < end;
      done = world.send(other, Tag{2}, {&more, 8}).wait();
      if (done) done = world.receive(other, Tag{2}, {&pong, 8}).wait();
    } else {
      done = world.receive(other, Tag{2}, {&more, 8}).wait();
      if (done) done = world.send(other, Tag{2}, {&more, 8}).wait();
    }
    if (!done) {
      std::printf("bystander %d FAILED: %s\n", rank, done.error().message().c_str());
      return;
    }
    worst = std::max(worst, Clock::now() - start);
  }
  if (rank == 1) std::printf("the bystanders' worst round trip took %ld ms\n", long(worst / 1ms));
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string mode = arguments[1];
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  switch (world.rank().value) {
    case 0: receive_halos(world, mode == "populate"); break;
    case 2: send(world, halos, halo_bytes); break;
    default: stand_by(world, 3s);
  }
}
