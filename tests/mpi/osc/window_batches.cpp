// window_batches kill|stop VICTIM: on three machines of four, two ranks hold all locks through the
// broker when the victim is hit. An exclusive request must wait for the live ones, and no longer.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <string>
#include <thread>

#include "mpi/osc/program.hpp"

namespace orrery::test {
namespace {

using namespace std::chrono_literals;

constexpr int slow_holder = 5;
constexpr int quick_holder = 11;
constexpr int target = 6;
constexpr int asker = 9;

void await_stop(pid_t process) {
  for (std::string id, name, state; state != "T"; std::this_thread::sleep_for(1ms))
    std::ifstream("/proc/" + std::to_string(process) + "/stat") >> id >> name >> state;
}

/// It stores its mark well after the recall, and leaves a put unanswered at a stopped victim.
void hold_on(int victim, bool stops, MPI_Win window) {
  const long one = 1;
  const auto put = [&](int to) { return MPI_Put(&one, 1, MPI_LONG, to, 0, 1, MPI_LONG, window); };
  while (!stops && put(victim) == MPI_SUCCESS && MPI_Win_flush(victim, window) == MPI_SUCCESS) {
  }
  std::this_thread::sleep_for(700ms);
  require(put(target) == MPI_SUCCESS);
  if (stops) require(put(victim) == MPI_SUCCESS);
  require((MPI_Win_unlock_all(window) == MPI_SUCCESS) == stops);
}

void ask(MPI_Win window) {
  long mark = 0;
  require(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window) == MPI_SUCCESS);
  MPI_Get(&mark, 1, MPI_LONG, target, 0, 1, MPI_LONG, window);
  require(MPI_Win_unlock(target, window) == MPI_SUCCESS && mark == 1);
}

}  // namespace
}  // namespace orrery::test

int main(int, char** arguments) {
  using namespace orrery::test;
  begin();
  const bool stops = arguments[1] == std::string("stop");
  const int victim = std::stoi(arguments[2]);
  long* memory = nullptr;
  MPI_Win window;
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == slow_holder || rank == quick_holder)
    require(MPI_Win_lock_all(0, window) == MPI_SUCCESS);
  const pid_t own = ::getpid();
  std::vector<pid_t> processes(size);
  MPI_Allgather(&own, 1, MPI_INT, processes.data(), 1, MPI_INT, MPI_COMM_WORLD);
  // Each says that it has left the collective, so that the fault can't come before that.
  if (rank != victim) MPI_Send(nullptr, 0, MPI_INT, victim, 0, MPI_COMM_WORLD);
  for (int other = 1; rank == victim && other < size; ++other)
    MPI_Recv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == victim) std::raise(stops ? SIGSTOP : SIGKILL);
  if (stops && (rank == slow_holder || rank == asker)) await_stop(processes[victim]);
  if (rank == quick_holder) MPI_Win_unlock_all(window);
  if (rank == slow_holder) hold_on(victim, stops, window);
  if (rank == asker) ask(window);
  if (rank == asker && stops) ::kill(processes[victim], SIGCONT);
  say("done");
  ::pause();
}
