// The program and the allocator compete for the same room. The status names the step that failed.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <orrery/orrery.hpp>

int main() {
  using namespace orrery;
  constexpr std::size_t gigabyte = 1UL << 30;
  const auto job = Job::join();
  if (!job) return 1;
  void* array = mmap(nullptr, 7 * gigabyte, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (array == MAP_FAILED) return 2;
  if (Allocation::create(3 * gigabyte)) return 3;
  munmap(array, 7 * gigabyte);
  const auto memory = Allocation::create(3 * gigabyte);
  if (!memory) return 4;

  const Group world = job->world();
  const auto end = memory->bytes().last(1 << 20);
  if (world.rank().value == 0) end.back() = std::byte{7};
  if (!world.broadcast(Rank{0}, end) || end.back() != std::byte{7}) return 5;

  if (fork() == 0) {
    const auto own = Allocation::create(gigabyte);
    _exit(own && own->bytes().back() == std::byte{} ? 0 : 1);
  }
  int status = 1;
  wait(&status);
  return status == 0 ? 0 : 6;
}
