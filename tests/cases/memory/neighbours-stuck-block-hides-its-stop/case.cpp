// A block goes from rank 0 to rank 1, or back. One page of rank 0's buffer is slow to come in,
// which userfaultfd stages. Rank 0 is stopped meanwhile, for 9 s. Rank 1, whose own memory is
// sound, times its error.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <signal.h>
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

constexpr std::size_t block_bytes = 4 << 20, page = 4096;

template <typename Value>
void must(const Result<Value>& result) {
  if (result) return;
  std::printf("trouble: %s\n", result.error().message().c_str());
  std::exit(0);
}

bool make_slow(char* start, std::chrono::milliseconds delay) {
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC);
  uffdio_api api{.api = UFFD_API};
  const uffdio_range range{reinterpret_cast<std::uintptr_t>(start), page};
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

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::chrono::milliseconds delay(std::atoi(arguments[1]));
  const int sender = std::atoi(arguments[2]);
  auto job = Job::join();
  must(job);
  const Group world = job->world();
  const int rank = world.rank().value;
  char* buffer = static_cast<char*>(
      mmap(nullptr, block_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (rank == 0 && !make_slow(buffer + block_bytes / 2, delay))
    std::puts("there is no userfaultfd");
  pid_t process = getpid();
  must(world.broadcast(Rank{0}, {&process, sizeof(process)}));
  const Rank other{1 - rank};
  Request block = rank == sender ? world.send(other, Tag{1}, {buffer, block_bytes})
                                 : world.receive(other, Tag{1}, {buffer, block_bytes});
  if (rank == 0) return std::ignore = block.wait(), 0;
  std::this_thread::sleep_for(100ms);
  kill(process, SIGSTOP);
  const auto start = Clock::now();
  const auto done = block.wait(9s);
  std::printf("after %ld ms: %s\n", long((Clock::now() - start) / 1ms),
              done ? "success" : done.error().message().c_str());
  kill(process, SIGCONT);
}
