// stop-before-copy PID process_vm_writev|vmsplice: freezes a process as it enters that call, before
// the kernel has copied anything. Prints that moment in seconds since 1970, and holds the process
// until this program is killed. Threads that start later than this program are not watched.
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <string>
#include <vector>

namespace {

constexpr int system_call_stop = SIGTRAP | 0x80;

bool is_entering(pid_t thread, unsigned number) {
  __ptrace_syscall_info call{};
  return ::ptrace(PTRACE_GET_SYSCALL_INFO, thread, sizeof call, &call) > 0 &&
         call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == number;
}

std::vector<pid_t> seize_threads(const std::string& process) {
  std::vector<pid_t> threads;
  for (const auto& task : std::filesystem::directory_iterator("/proc/" + process + "/task")) {
    const pid_t thread = std::stoi(task.path().filename());
    if (::ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD) != 0) continue;
    ::ptrace(PTRACE_INTERRUPT, thread, 0, 0);
    threads.push_back(thread);
  }
  return threads;
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const unsigned copy =
      std::string(arguments[2]) == "vmsplice" ? SYS_vmsplice : SYS_process_vm_writev;
  const std::vector<pid_t> threads = seize_threads(arguments[1]);
  bool holding = false;
  int status = 0;
  // Goes on waiting while it holds, as the parent learns of a death only after the tracer has.
  for (pid_t thread; (thread = ::waitpid(-1, &status, __WALL)) > 0;) {
    if (holding || !WIFSTOPPED(status)) continue;
    const bool in_call = WSTOPSIG(status) == system_call_stop;
    if (in_call && is_entering(thread, copy)) {
      const std::chrono::duration<double> moment =
          std::chrono::system_clock::now().time_since_epoch();
      for (const pid_t other : threads) {
        if (other != thread) ::ptrace(PTRACE_INTERRUPT, other, 0, 0);
      }
      holding = true;
      std::printf("%.6f\n", moment.count());
      std::fflush(stdout);
    } else {
      const bool has_signal = !in_call && status >> 16 == 0;
      ::ptrace(PTRACE_SYSCALL, thread, 0, has_signal ? WSTOPSIG(status) : 0);
    }
  }
  return holding ? 0 : 1;
}
