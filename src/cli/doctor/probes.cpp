#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/control_groups.hpp"
#include "base/cpu_counts.hpp"
#include "bootstrap/installation.hpp"
#include "bootstrap/listen_address.hpp"
#include "cli/doctor/checks.hpp"
#include "ipc/channel.hpp"
#include "os/socket.hpp"

namespace orrery::cli {
namespace {

/// Nothing if the file is missing, or says "max".
std::optional<std::uint64_t> read_number(const char* path) {
  std::uint64_t number = 0;
  return std::ifstream(path) >> number ? std::optional{number} : std::nullopt;
}

/// Watches these cores for a moment. The load average would count the host's other cores too.
double count_busy_cores(const cpu_set_t& allowed) {
  const std::vector<CoreCounts> before = read_core_counts();
  std::this_thread::sleep_for(200ms);
  const std::vector<CoreCounts> after = read_core_counts();
  double busy = 0;
  for (std::size_t core = 0; core < std::min(before.size(), after.size()); ++core) {
    const auto gain = [&](auto... counts) {
      return ((after[core].*counts - before[core].*counts) + ...);
    };
    const double used = gain(&CoreCounts::work, &CoreCounts::interrupts, &CoreCounts::stolen);
    if (CPU_ISSET(core, &allowed) && used > 0)
      busy += used / (used + gain(&CoreCounts::idle, &CoreCounts::disk));
  }
  return std::round(busy);
}

rlimit limit_on(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit;
}

/// Nothing raises the soft limit. Root is exempt from it, but not the root of a user namespace, so
/// this tries whether a limit of 0 has any effect.
std::uint64_t limit_on_processes() {
  const rlimit limit = limit_on(RLIMIT_NPROC);
  const rlimit none{0, limit.rlim_max};
  if (::setrlimit(RLIMIT_NPROC, &none) != 0) return limit.rlim_cur;
  const pid_t child = ::fork();
  if (child == 0) ::_exit(0);
  ::setrlimit(RLIMIT_NPROC, &limit);
  if (child < 0) return limit.rlim_cur;
  ::waitpid(child, nullptr, 0);
  return UINT64_MAX;
}

/// The child plays the agent: like one, it is no ancestor of the process that it reads, which has
/// named it to Yama. A seccomp filter may kill it rather than refuse.
Outcome<> try_cross_process_calls() {
  auto go_ahead = create_pipe();
  if (!go_ahead) return tl::unexpected(go_ahead.error());
  const pid_t rank = ::getpid();
  const pid_t agent = ::fork();
  if (agent < 0) return system_failure("start a process");
  if (agent == 0) {
    go_ahead->write = {};
    char byte = 0;
    std::ignore = ::read(go_ahead->read.get(), &byte, 1);
    const iovec place{&byte, 1};
    const bool copied = ::process_vm_readv(rank, &place, 1, &place, 1, 0) == 1;
    ::_exit(copied ? 0 : errno);
  }
  ::prctl(PR_SET_PTRACER, static_cast<unsigned long>(agent), 0, 0, 0);
  go_ahead->write = {};
  int status = 0;
  ::waitpid(agent, &status, 0);
  if (!WIFEXITED(status)) return failure("process_vm_readv kills its caller");
  if (WEXITSTATUS(status) != 0) return system_failure("use process_vm_readv", WEXITSTATUS(status));
  return {};
}

Outcome<> try_memory_file() {
  const Descriptor file(::open("/proc/self/mem", O_RDWR | O_CLOEXEC));
  char byte = 0;
  const auto address = static_cast<off_t>(reinterpret_cast<std::uintptr_t>(&byte));
  if (!file || ::pwrite(file.get(), "x", 1, address) != 1) {
    return system_failure("write through /proc/self/mem");
  }
  return {};
}

/// Whoever may pass the limit on one pipe is exempt from that on all of them too.
void read_pipe_limits(HostFacts& host) {
  const auto bytes = read_number("/proc/sys/fs/pipe-max-size");
  const auto pipe = create_pipe();
  if (!bytes || !pipe || ::fcntl(pipe->read.get(), F_SETPIPE_SZ, *bytes + 1) >= 0) return;
  host.pipe_bytes = *bytes;
  const std::uint64_t pages = read_number("/proc/sys/fs/pipe-user-pages-soft").value_or(0);
  if (pages != 0) host.pipe_pages = pages;
}

Outcome<> try_loopback() {
  return os::open_agent_sockets(bootstrap::loopback_address())
      .and_then([](const os::AgentSockets& sockets) {
        return os::dial(sockets.address).and_then([](const Descriptor& socket) {
          return os::send_all(socket, bytes_of(std::byte{}), Clock::now() + 2s);
        });
      });
}

Outcome<std::string> try_outward_address() {
  return bootstrap::choose_listen_address(bootstrap::Reach::network)
      .and_then(os::open_agent_sockets)
      .map([](const os::AgentSockets& sockets) {
        const std::string address = os::to_string(sockets.address);
        return address.substr(0, address.rfind(':'));
      });
}

/// The kernel grants at most `net.core.rmem_max`, and reports twice of what it has granted.
std::uint64_t read_datagram_bytes() {
  const auto sockets = os::open_agent_sockets(bootstrap::loopback_address());
  int bytes = 0;
  socklen_t length = sizeof(bytes);
  if (sockets) ::getsockopt(sockets->datagrams.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &length);
  return bytes / 2;
}

}  // namespace

HostFacts HostFacts::probe(const Settings& settings) {
  HostFacts host;
  host.agent_program = bootstrap::find_agent_program().map(
      [](const std::filesystem::path& path) { return path.string(); });

  host.cross_process_calls = settings.cross_memory ? try_cross_process_calls()
                                                   : failure("the setting cross_memory is off");
  host.memory_file = try_memory_file();
  host.process_handles = open_process(::getpid()).map([](const Descriptor&) {});
  host.ptrace_scope =
      static_cast<int>(read_number("/proc/sys/kernel/yama/ptrace_scope").value_or(0));

  host.open_files = limit_on(RLIMIT_NOFILE).rlim_max;
  host.memory_is_limited =
      std::min(limit_on(RLIMIT_AS).rlim_cur, limit_on(RLIMIT_DATA).rlim_cur) != RLIM_INFINITY;
  host.tasks =
      std::min({limit_on_processes(), read_number("/proc/sys/kernel/pid_max").value_or(UINT64_MAX),
                GroupLimits::of_this_process().tasks});
  host.memory_bytes = usable_memory();

  host.couriers = settings.couriers;
  read_pipe_limits(host);

  // A rank settles for a smaller arena, but not for a smaller channel.
  host.shared_memory = create_shared_memory("orrery-doctor", sizeof(ipc::Channel))
                           .and_then(Mapping::of_shared_memory)
                           .map([](const Mapping&) {});
  std::error_code error;
  const std::uintmax_t available = std::filesystem::space("/dev/shm", error).available;
  host.shm_free_bytes = error ? 0 : available;

  host.loopback = try_loopback();
  host.datagram_bytes = read_datagram_bytes();
  host.outward = try_outward_address();
  host.interfaces = bootstrap::outward_interface_names();

  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof(allowed), &allowed);
  host.topology = launch::discover_topology();
  host.load = count_busy_cores(allowed);
  return host;
}

}  // namespace orrery::cli
