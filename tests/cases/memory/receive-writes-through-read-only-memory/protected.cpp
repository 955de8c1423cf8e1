// Rank 0 receives into a buffer of which all but the first 8 KB is read-only or inaccessible.
#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  constexpr std::size_t good = 8 << 10;
  const Job job = Job::join().value();
  const Group world = job.world();
  Tag tag;
  for (const std::size_t length : {12 << 10, 64 << 10, 4 << 20}) {
    for (const int rights : {PROT_READ, PROT_NONE}) {
      ++tag.value;
      if (world.rank().value == 1) {
        const std::vector<char> data(length, 7);
        (void)world.send(Rank{0}, tag, std::span{data}).wait(5s);
        continue;
      }
      char* buffer =
          static_cast<char*>(mmap(nullptr, length, rights, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
      mprotect(buffer, good, PROT_READ | PROT_WRITE);
      const auto done = world.receive(Rank{1}, tag, {buffer, length}).wait(5s);
      mprotect(buffer, length, PROT_READ);
      const auto changed = std::count(buffer + good, buffer + length, 7);
      std::printf("%s: %zu KB, %s: %s, %ld protected bytes changed\n",
                  done || changed ? "WRITTEN" : "refused", length >> 10,
                  rights == PROT_READ ? "read-only" : "inaccessible",
                  done ? "success" : name(done.error().cause), changed);
    }
  }
  return world.barrier() ? 0 : 2;
}
