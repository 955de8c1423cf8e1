// Moves some blocks, and after the first puts a filter on all its threads that kills for `splice`.
// With arguments, it runs them under a filter that allows everything instead. KILLS_FOR_PRCTL puts
// that call in the place of `splice`, beside `vmsplice`.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

static void set_filter(std::uint32_t verdict) {
  const std::uint32_t other_call =
      std::getenv("KILLS_FOR_PRCTL") != nullptr ? SYS_prctl : SYS_splice;
  sock_filter steps[]{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, other_call, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_vmsplice, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, verdict),
  };
  const sock_fprog program{std::size(steps), steps};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program) != 0)
    std::exit(2);
}

int main(int count, char** arguments) {
  if (count > 1) {
    set_filter(SECCOMP_RET_ALLOW);
    return execvp(arguments[1], arguments + 1);
  }
  const Job job = Job::join().value();
  const Group world = job.world();
  for (char round = 1; round <= 8; ++round) {
    std::vector<char> block(8 << 20, world.rank().value == 0 ? round : 0);
    (world.rank().value == 0 ? world.send(Rank{1}, Tag{0}, std::span{block})
                             : world.receive(Rank{0}, Tag{0}, std::span{block}))
        .wait()
        .value();
    if (block != std::vector<char>(block.size(), round)) return 1;
    if (round == 1) set_filter(SECCOMP_RET_KILL_PROCESS);
  }
}
