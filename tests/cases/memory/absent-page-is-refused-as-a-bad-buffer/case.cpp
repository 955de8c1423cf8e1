// A rank sends to itself, from and into pages that userfaultfd brings in when they are first
// touched.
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

constexpr std::size_t page = 4096;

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

char* lazy_page(bool touched) {
  char* start = static_cast<char*>(
      mmap(nullptr, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (!make_slow(start, 0ms)) std::puts("there is no userfaultfd");
  if (touched) *start = 0;
  return start;
}

void say(const char* what, const Result<Completion>& done) {
  std::printf("%s: %s\n", what, done ? "success" : done.error().message().c_str());
}

int main() {
  const bool touched = std::getenv("CONTROL") != nullptr;
  auto job = Job::join();
  must(job);
  const Group world = job->world();
  char plain[1000]{};
  must(world.send(Rank{0}, Tag{1}, {plain, 1000}).wait());
  say("receive", world.receive(Rank{0}, Tag{1}, {lazy_page(touched), 1000}).wait());
  say("send", world.send(Rank{0}, Tag{2}, {lazy_page(touched), 1000}).wait());
}
