// What a host needs to run Orrery well: facts that are probed, and advice that follows from them.
#pragma once

#include <string>
#include <vector>

#include "base/settings.hpp"
#include "launch/layout.hpp"

namespace orrery::cli {

struct HostFacts {
  /// Tries what a job would try, in child processes where it takes two.
  static HostFacts probe(const Settings& settings);

  Outcome<std::string> agent_program;

  Outcome<> cross_process_calls;  ///< process_vm_readv on a process that is not a descendant.
  Outcome<> memory_file;          ///< The fallback: /proc/self/mem, opened by the rank.
  Outcome<> process_handles;
  int ptrace_scope = 0;

  std::uint64_t open_files = 0;
  bool memory_is_limited = false;  ///< By `ulimit -v` or `ulimit -d`.
  std::uint64_t memory_bytes = 0;  ///< Of the host, or of a control group.
  std::uint64_t tasks = 0;         ///< Processes and threads.

  bool couriers = true;  ///< The setting.
  /// For one pipe, and for all of this user's. The defaults are for a process that is exempt.
  std::uint64_t pipe_bytes = UINT64_MAX;
  std::uint64_t pipe_pages = UINT64_MAX;

  Outcome<> shared_memory;  ///< An allocator's arena can be made and mapped.
  std::uint64_t shm_free_bytes = 0;

  Outcome<> loopback;                ///< TCP and UDP.
  std::uint64_t datagram_bytes = 0;  ///< What an agent gets for heartbeats that it has yet to read.
  Outcome<std::string> outward;      ///< Where an agent would listen for other hosts.
  std::vector<std::string> interfaces;  ///< Those that are up, but for loopback.

  launch::Topology topology;
  double load = 0;  ///< How many of its threads other work keeps busy.
};

/// The job that the host is judged for.
struct JobShape {
  int machines = 1;  ///< In the whole job.
  int ranks_per_machine = 1;
  bool on_one_host = true;
};

struct Diagnosis {
  enum class Health : std::uint8_t { good, warning, broken };

  std::string subject;
  Health health{};
  std::string finding;
  std::string remedy;  ///< For all that is not good.
};

std::vector<Diagnosis> examine(const HostFacts& host, const JobShape& job);

/// Whether the job comes so near a limit that only a trial can tell.
bool needs_trial(const HostFacts& host, const JobShape& job);

// A short job under this process's limits. What a job takes of descriptors and address space
// depends on the libraries and the kernel, so near a limit no sum can say whether it will run.

/// The option with which `orrery doctor` plays a rank of that job.
inline constexpr const char* trial_rank_option = "--as-trial-rank";

Diagnosis try_job(const JobShape& job);

/// Far from any limit, this still finds what fails every job, such as an agent of another version.
Diagnosis try_one_rank();

/// Returns the rank's exit status.
int play_trial_rank();

}  // namespace orrery::cli
