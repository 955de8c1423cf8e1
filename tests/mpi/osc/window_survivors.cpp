// window_survivors kill|stop FLAVOR: the last of at least six ranks is lost, while each of the
// others waits for it in a different call. All must fail, and then go on among themselves. The job
// never ends by itself.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <string>

#include "mpi/osc/program.hpp"

namespace orrery::test {
namespace {

/// In seconds, and the same in every process.
double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

struct Windows {
  MPI_Win plain;
  MPI_Win held;  ///< The victim has rank 0's lock exclusively, and shares rank 1's.
  MPI_Win fenced;
};

MPI_Win make_window(bool shared, long** memory) {
  MPI_Win window;
  (shared ? MPI_Win_allocate_shared : MPI_Win_allocate)(1 << 20, sizeof(long), MPI_INFO_NULL,
                                                        MPI_COMM_WORLD, memory, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  return window;
}

/// Returns the error that ends the wait.
int wait_for(int victim, const Windows& windows) {
  static std::vector<long> values(100'000);
  const int count = static_cast<int>(values.size());
  int error = MPI_SUCCESS;
  switch (rank) {
    case 0: MPI_Win_post(Ranks({victim}), 0, windows.plain); return MPI_Win_wait(windows.plain);
    case 1:
      MPI_Win_start(Ranks({victim}), 0, windows.plain);
      return MPI_Win_complete(windows.plain);
    case 2: return MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, windows.held);
    case 3:
      MPI_Win_lock(MPI_LOCK_SHARED, victim, MPI_MODE_NOCHECK, windows.plain);
      while (error == MPI_SUCCESS) {
        MPI_Request request;
        error = MPI_Rget(values.data(), count, MPI_LONG, victim, 0, count, MPI_LONG, windows.plain,
                         &request);
        if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (error == MPI_SUCCESS)
          error =
              MPI_Put(values.data(), count, MPI_LONG, victim, 0, count, MPI_LONG, windows.plain);
        if (error == MPI_SUCCESS) error = MPI_Win_flush(victim, windows.plain);
      }
      require(MPI_Win_unlock(victim, windows.plain) != MPI_SUCCESS);
      return error;
    default: return MPI_Win_fence(0, windows.fenced);
  }
}

/// Each adds one at rank 1, under a lock that the victim shared, and waits for all to have done so.
void carry_on(int survivors, MPI_Win window) {
  for (long step = 1, old = 0; old < survivors; step = 0) {
    require(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window) == MPI_SUCCESS);
    require(MPI_Fetch_and_op(&step, &old, MPI_LONG, 1, 0, MPI_SUM, window) == MPI_SUCCESS);
    require(MPI_Win_unlock(1, window) == MPI_SUCCESS);
  }
}

/// The epochs that had the victim are over, so a flush of all doesn't need it.
void flush_without_victim(MPI_Win window) {
  require(MPI_Win_lock(MPI_LOCK_SHARED, rank, MPI_MODE_NOCHECK, window) == MPI_SUCCESS);
  require(MPI_Win_flush_all(window) == MPI_SUCCESS);
  require(MPI_Win_unlock(rank, window) == MPI_SUCCESS);
}

/// Within an epoch, a put that was lost fails every flush of all.
void flush_with_victim(int victim, MPI_Win window) {
  const long one = 1;
  require(MPI_Win_lock_all(MPI_MODE_NOCHECK, window) == MPI_SUCCESS);
  require(MPI_Put(&one, 1, MPI_LONG, victim, 0, 1, MPI_LONG, window) != MPI_SUCCESS);
  require(MPI_Win_flush_all(window) != MPI_SUCCESS && MPI_Win_flush_all(window) != MPI_SUCCESS);
  require(MPI_Win_unlock_all(window) != MPI_SUCCESS);
}

}  // namespace
}  // namespace orrery::test

int main(int, char** arguments) {
  using namespace orrery::test;
  begin();
  const int victim = size - 1;
  const bool shared = arguments[2] == std::string("shared");
  long* memory = nullptr;
  Windows windows{make_window(shared, &memory), make_window(shared, &memory),
                  make_window(shared, &memory)};
  if (rank == victim) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, windows.held);
    MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, windows.held);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  // Each survivor says that it has left the barrier, so that the loss can't come before that.
  if (rank != victim) MPI_Send(nullptr, 0, MPI_INT, victim, 0, MPI_COMM_WORLD);
  if (rank == victim) {
    for (int other = 0; other < victim; ++other) {
      MPI_Recv(nullptr, 0, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    std::printf("victim %d at %.3f\n", ::getpid(), now());
    std::fflush(stdout);
    std::raise(arguments[1] == std::string("stop") ? SIGSTOP : SIGKILL);
  } else {
    require(wait_for(victim, windows) != MPI_SUCCESS);
    require(MPI_Win_fence(0, windows.fenced) != MPI_SUCCESS);
    require(MPI_Win_lock(MPI_LOCK_SHARED, victim, 0, windows.plain) != MPI_SUCCESS);
    // A program may overlook that the lock has failed, which must not spoil its later epochs.
    require(MPI_Put(memory, 1, MPI_LONG, victim, 0, 1, MPI_LONG, windows.plain) != MPI_SUCCESS);
    require(MPI_Win_lock_all(0, windows.plain) != MPI_SUCCESS);
    std::printf("failed at %.3f\n", now());
    flush_without_victim(windows.plain);
    flush_with_victim(victim, windows.plain);
    flush_without_victim(windows.plain);
    carry_on(victim, windows.held);
  }
  // A stopped victim gets here once it is woken. It has lost all the others.
  require(MPI_Win_free(&windows.fenced) != MPI_SUCCESS);
  say("done");
  ::pause();
}
