// Sends from a page, installs a handler for crashes, takes the page's rights, and sends again.
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  void* page = mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int round = 0; round < 20; ++round) {
    struct sigaction before {};
    struct sigaction own {};
    own.sa_handler = [](int) { _exit(70); };
    usleep(20'000);
    if (!job.world().send(Rank{0}, Tag{0}, {page, 64}).wait()) return 2;
    sigaction(SIGSEGV, &own, &before);
    mprotect(page, 4096, PROT_NONE);
    if (getenv("CONTROL") != nullptr) usleep(20'000);
    if (job.world().send(Rank{0}, Tag{0}, {page, 64}).wait()) return 3;
    sigaction(SIGSEGV, &before, nullptr);
    mprotect(page, 4096, PROT_READ);
  }
}
