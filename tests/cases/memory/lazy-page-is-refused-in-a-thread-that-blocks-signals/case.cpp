// case MODE: both ranks use buffers whose pages a thread of theirs supplies through userfaultfd, of
// the kind that needs no privilege. With the mode `mask` the calling thread blocks all signals, and
// with `handler` the program installs a handler for SIGSEGV after its join.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

constexpr std::size_t page = 4096;

char* lazy_page() {
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY);
  void* start = mmap(nullptr, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  uffdio_api api{.api = UFFD_API};
  uffdio_register range{.range = {address, page}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &range) != 0) {
    std::puts("no userfaultfd");
    _exit(1);
  }
  std::thread([=] {
    const std::vector<char> contents(page, 42);
    uffd_msg fault;
    if (read(faults, &fault, sizeof fault) <= 0) return;
    uffdio_copy copy{address, reinterpret_cast<std::uintptr_t>(contents.data()), page};
    ioctl(faults, UFFDIO_COPY, &copy);
  }).detach();
  return static_cast<char*>(start);
}

template <typename Value>
void report(const char* call, const Result<Value>& result) {
  std::printf("%s: %s\n", call, result ? "success" : name(result.error().cause));
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string mode = arguments[1];
  Job job = Job::join().value();
  const Group world = job.world();
  if (mode == "mask") {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
  }
  if (mode == "handler") signal(SIGSEGV, [](int) { _exit(3); });
  std::this_thread::sleep_for(20ms);

  char plain[64]{};
  if (world.rank() == Rank{0}) {
    report("the send", world.send(Rank{1}, Tag{1}, ConstBytes{lazy_page(), 64}).wait(5s));
    world.send(Rank{1}, Tag{2}, ConstBytes{plain, 64}).wait(5s).value();
  } else {
    report("the receive", world.receive(Rank{0}, Tag{2}, Bytes{lazy_page(), 64}).wait(5s));
  }
  world.barrier().value();
  report("the allreduce",
         world.allreduce(std::span{reinterpret_cast<int*>(lazy_page()), 8}, Reduction::sum));
}
