// Ranks 0 and 1 share a machine, and ranks 2 and 3 another. Ranks 1 and 3 are bystanders, which
// bounce 8 bytes to and fro. Rank 0 receives 8 MB from rank 2, into memory of which one page takes
// some seconds to come in, as from a file server that is restarting. userfaultfd stages that.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t block_bytes = 8 << 20;

char* map(std::size_t length) {
  return static_cast<char*>(
      mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

bool make_slow(char* page, std::chrono::seconds delay) {
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC);
  uffdio_api api{.api = UFFD_API};
  const uffdio_range range{reinterpret_cast<std::uintptr_t>(page), 4096};
  uffdio_register watch{.range = range, .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (faults < 0 || ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &watch))
    return false;
  std::thread([=] {
    uffd_msg fault;
    std::ignore = read(faults, &fault, sizeof(fault));
    std::this_thread::sleep_for(delay);
    uffdio_zeropage zeroes{.range = range};
    ioctl(faults, UFFDIO_ZEROPAGE, &zeroes);
  }).detach();
  return true;
}

void receive_block(const Group& world, std::chrono::seconds delay) {
  char* buffer = map(block_bytes);
  if (!make_slow(buffer + block_bytes / 2, delay)) std::puts("there is no userfaultfd");
  std::ignore = world.receive(Rank{2}, Tag{1}, {buffer, block_bytes}).wait();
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
      std::printf("bystander %d FAILED after %ld ms: %s\n", rank,
                  long((Clock::now() - start) / 1ms), done.error().message().c_str());
      return;
    }
    worst = std::max(worst, Clock::now() - start);
  }
  if (rank == 1) std::printf("the bystanders' worst round trip took %ld ms\n", long(worst / 1ms));
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::chrono::seconds delay(std::atoi(arguments[1]));
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  switch (world.rank().value) {
    case 0: receive_block(world, delay); break;
    case 2:
      std::ignore = world.send(Rank{0}, Tag{1}, {map(block_bytes), block_bytes}).wait();
      break;
    default: stand_by(world, delay + 1s);
  }
}
