// Ranks 0 and 1 share a machine, and ranks 2 and 3 another. Ranks 1 and 3 are bystanders, which
// bounce 8 bytes to and fro. Rank 0 fills 2 GB of ordinary memory, and then crashes. Until then
// rank 2 makes small writes to it, unless the argument is "quiet". They go to huge pages that have
// not been touched, which only makes it likelier that the agent is in mid-copy at the crash.
#include <signal.h>
#include <sys/mman.h>

#include <cstdio>
#include <cstring>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t heap_bytes = std::size_t{2} << 30;
constexpr std::size_t region_bytes = std::size_t{1} << 30;
constexpr std::size_t huge_page_bytes = 2 << 20;

void* map(std::size_t length, int advice) {
  void* start = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(start, length, advice);
  return start;
}

void write_until_failure(const Group& world, Key key) {
  const std::vector<char> data(4096, 'x');
  std::vector<Request> writes(8);
  for (std::size_t count = 0;; ++count) {
    Request& write = writes[count % writes.size()];
    if (write.valid() && !write.wait()) return;
    const std::size_t offset = (count + 1) * huge_page_bytes % region_bytes;
    write = world.write({Rank{0}, key, offset == 0 ? 0 : offset - 2048}, std::span{data});
  }
}

Clock::duration cpu_time_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  clock_getcpuclockid(process, &clock);
  clock_gettime(clock, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

// The agent's CPU time tells its own work from a busy host.
void stand_by(const Group& world, pid_t agent) {
  const int rank = world.rank().value;
  const Rank other{4 - rank};
  const auto end = Clock::now() + 300ms;
  Clock::duration worst{}, agents_part{};
  for (std::uint64_t more = 1, pong = 0; more != 0; std::this_thread::sleep_for(1ms)) {
    const auto start = Clock::now();
    const auto used_before = cpu_time_of(agent);
    Result<Completion> done;
    if (rank == 1) {
      more = start < end;
      done = world.send(other, Tag{2}, {&more, 8}).wait();
      if (done) done = world.receive(other, Tag{2}, {&pong, 8}).wait();
    } else {
      done = world.receive(other, Tag{2}, {&more, 8}).wait();
      if (done) done = world.send(other, Tag{2}, {&more, 8}).wait();
    }
    if (!done) {
      std::printf("bystander %d FAILED: %s\n", rank, done.error().message().c_str());
      return;
    }
    if (Clock::now() - start < worst) continue;
    worst = Clock::now() - start;
    agents_part = cpu_time_of(agent) - used_before;
  }
  if (rank == 1) {
    std::printf(
        "the bystanders' worst round trip took %ld ms, in which their agent ran for %ld ms\n",
        long(worst / 1ms), long(agents_part / 1ms));
  }
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job) return 2;
  const Group world = job->world();
  const int rank = world.rank().value;
  const pid_t agent = job->statistics()->agent_process;

  Region region;
  if (rank == 0) {
    std::memset(map(heap_bytes, MADV_NOHUGEPAGE), 1, heap_bytes);
    region = job->expose({map(region_bytes, MADV_HUGEPAGE), region_bytes}, Access::write).value();
  }
  Key key = region.key();
  if (!world.broadcast(Rank{0}, {&key, sizeof(key)}) || !world.barrier()) return 2;

  if (rank == 0) {
    std::this_thread::sleep_for(20ms);
    raise(SIGKILL);
  } else if (rank != 2) {
    stand_by(world, agent);
  } else if (std::string(arguments[1]) != "quiet") {
    write_until_failure(world, key);
  }
}
