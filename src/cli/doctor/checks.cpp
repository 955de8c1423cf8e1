#include "cli/doctor/checks.hpp"

#include "cli/wording.hpp"
#include "ipc/courier_line.hpp"

namespace orrery::cli {
namespace {

using enum Diagnosis::Health;

/// What an agent holds for each, rounded up, and what it starts with.
constexpr std::uint64_t files_per_rank = 8;
/// What it can't do without: a rank's socket, process, doorbell, memory and map, and its own.
constexpr std::uint64_t least_files_per_rank = 5;
constexpr std::uint64_t least_own_files = 20;
constexpr std::uint64_t files_per_courier = 5;
constexpr std::uint64_t files_per_machine = 17;  // A control stream, and eight lanes each way.
constexpr std::uint64_t files_to_spare = 64;
/// A rank with its watchdog and its progress thread, and an agent with its launcher. Couriers,
/// copy workers and polling threads come on top.
constexpr std::uint64_t tasks_per_rank = 3;
constexpr std::uint64_t tasks_per_machine = 10;
/// Beyond the two copy workers that any agent is reckoned with.
constexpr std::uint64_t further_unplaced_workers = 4;
constexpr std::uint64_t tasks_per_job = 4;
/// The user's other processes count against the limit too.
constexpr std::uint64_t tasks_to_spare = 1000;
constexpr std::uint64_t pipe_pages_per_courier = 2 * ipc::CourierLine::pipe_bytes / page_bytes;
/// For the store of a machine's PMIx server.
constexpr std::uint64_t shm_bytes_per_machine = 9 * mebibyte;
/// For Open MPI's messages and windows between ranks of one machine.
constexpr std::uint64_t shm_bytes_per_rank = 4 * mebibyte;

int machines_here(const JobShape& job) {
  return job.on_one_host ? job.machines : 1;
}

std::uint64_t ranks_here(const JobShape& job) {
  return static_cast<std::uint64_t>(machines_here(job)) * job.ranks_per_machine;
}

/// As the launcher would deal them.
launch::MachineCores cores_of_machine(const HostFacts& host, const JobShape& job) {
  const launch::Options options{.ranks_per_machine = job.ranks_per_machine};
  return launch::share_cores(host.topology, machines_here(job), options).value().back();
}

/// If so, the agent has a copy worker on each core.
bool has_core_for_each_rank(const HostFacts& host, const JobShape& job) {
  return cores_of_machine(host, job).layout != wire::CoreLayout::unknown;
}

std::uint64_t couriers_per_rank(const HostFacts& host, const JobShape& job) {
  if (!host.couriers) return 0;
  return has_core_for_each_rank(host, job) ? ipc::courier_limit : 1;
}

Diagnosis check_agent(const HostFacts& host, const JobShape&) {
  const char* subject = "agent";
  if (host.agent_program) return {subject, good, *host.agent_program};
  return {subject, broken, host.agent_program.error(),
          "Install orrery-agent beside orrery, or name it in ORRERY_AGENT."};
}

Diagnosis check_cross_process_access(const HostFacts& host, const JobShape&) {
  const char* subject = "cross-process access";
  if (host.cross_process_calls) return {subject, good, "process_vm_readv works"};
  const std::string remedy =
      host.ptrace_scope > 1
          ? fmt::format(
                "Yama's ptrace_scope is {}; have it set with `sysctl "
                "kernel.yama.ptrace_scope=1`.",
                host.ptrace_scope)
          : "Leave cross_memory on, and in a container allow process_vm_readv and "
            "process_vm_writev, as with `--cap-add SYS_PTRACE`.";
  if (host.memory_file) {
    return {subject, warning,
            host.cross_process_calls.error() + ", so agents use /proc/PID/mem, which is slower",
            remedy + " Memory from Orrery's allocator needs neither."};
  }
  return {subject, broken,
          fmt::format("{}, and {}", host.cross_process_calls.error(), host.memory_file.error()),
          remedy + " Or mount /proc."};
}

Diagnosis check_process_handles(const HostFacts& host, const JobShape&) {
  const char* subject = "process handles";
  if (host.process_handles) return {subject, good, "pidfd_open works"};
  return {subject, broken, host.process_handles.error(),
          "Use Linux 5.3 or later, and let the container's seccomp profile allow pidfd_open."};
}

std::uint64_t files_for_an_agent(const HostFacts& host, const JobShape& job) {
  const std::uint64_t for_a_rank =
      files_per_rank + files_per_courier * couriers_per_rank(host, job);
  return for_a_rank * job.ranks_per_machine + files_per_machine * job.machines + files_to_spare;
}

Diagnosis check_open_files(const HostFacts& host, const JobShape& job) {
  const std::uint64_t needed = files_for_an_agent(host, job);
  const std::string finding =
      fmt::format("the hard limit is {}, and an agent may need {}", host.open_files, needed);
  if (host.open_files >= needed) return {"open files", good, finding};
  const std::uint64_t least =
      least_files_per_rank * job.ranks_per_machine + job.machines + least_own_files;
  return {"open files", host.open_files >= least ? warning : broken, finding,
          fmt::format("Raise `nofile` to {} in /etc/security/limits.conf, or with the container's "
                      "`--ulimit`.",
                      needed)};
}

std::uint64_t tasks_needed(const HostFacts& host, const JobShape& job) {
  const launch::MachineCores cores = cores_of_machine(host, job);
  const std::uint64_t threads = cores.ranks.size() * machines_here(job);
  const std::uint64_t bulk_lanes =
      has_core_for_each_rank(host, job) ? threads : further_unplaced_workers * machines_here(job);
  const std::uint64_t polling_threads = cores.layout == wire::CoreLayout::full ? threads : 0;
  return (tasks_per_rank + couriers_per_rank(host, job)) * ranks_here(job) +
         tasks_per_machine * machines_here(job) + tasks_per_job + bulk_lanes + polling_threads;
}

Diagnosis check_tasks(const HostFacts& host, const JobShape& job) {
  const std::uint64_t needed = tasks_needed(host, job);
  const std::string finding =
      fmt::format("the limit is {} with threads, and the job needs about {}", host.tasks, needed);
  if (host.tasks >= needed) return {"processes", good, finding};
  return {"processes", broken, finding,
          "Raise the least of `ulimit -u`, `sysctl kernel.pid_max` and the control group's "
          "pids.max."};
}

Diagnosis check_pipes(const HostFacts& host, const JobShape& job) {
  const char* subject = "large pipes";
  constexpr std::size_t pipe_bytes = ipc::CourierLine::pipe_bytes;
  if (!host.couriers || job.machines == 1) return {subject, good, "the job has no use for them"};
  if (host.pipe_bytes < pipe_bytes) {
    return {subject, warning,
            fmt::format("a pipe may hold {}, so blocks between machines take an extra copy",
                        format_bytes(host.pipe_bytes)),
            fmt::format("Have it raised with `sysctl fs.pipe-max-size={}`.", pipe_bytes)};
  }
  if (host.pipe_pages == UINT64_MAX) return {subject, good, "this user has no limit"};
  const std::uint64_t wanted =
      pipe_pages_per_courier * couriers_per_rank(host, job) * ranks_here(job);
  const std::string finding = fmt::format(
      "this user may have {}, and the job takes {} if all its ranks move blocks at once",
      format_bytes(host.pipe_pages * page_bytes), format_bytes(wanted * page_bytes));
  if (host.pipe_pages >= wanted) return {subject, good, finding};
  return {subject, warning, finding,
          fmt::format("Past the limit, blocks take an extra copy. Have it raised with `sysctl "
                      "fs.pipe-user-pages-soft={}`, or use Orrery's allocator.",
                      wanted + host.pipe_pages)};
}

Diagnosis check_shared_memory(const HostFacts& host, const JobShape& job) {
  const char* subject = "shared memory";
  if (!host.shared_memory) {
    return {subject, broken, host.shared_memory.error(), "Lift `ulimit -v` and `ulimit -f`."};
  }
  const std::uint64_t wanted =
      shm_bytes_per_machine * machines_here(job) + shm_bytes_per_rank * ranks_here(job);
  const std::string finding = fmt::format("queues and arenas can be made; /dev/shm has {} free",
                                          format_bytes(host.shm_free_bytes));
  if (host.shm_free_bytes >= wanted) return {subject, good, finding};
  return {subject, warning, finding,
          fmt::format("Native programs don't mind. For MPI programs give it {}, as with the "
                      "container's `--shm-size`.",
                      format_bytes(wanted))};
}

Diagnosis check_interfaces(const HostFacts& host, const JobShape& job) {
  const char* subject = "interfaces";
  if (!host.loopback) {
    return {subject, broken, "on loopback: " + host.loopback.error(),
            "Bring it up with `ip link set lo up`, and let the firewall pass TCP and UDP on it."};
  }
  if (!host.outward) {
    return {subject, broken, host.outward.error(),
            "Set ORRERY_LISTEN to an interface or an address of this host, or unset it."};
  }
  if (host.interfaces.empty()) {
    if (job.on_one_host) return {subject, good, "only loopback is up, which is enough on one host"};
    return {subject, broken, "only loopback is up",
            "Bring up an interface with an IPv4 address, or give an IPv6 one to --listen."};
  }
  const std::string finding = fmt::format("{} up; other hosts would be given {}",
                                          fmt::join(host.interfaces, ", "), *host.outward);
  if (job.on_one_host || host.interfaces.size() == 1) return {subject, good, finding};
  return {subject, warning, finding,
          "If that is not the fast network, name the right one in --listen or ORRERY_LISTEN."};
}

Diagnosis check_datagrams(const HostFacts& host, const JobShape&) {
  return {"heartbeats", good,
          fmt::format("an agent's socket holds {} of them", format_bytes(host.datagram_bytes))};
}

Diagnosis check_memory(const HostFacts& host, const JobShape& job) {
  return {"memory", good,
          fmt::format("the host and its control groups allow {}, or {} for each rank",
                      format_bytes(host.memory_bytes),
                      format_bytes(host.memory_bytes / ranks_here(job)))};
}

Diagnosis check_spare_cores(const HostFacts& host, const JobShape& job) {
  const char* subject = "spare cores";
  const int machines = machines_here(job);
  const auto wanted = static_cast<int>(ranks_here(job)) + machines;
  const auto& [cores, quota] = host.topology;
  const launch::MachineCores dealt = cores_of_machine(host, job);
  int threads = 0;
  int spare = 0;
  for (const launch::PhysicalCore& core : cores) {
    threads += static_cast<int>(core.threads.size());
    spare += std::ranges::count(dealt.spare, core.threads.back()) > 0 ? 1 : 0;
  }
  if (quota && *quota < std::min(wanted, threads)) {
    return {subject, warning,
            fmt::format("a control group allows {:.1f} cores' time for {}, so {}", *quota,
                        count_of(ranks_here(job), "rank"),
                        *quota < wanted - machines ? "the job will be throttled"
                                                   : "agents will sleep between messages"),
            fmt::format("For the lowest latency, raise the quota to {} cores.", wanted)};
  }
  if (dealt.spare.empty()) {
    const int share = static_cast<int>(cores.size()) / machines;
    return {subject, warning,
            fmt::format("{} for {} and {}, so agents will sleep between messages",
                        count_of(cores.size(), "core"), count_of(ranks_here(job), "rank"),
                        count_of(machines, "agent")),
            share > 1 ? fmt::format("For the lowest latency, run at most {} on each machine.",
                                    count_of(share - 1, "rank"))
                      : fmt::format("For the lowest latency, give the job {} cores.", wanted)};
  }
  if (threads - host.load < wanted) {
    return {
        subject, warning,
        fmt::format("{}, but other work keeps {:.0f} busy", count_of(threads, "core"), host.load),
        "Wait for it to end, or run with `--bind none`, so that nothing is pinned or polls."};
  }
  if (ranks_here(job) > cores.size()) {
    return {subject, good,
            fmt::format("{} share {}, and each agent has {}", count_of(ranks_here(job), "rank"),
                        count_of(cores.size(), "physical core"),
                        count_of(dealt.spare.size(), "hardware thread"))};
  }
  return {subject, good, fmt::format("{} left for each agent", count_of(spare, "core"))};
}

}  // namespace

std::vector<Diagnosis> examine(const HostFacts& host, const JobShape& job) {
  std::vector<Diagnosis> diagnoses;
  for (const auto check :
       {check_agent, check_cross_process_access, check_process_handles, check_open_files,
        check_tasks, check_pipes, check_memory, check_shared_memory, check_interfaces,
        check_datagrams, check_spare_cores}) {
    diagnoses.push_back(check(host, job));
  }
  return diagnoses;
}

bool needs_trial(const HostFacts& host, const JobShape& job) {
  return host.memory_is_limited || host.open_files < files_for_an_agent(host, job) ||
         host.tasks < tasks_needed(host, job) + tasks_to_spare;
}

}  // namespace orrery::cli
