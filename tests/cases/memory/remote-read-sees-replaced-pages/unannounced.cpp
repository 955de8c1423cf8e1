// Rank 0 replaces the pages of a buffer while it makes no call, between two operations of rank 1 on
// it. They take turns through a file, so no command or message comes between the two. It prints
// each kind of operation, replacement and length for which the old pages served.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string_view>

using namespace orrery;
using Memory = std::span<std::byte>;

namespace {

constexpr int rights = PROT_READ | PROT_WRITE;
constexpr int fresh = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int onto = MREMAP_MAYMOVE | MREMAP_FIXED;

struct Trial {
  std::string_view operation;
  std::string_view replacement;
  std::size_t length;

  void expect(bool holds) const {
    if (!holds) std::printf("%s of %zu after %s\n", operation.data(), length, replacement.data());
  }
  bool is_forbidden() const { return replacement == "mprotect"; }
};

std::atomic<int>* arrivals = nullptr;

void meet() {
  const int goal = arrivals->fetch_add(1) / 2 * 2 + 2;
  while (*arrivals < goal) sched_yield();
}

bool is_all(Memory bytes, int value) {
  return std::ranges::all_of(bytes, [&](std::byte byte) { return byte == std::byte(value); });
}

void replace(Memory memory, std::string_view how, Memory other_allocation) {
  void* start = memory.data();
  const std::size_t length = memory.size();
  if (how == "mmap" || how == "fork") mmap(start, length, rights, fresh | MAP_FIXED, -1, 0);
  if (how == "mremap") mremap(other_allocation.data(), 0, length, onto, start);
  if (how == "madvise") madvise(start, length, MADV_REMOVE);
  if (how == "fork") {
    std::ranges::fill(memory, std::byte{1});
    if (fork() == 0) _exit(0);
  }
  std::ranges::fill(memory, std::byte{2});
  if (how == "fork") wait(nullptr);
  if (how == "mprotect") mprotect(start, length, PROT_NONE);
}

void own(const Job& job, const Trial& trial) {
  const Group world = job.world();
  const Allocation allocation = Allocation::create(trial.length).value();
  const Allocation other = Allocation::create(trial.length).value();
  const Memory memory = allocation.bytes();
  void* old_pages = mremap(memory.data(), 0, trial.length, MREMAP_MAYMOVE);
  std::ranges::fill(memory, std::byte{1});
  const Region region = job.expose(memory, Access::read_write).value();
  const Key key = region.key();
  Request receive = world.receive(Rank{1}, Tag{1}, memory);
  world.send(Rank{1}, Tag{0}, std::span{&key, 1}).wait().value();
  meet();
  replace(memory, trial.replacement, other.bytes());
  meet();
  meet();
  if (trial.operation == "send" && trial.is_forbidden()) {
    trial.expect(!receive.wait());
  } else if (trial.operation == "send") {
    trial.expect(receive.wait() && is_all(memory, 3));
  } else if (trial.operation == "write" && !trial.is_forbidden()) {
    trial.expect(is_all(memory, 3));
  }
  // The arena is made whole again, so that no trial depends on an earlier one.
  mremap(old_pages, trial.length, trial.length, onto, memory.data());
}

void reach(const Group& world, const Trial& trial) {
  const Allocation allocation = Allocation::create(trial.length).value();
  const Memory buffer = allocation.bytes();
  Remote remote{Rank{0}};
  world.receive(Rank{0}, Tag{0}, std::span{&remote.key, 1}).wait().value();
  usleep(2'000);
  world.read(remote, buffer).wait().value();
  meet();
  meet();
  std::ranges::fill(buffer, std::byte{3});
  if (trial.operation == "read") {
    const auto read = world.read(remote, buffer).wait();
    trial.expect(trial.is_forbidden() ? !read : read && is_all(buffer, 2));
  } else if (trial.operation == "atomic") {
    const auto sum = world.fetch_add(remote, 1).wait();
    trial.expect(trial.is_forbidden() ? !sum : sum && sum->immediate == 0x0202'0202'0202'0202);
  } else if (trial.operation == "write") {
    trial.expect(bool(world.write(remote, buffer).wait()) != trial.is_forbidden());
  } else {
    std::ignore = world.send(Rank{0}, Tag{1}, buffer).wait();
  }
  meet();
}

}  // namespace

int main(int, char** arguments) {
  const int file = open(arguments[1], O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 4096) != 0) return 2;
  arrivals = static_cast<std::atomic<int>*>(mmap(nullptr, 4096, rights, MAP_SHARED, file, 0));
  const Job job = Job::join().value();
  for (const std::size_t length : {4 << 10, 12 << 10, 2 << 20}) {
    for (const char* replacement : {"mmap", "mremap", "madvise", "mprotect", "fork"}) {
      for (const char* operation : {"read", "write", "atomic", "send"}) {
        const Trial trial{operation, replacement, length};
        job.world().rank() == Rank{0} ? own(job, trial) : reach(job.world(), trial);
      }
    }
  }
  return !job.world().barrier();
}
