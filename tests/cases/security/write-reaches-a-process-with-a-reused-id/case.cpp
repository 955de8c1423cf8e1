// This process is the agent. Its children have the same layout, so the second has the first's
// guard.
#include <fcntl.h>
#include <linux/sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <string>

#include "ipc/death_mark.hpp"
#include "ipc/rank_memory.hpp"

using namespace orrery;

namespace {

std::uint64_t guard = 0;
std::uint64_t word = 0;
auto* const death_mark = static_cast<ipc::Fuses*>(
    mmap(nullptr, sizeof(ipc::Fuses), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
pid_t rank = 0;
bool armed = false;

pid_t start(pid_t id, bool is_rank) {
  clone_args arguments{
      .exit_signal = SIGCHLD, .set_tid = reinterpret_cast<std::uintptr_t>(&id), .set_tid_size = 1};
  const long child = syscall(SYS_clone3, &arguments, sizeof(arguments));
  if (child == 0 && is_rank) new ipc::DeathMark(*death_mark);
  while (child == 0) pause();
  if (child < 0) _exit(2);
  long head = 0;
  std::size_t length = 0;
  while (is_rank && (syscall(SYS_get_robust_list, id, &head, &length) != 0 || head == 0))
    usleep(100);
  return id;
}

Descriptor memory_of(pid_t process) {
  return Descriptor(open(("/proc/" + std::to_string(process) + "/mem").c_str(), O_RDWR));
}

void pause_the_agent() {
  if (!std::exchange(armed, false)) return;
  kill(rank, SIGKILL);
  waitpid(rank, nullptr, 0);
  start(rank, false);
}

}  // namespace

extern "C" {
decltype(process_vm_writev) __real_process_vm_writev;
decltype(pwrite) __real_pwrite;

ssize_t __wrap_process_vm_writev(pid_t process, const iovec* here, unsigned long locals,
                                 const iovec* there, unsigned long remotes, unsigned long flags) {
  pause_the_agent();
  return __real_process_vm_writev(process, here, locals, there, remotes, flags);
}
ssize_t __wrap_pwrite(int file, const void* data, size_t length, off_t offset) {
  pause_the_agent();
  return __real_pwrite(file, data, length, offset);
}
}

int main(int count, char**) {
  rank = start(100, true);
  const auto address = reinterpret_cast<std::uintptr_t>(&word);
  const auto memory =
      ipc::RankMemory::open({.process = rank,
                             .guard_address = reinterpret_cast<std::uintptr_t>(&guard),
                             .memory_file = memory_of(rank),
                             .death_mark = death_mark},
                            count == 1);
  if (!memory) return 2;
  armed = true;
  const std::uint64_t payload = 42;
  std::ignore = memory->write(address, bytes_of(payload));
  std::uint64_t found = 0;
  if (armed || pread(memory_of(rank).get(), &found, sizeof(found), address) < 0) return 2;
  std::puts(found == 0 ? "held: the other process is untouched"
                       : "broken: the write landed in another process");
}
