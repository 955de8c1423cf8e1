// Sends from a page, blocks all signals by a raw system call, takes the page's rights, and sends
// again.
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  void* page = mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int round = 0; round < 20; ++round) {
    const unsigned long all = ~0UL;
    sigset_t before{};
    if (!job.world().send(Rank{0}, Tag{0}, {page, 64}).wait()) return 2;
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, &before, sizeof(all));
    mprotect(page, 4096, PROT_NONE);
    if (getenv("CONTROL") != nullptr) usleep(20'000);
    if (job.world().send(Rank{0}, Tag{0}, {page, 64}).wait()) return 3;
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    mprotect(page, 4096, PROT_READ);
  }
}
