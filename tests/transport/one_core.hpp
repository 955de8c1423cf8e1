// A stand-in for a cpuset, which only root could create.
#pragma once

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <thread>

#include "base/threads.hpp"

namespace orrery::test {

/// From now on, the calling thread gets the answer that a cpuset gives for a core outside it.
inline void refuse_to_move_threads() {
  std::array<sock_filter, 4> steps{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sched_setaffinity, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{steps.size(), steps.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

/// Runs `body` on a thread that stays on one core, and can move no thread to any other.
template <typename Body>
void as_in_cpuset_of_one_core(Body body) {
  std::thread([&] {
    ASSERT_TRUE(confine(0, ::sched_getcpu()));
    refuse_to_move_threads();
    body();
  }).join();
}

}  // namespace orrery::test
