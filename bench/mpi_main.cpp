// orrery-bench-openmpi and orrery-bench-mpich: the same scenarios, as MPI programs.
#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "bench/backend/mpi_backend.hpp"
#include "bench/command_line.hpp"
#include "bench/features/mpi/mpi_features.hpp"

namespace orrery::bench {
namespace {

/// `cores` is a list such as "8 9".
bool bind_thread(pid_t thread, const char* cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  std::istringstream list(cores);
  for (int core = 0; list >> core;) CPU_SET(core, &set);
  return sched_setaffinity(thread, sizeof(set), &set) == 0 || errno == ESRCH;
}

/// mpirun binds whole processes, which would put a progress thread on its rank's own core. So
/// bench/compare names cores for the rank, and others for the threads that the library has started.
Outcome<> bind_threads() {
  const char* for_rank = std::getenv("BENCH_RANK_CORES");
  const char* for_others = std::getenv("BENCH_THREAD_CORES");
  if (for_rank == nullptr || for_others == nullptr) return {};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    const pid_t thread = std::stoi(entry.path().filename());
    if (!bind_thread(thread, thread == getpid() ? for_rank : for_others)) {
      return system_failure("bind a thread");
    }
  }
  return {};
}

Outcome<int> take_part(const Command& command) {
  const auto& unknown = command.options.launcher_arguments;
  if (!unknown.empty()) return failure("unknown arguments: {}", fmt::join(unknown, " "));
  const bool threaded = command.options.variations.threads > 1;
  return join_mpi(threaded).and_then([&](const std::unique_ptr<Backend>& backend) {
    return bind_threads().map(
        [&] { return run_scenario(*command.scenario, *backend, command.options); });
  });
}

}  // namespace
}  // namespace orrery::bench

int main(int count, char** arguments) {
  using namespace orrery::bench;
  survey_further_features = survey_mpi;
  const auto command = parse_command_line(count, arguments);
  if (!command) return command.error();
  const auto status = take_part(*command);
  if (!status) fmt::print(stderr, "{}: {}\n", arguments[0], status.error());
  return status.value_or(EXIT_FAILURE);
}
