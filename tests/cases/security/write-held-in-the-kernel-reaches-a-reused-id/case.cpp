// This process is the agent. Its children have the same layout, so the second has the first's
// guard.
#include <fcntl.h>
#include <linux/sched.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <thread>
#include <vector>

#include "ipc/channel.hpp"
#include "ipc/death_mark.hpp"
#include "ipc/rank_memory.hpp"

using namespace orrery;

namespace {

constexpr pid_t rank = 100;
std::uint64_t guard = 0;
std::uint64_t words[2 * (ipc::Fuse::piece_limit - 1)];
auto* const channel = static_cast<ipc::Channel*>(
    mmap(nullptr, sizeof(ipc::Channel), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
bool armed = false;
bool evicts = true;

void start(bool is_rank) {
  clone_args arguments{.exit_signal = SIGCHLD,
                       .set_tid = reinterpret_cast<std::uintptr_t>(&rank),
                       .set_tid_size = 1};
  const long child = syscall(SYS_clone3, &arguments, sizeof(arguments));
  std::optional<ipc::DeathMark> mark;
  if (child == 0 && is_rank) mark.emplace(channel->rank_death);
  while (child == 0) pause();
  if (child < 0) _exit(2);
  long head = 0;
  std::size_t length = 0;
  while (is_rank && (syscall(SYS_get_robust_list, rank, &head, &length) != 0 || head == 0))
    usleep(100);
}

void pass_the_id_on() {
  kill(rank, SIGKILL);
  waitpid(rank, nullptr, 0);
  start(false);
}

/// The page keeps its bytes, and comes back once the id has passed on.
void evict(std::uintptr_t page) {
  const int pager = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api version{.api = UFFD_API, .features = UFFD_FEATURE_MINOR_SHMEM};
  uffdio_register watched{{page, page_bytes}, UFFDIO_REGISTER_MODE_MINOR};
  if (ioctl(pager, UFFDIO_API, &version) != 0 || ioctl(pager, UFFDIO_REGISTER, &watched) != 0) {
    std::puts("lacks: minor faults of userfaultfd");
    std::exit(0);
  }
  madvise(reinterpret_cast<void*>(page), page_bytes, MADV_DONTNEED);
  std::thread([=] {
    if (uffd_msg fault; read(pager, &fault, sizeof(fault)) <= 0) _exit(2);
    pass_the_id_on();
    uffdio_continue back{watched.range};
    ioctl(pager, UFFDIO_CONTINUE, &back);
  }).detach();
}

}  // namespace

extern "C" {
decltype(process_vm_writev) __real_process_vm_writev;

ssize_t __wrap_process_vm_writev(pid_t process, const iovec* here, unsigned long locals,
                                 const iovec* there, unsigned long remotes, unsigned long flags) {
  const std::uintptr_t last = reinterpret_cast<std::uintptr_t>(there + remotes) - 1;
  if (std::exchange(armed, false)) evicts ? evict(last - last % page_bytes) : pass_the_id_on();
  return __real_process_vm_writev(process, here, locals, there, remotes, flags);
}
}

int main(int count, char**) {
  evicts = count == 1;
  start(true);
  const auto memory =
      ipc::RankMemory::open({.process = rank,
                             .guard_address = reinterpret_cast<std::uintptr_t>(&guard),
                             .death_mark = &channel->rank_death},
                            true);
  if (!memory) return 2;
  std::uint64_t payload = 42;
  std::vector<ipc::RankMemory::Piece> pieces;
  for (std::size_t index = 0; index < std::size(words); index += 2)
    pieces.push_back({reinterpret_cast<std::uintptr_t>(&words[index]), writable_bytes_of(payload)});
  armed = true;
  memory->copy_all(pieces, ipc::Use::write);
  std::uint64_t found = 0;
  if (armed ||
      pread(open("/proc/100/mem", O_RDONLY), &found, sizeof(found), pieces.front().address) < 0)
    return 2;
  std::puts(found == 0 ? "held: the other process is untouched"
                       : "broken: the write landed in another process");
}
