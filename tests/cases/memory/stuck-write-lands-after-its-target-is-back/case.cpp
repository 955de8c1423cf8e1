// Rank 1 writes to a page of rank 0 that takes long to come in, which userfaultfd stages. Rank 0 is
// stopped meanwhile, so the write fails. It runs again well before the page comes.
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

constexpr std::size_t region_bytes = 1 << 20;

void say(const char* what) {
  std::printf("%s at %ld\n", what, long(Clock::now().time_since_epoch() / 1ms));
}

/// Once the page is wanted, the process stops. The page comes 2 s after it has been continued.
std::thread make_slow(char* page) {
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC);
  uffdio_api api{.api = UFFD_API};
  const uffdio_range range{reinterpret_cast<std::uintptr_t>(page), 4096};
  uffdio_register watch{.range = range, .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (faults < 0 || ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &watch)) {
    std::puts("there is no userfaultfd");
    std::_Exit(2);
  }
  return std::thread([=] {
    uffd_msg fault;
    std::ignore = read(faults, &fault, sizeof(fault));
    raise(SIGSTOP);
    std::this_thread::sleep_for(2s);
    say("the page came");
    uffdio_zeropage zeroes{.range = range};
    ioctl(faults, UFFDIO_ZEROPAGE, &zeroes);
  });
}

struct Target {
  Key key;
  pid_t process = 0;
};

void write_to(const Job& job, const Target& target, std::size_t length) {
  const std::vector<char> bytes(length, 1);
  const auto written = job.world().write({Rank{0}, target.key, 4096}, std::span{bytes}).wait();
  std::printf("the write ended with %s\n", written ? "success" : name(written.error().cause));
  kill(target.process, SIGCONT);
  while (const auto event = job.next_event(10s)) {
    if (event->change != PeerChange::lost) return say("the target was back");
  }
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  Target target{.process = getpid()};
  if (world.rank().value == 1) {
    if (!world.receive(Rank{0}, Tag{1}, std::span{&target, 1}).wait()) return 2;
    write_to(*job, target, std::atoi(arguments[1]));
    return 0;
  }
  auto* memory = static_cast<char*>(
      mmap(nullptr, region_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::thread pager = make_slow(memory + 4096);
  const auto region = job->expose({memory, region_bytes}, Access::write);
  if (region) target.key = region->key();
  std::ignore = world.send(Rank{1}, Tag{1}, std::span{&target, 1}).wait();
  pager.join();
  std::this_thread::sleep_for(1s);
}
