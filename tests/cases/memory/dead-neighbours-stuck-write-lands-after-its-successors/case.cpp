// Rank 0 exposes a region of which one page is slow to come in. userfaultfd stages that.
// Rank 1 writes a block there and is killed. Its successor writes one word, a page further on, and
// reads that twice.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t region_bytes = 1 << 20, page = 4096, slow_at = 0,
                      word_at = slow_at + 2 * page;
constexpr std::uint64_t old_value = 0x1111111111111111, new_value = 0x2222222222222222;

template <typename Value>
void must(const Result<Value>& result) {
  if (result) return;
  std::printf("trouble: %s\n", result.error().message().c_str());
  std::exit(0);
}

bool make_slow(char* start, std::chrono::milliseconds delay) {
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC);
  uffdio_api api{.api = UFFD_API};
  const uffdio_range range{reinterpret_cast<std::uintptr_t>(start), page};
  uffdio_register watch{.range = range, .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (faults < 0 || ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &watch))
    return false;
  std::thread([=] {
    uffd_msg fault;
    std::ignore = read(faults, &fault, sizeof(fault));
    std::this_thread::sleep_for(delay);
    uffdio_zeropage zeroes{.range = range};
    ioctl(faults, UFFDIO_ZEROPAGE, &zeroes);
  }).detach();
  return true;
}

void own(Job& job, std::chrono::milliseconds delay) {
  const Group world = job.world();
  char* memory = static_cast<char*>(
      mmap(nullptr, region_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (!make_slow(memory + slow_at, delay)) std::puts("there is no userfaultfd");
  const auto region = job.expose({memory, region_bytes}, Access::read_write);
  must(region);
  const Key key = region->key();
  must(world.send(Rank{1}, Tag{1}, {&key, sizeof(key)}).wait());
  const auto start = Clock::now();
  while (const auto event = job.next_event(10s)) {
    job.acknowledge(*event);
    if (event->change == PeerChange::restarted) break;
  }
  std::printf("the owner heard of the successor after %ld ms\n",
              long((Clock::now() - start) / 1ms));
  must(world.send(Rank{1}, Tag{1}, {&key, sizeof(key)}).wait());
  must(world.receive(Rank{1}, Tag{2}, {}).wait());
}

void visit(Job& job, std::chrono::milliseconds delay) {
  const Group world = job.world();
  Key key;
  must(world.receive(Rank{0}, Tag{1}, {&key, sizeof(key)}).wait());
  if (!job.restarted()) {
    const std::vector<std::uint64_t> block(region_bytes / 8, old_value);
    const Request write = world.write({Rank{0}, key, 0}, std::span{block});
    std::this_thread::sleep_for(100ms);
    raise(SIGKILL);
  }
  const Remote word{Rank{0}, key, word_at};
  std::uint64_t first = 0, second = 0;
  must(world.write(word, {&new_value, 8}).wait());
  must(world.read(word, {&first, 8}).wait());
  std::this_thread::sleep_for(delay + 300ms);
  must(world.read(word, {&second, 8}).wait());
  std::printf("the successor wrote %lx, read %lx and then %lx: %s\n", new_value, first, second,
              first == new_value && second == new_value ? "kept" : "OVERWRITTEN");
  must(world.send(Rank{0}, Tag{2}, {}).wait());
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::chrono::milliseconds delay(std::atoi(arguments[1]));
  auto job = Job::join();
  must(job);
  job->world().rank().value == 0 ? own(*job, delay) : visit(*job, delay);
}
