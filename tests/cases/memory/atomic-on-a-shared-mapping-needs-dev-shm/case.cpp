// One rank, with one agent, adds to a counter in a shared mapping of its own.
#include <sys/mman.h>

#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  void* page = mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const Region region = job.expose({page, 4096}, Access::read_write).value();
  const auto added = job.world().fetch_add({Rank{0}, region.key()}, 1).wait();
  std::printf("outcome: %s\n", added ? "added" : added.error().message().c_str());
}
