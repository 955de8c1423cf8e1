#include "costs/call_counter.hpp"

#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstddef>
#include <thread>
#include <vector>

namespace orrery::test {
namespace {

std::atomic<std::uint64_t> calls = 0;
std::atomic<int> listener = -1;

bool is_sleep(const seccomp_data& call) {
  const auto operation = static_cast<int>(call.args[1]) & FUTEX_CMD_MASK;
  return call.nr == SYS_futex && (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET);
}

void count() {
  // It can't be woken, since that system call would wait for it.
  while (listener < 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  for (;;) {
    seccomp_notif call{};
    if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
    if (!is_sleep(call.data)) ++calls;
    seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
  }
}

#ifdef SYS_epoll_wait
constexpr int epoll_call = SYS_epoll_wait;
#else
constexpr int epoll_call = SYS_epoll_pwait;
#endif

std::vector<sock_filter> report_all_but_polls() {
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  // A host without a vDSO reads its clock by a system call.
  for (const std::uint32_t poll :
       {SYS_sched_yield, SYS_recvfrom, SYS_recvmsg, epoll_call, SYS_clock_gettime}) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, poll, 0, 1));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF));
  return code;
}

}  // namespace

bool start_counting_calls() {
  // A thread that was started later would have the filter too, and wait for itself.
  std::thread(count).detach();
  std::vector<sock_filter> code = report_all_but_polls();
  const sock_fprog filter{static_cast<unsigned short>(code.size()), code.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  listener = static_cast<int>(
      ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter));
  return listener >= 0;
}

std::uint64_t counted_calls() {
  return calls;
}

}  // namespace orrery::test
