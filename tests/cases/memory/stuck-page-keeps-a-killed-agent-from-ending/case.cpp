// Rank 0 receives a block into memory of which one page takes 12 s to come in. Its neighbour, rank
// 1, then kills their agent, and times the error of a receive that has nothing to do with rank 0.
// With a third argument, rank 0 sends from that memory instead.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
constexpr std::size_t length = 16 << 20, page = 4096;

[[noreturn]] void say(const std::string& verdict) {
  std::puts(verdict.c_str());
  std::fflush(stdout);
  std::ofstream{"over"};
  std::_Exit(0);
}

void await(const char* file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(5ms);
}

// One page in the middle is missing, and comes `delay` after it is first wanted.
char* slow_memory(std::chrono::seconds delay) {
  auto* memory = static_cast<char*>(
      mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::memset(memory, 1, length);
  char* hole = memory + length / 2 + 5 * page;
  madvise(hole, page, MADV_DONTNEED);
  const int faults = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{UFFD_API, 0, 0};
  uffdio_register range{
      {reinterpret_cast<std::uintptr_t>(hole), page}, UFFDIO_REGISTER_MODE_MISSING, 0};
  if (ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &range)) {
    say("cannot: there is no userfaultfd");
  }
  std::thread([=] {
    uffd_msg fault;
    if (read(faults, &fault, sizeof fault) < 0) return;
    std::ofstream{"stuck"};
    std::this_thread::sleep_for(delay);
    close(faults);
  }).detach();
  return memory;
}

[[noreturn]] void stand_by(Job& job, int signal) {
  const auto agent = static_cast<pid_t>(job.statistics()->agent_process);
  Request idle = job.world().receive(Rank{3}, Tag{2}, {});
  await("stuck");
  std::this_thread::sleep_for(500ms);
  kill(agent, signal);
  const auto start = std::chrono::steady_clock::now();
  const auto result = idle.wait();
  const auto took = (std::chrono::steady_clock::now() - start) / 1ms;
  if (result) say("broken: a receive succeeded without a message");
  say((took > 5000 ? "broken: " : "held: ") + std::string("a bystander got ") +
      name(result.error().cause) + " after " + std::to_string(took) + " ms");
}

int main(int count, char** arguments) {  // SECONDS SIGNAL [sending]
  Job job = std::move(*Job::join());
  const Group world = job.world();
  if (!world.barrier()) say("cannot: the job did not start");
  std::vector<char> block(length, 2);
  const bool sending = count > 3;
  Request request;
  if (world.rank() == Rank{0}) {
    const std::chrono::seconds delay{std::atoi(arguments[1])};
    const std::span memory{slow_memory(delay), length};
    request =
        sending ? world.send(Rank{2}, Tag{1}, memory) : world.receive(Rank{2}, Tag{1}, memory);
  }
  if (world.rank() == Rank{1}) stand_by(job, std::atoi(arguments[2]));
  if (world.rank() == Rank{2}) {
    const std::span memory{block};
    request =
        sending ? world.receive(Rank{0}, Tag{1}, memory) : world.send(Rank{0}, Tag{1}, memory);
  }
  await("over");
  std::_Exit(0);
}
