// Uses and frees some allocations, has valgrind search for leaks, and says what the arena takes.
#include <sys/stat.h>
#include <valgrind/memcheck.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <vector>

int main() {
  auto job = orrery::Job::join();
  if (!job) return 2;
  auto freed = orrery::Allocation::create(100);
  auto small = orrery::Allocation::create(100);
  if (!freed || !small || !orrery::Allocation::create(256 << 20)) return 2;
  *freed = {};
  std::ranges::fill(small->bytes(), std::byte{1});
  const orrery::Group world = job->world();
  std::vector<char> room(100);
  auto receive = world.receive(world.rank(), orrery::Tag{0}, std::span(room));
  if (!world.send(world.rank(), orrery::Tag{0}, small->bytes()).wait() || !receive.wait()) return 2;

  VALGRIND_DO_LEAK_CHECK;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    struct stat status;
    const std::string name = std::filesystem::read_symlink(file, ignored);
    if (name.find("orrery-arena") != name.npos && stat(file.path().c_str(), &status) == 0)
      std::printf("the arena has %ld MB\n", status.st_blocks / 2048);
  }
}
