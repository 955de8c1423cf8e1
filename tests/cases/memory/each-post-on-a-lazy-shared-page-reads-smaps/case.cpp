// case RESIDENT_MB: rank 0 sends 200 messages of 64 B, each from a new page of a shared mapping
// that its own userfaultfd fills. It has a crash handler of its own.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  Job job = Job::join().value();
  const Group world = job.world();
  if (world.rank() == Rank{0}) {
    signal(SIGSEGV, [](int) { _exit(9); });
    signal(SIGBUS, [](int) { _exit(9); });
    const std::size_t resident = (std::atol(arguments[1]) << 20) + 4096, pages = 200;
    void* heap =
        mmap(nullptr, resident, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(heap, resident, MADV_NOHUGEPAGE);
    std::memset(heap, 1, resident);
    auto* lazy = static_cast<char*>(
        mmap(nullptr, pages * 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    const int faults = syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY);
    uffdio_api api{UFFD_API};
    uffdio_register range{{std::uintptr_t(lazy), pages * 4096}, UFFDIO_REGISTER_MODE_MISSING};
    if (ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &range) != 0)
      return std::puts("no userfaultfd"), 1;
    std::thread([faults] {
      for (uffd_msg fault; read(faults, &fault, sizeof fault) > 0;) {
        uffdio_zeropage page{{fault.arg.pagefault.address & ~4095ul, 4096}};
        ioctl(faults, UFFDIO_ZEROPAGE, &page);
      }
    }).detach();
    std::this_thread::sleep_for(50ms);
    const auto start = std::chrono::steady_clock::now();
    for (std::size_t page = 0; page < pages; ++page)
      world.send(Rank{1}, Tag{1}, std::span{lazy + page * 4096, 64}).wait().value();
    std::printf("took %ld\n", long((std::chrono::steady_clock::now() - start) / 1ms));
  }
  world.barrier().value();
}
