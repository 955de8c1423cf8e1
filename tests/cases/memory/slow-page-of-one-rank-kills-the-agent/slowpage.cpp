#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    std::printf("unexpected: %s\n", result.error().message().c_str());
    std::fflush(stdout);
    std::_Exit(2);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

// Rank 0 exposes three pages. The middle one takes some seconds to come in, as a page of a file on
// a busy server may. Rank 2 reads it. Ranks 1 and 3 have nothing to do with either, and exchange
// small messages meanwhile.
int main(int, char** arguments) {
  const std::chrono::milliseconds delay(std::atoi(arguments[1]));
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  constexpr std::size_t page = 4096;
  Region region;
  if (self == 0) {
    auto* memory = static_cast<char*>(
        ::mmap(nullptr, 3 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    const int pager = static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC));
    uffdio_api version{.api = UFFD_API};
    uffdio_register middle{{reinterpret_cast<std::uintptr_t>(memory + page), page},
                           UFFDIO_REGISTER_MODE_MISSING};
    if (pager < 0 || ::ioctl(pager, UFFDIO_API, &version) ||
        ::ioctl(pager, UFFDIO_REGISTER, &middle))
      return 2;
    std::thread([=] {
      uffd_msg fault;
      if (::read(pager, &fault, sizeof(fault)) <= 0) return;
      std::this_thread::sleep_for(delay);
      uffdio_zeropage zeroes{middle.range};
      ::ioctl(pager, UFFDIO_ZEROPAGE, &zeroes);
    }).detach();
    region = must(job.expose({memory, 3 * page}, Access::read));
  }
  Key key = region.key();
  must(world.broadcast(Rank{0}, std::span{&key, 1}));
  must(world.barrier());
  using Clock = std::chrono::steady_clock;
  const auto end = Clock::now() + delay + 1s;
  if (self == 2) {
    std::this_thread::sleep_for(200ms);
    char byte;
    static_cast<void>(world.read({Rank{0}, key, page}, std::span{&byte, 1}).wait());
  } else if (self == 1) {
    Clock::duration worst{};
    Cause cause = Cause::none;
    while (Clock::now() < end && cause == Cause::none) {
      const auto start = Clock::now();
      if (const auto sent = world.send(Rank{3}, Tag{1}, {}).wait(); !sent)
        cause = sent.error().cause;
      worst = std::max(worst, Clock::now() - start);
      std::this_thread::sleep_for(1ms);
    }
    std::printf("bystander: worst %ld ms, error %s\n", long(worst / 1ms), name(cause));
  }
  std::this_thread::sleep_until(end + 500ms);
}
