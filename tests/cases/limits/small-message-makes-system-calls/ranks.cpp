// Prints how many system calls the main thread makes in 1,000 small sends to its own rank.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

static std::atomic<int> listener = -1;
static std::atomic<long> calls = 0;

static void count_calls() {
  while (listener < 0) usleep(1000);
  for (;;) {
    seccomp_notif call{};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
    ++calls;
    seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
  }
}

[[noreturn]] static void end(int status) {
  std::fflush(stdout);
  _exit(status);
}

int main() {
  const auto job = orrery::Job::join().value();
  const auto world = job.world();
  std::thread(count_calls).detach();
  sock_filter report_all = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF);
  const sock_fprog filter{1, &report_all};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  listener = static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter));
  if (listener < 0) {
    std::puts("uncounted");
    end(0);
  }
  const char message[16] = {};
  const std::size_t length = std::getenv("CONTROL") != nullptr ? 0 : sizeof(message);
  for (int count = 0; count < 1000; ++count) {
    if (!world.send_buffered(orrery::Rank{0}, orrery::Tag{0}, {message, length})) end(1);
  }
  std::printf("%ld\n", calls.load());
  end(0);
}
