// case MODE: a thread that blocks signals sends from past the end of a mapped file, and then from a
// sound page of the same file. With the mode `descriptors` it has only one descriptor left at
// first, and with `pread` a seccomp filter refuses it that call.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <string_view>
#include <vector>

#include "../../slow_page.hpp"

static void refuse_pread() {
  sock_filter steps[]{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
  };
  const sock_fprog program{std::size(steps), steps};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &program) != 0) {
    std::exit(77);
  }
}

static std::vector<int> take_all_descriptors_but_one() {
  const rlimit few{256, 256};
  if (::setrlimit(RLIMIT_NOFILE, &few) != 0) std::exit(2);
  std::vector<int> taken;
  for (int file; (file = ::dup(0)) >= 0;) taken.push_back(file);
  ::close(taken.back());
  taken.pop_back();
  return taken;
}

int main(int, char** arguments) {
  const std::string_view mode = arguments[1];
  const Job job = must(Job::join());
  const Group world = job.world();
  const int file = ::memfd_create("case", MFD_CLOEXEC);
  if (::ftruncate(file, page) != 0) return 2;
  auto* start = static_cast<std::byte*>(
      ::mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  std::this_thread::sleep_for(50ms);

  const auto is_refused = [&] {
    const auto outcome = world.send(Rank{0}, Tag{0}, {start + page, 64}).wait(5s);
    return !outcome && outcome.error().cause == Cause::bad_buffer;
  };
  if (mode == "pread") refuse_pread();
  const auto taken = mode == "descriptors" ? take_all_descriptors_but_one() : std::vector<int>{};
  if (!is_refused()) return 3;
  for (const int each : taken) ::close(each);
  if (!is_refused()) return 3;
  return world.send(Rank{0}, Tag{1}, {start, 64}).wait(5s) ? 0 : 4;
}
