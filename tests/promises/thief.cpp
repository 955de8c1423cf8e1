// `thief PERCENT` takes that share of its core in slices of up to 2 ms, as a hypervisor would.
#include <sys/prctl.h>

#include "record.hpp"

int main(int /*count*/, char** arguments) {
  const i64 percent = std::atoi(arguments[1]);
  const sched_param priority{.sched_priority = 1};
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) || sched_setscheduler(0, SCHED_FIFO, &priority)) return 1;
  for (;;) {
    const i64 slice = ms / 5 + i64(dice() % (ms * 9 / 5));
    for (const i64 until = now() + slice; now() < until;) {
    }
    usleep(slice * (100 - percent) / percent / 1000);
  }
}
