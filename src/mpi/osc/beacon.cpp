#include "mpi/osc/beacon.hpp"

#include <linux/membarrier.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "mpi/osc/gate.hpp"

namespace orrery::mpi::osc {
namespace {

bool membarrier(int command) {
  return ::syscall(SYS_membarrier, command, 0, 0) == 0;
}

/// The neighbours' parts would take those that the program counts on.
bool has_few_addresses() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

std::optional<Beacon> Beacon::make() {
  if (!Gate::is_possible() || has_few_addresses() ||
      !membarrier(MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED))
    return std::nullopt;
  Descriptor file = make_nameless_file(sizeof(Page));
  auto mapping = Mapping::of_open_file(file, sizeof(Page));
  if (!mapping) return std::nullopt;
  Beacon beacon(std::move(file), std::move(*mapping));
  beacon.page().process = ::getpid();
  pthread_mutexattr_t kind;
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  const int error = ::pthread_mutex_init(&beacon.page().life, &kind);
  ::pthread_mutexattr_destroy(&kind);
  return error == 0 ? std::optional(std::move(beacon)) : std::nullopt;
}

std::optional<Beacon> Beacon::find(const FileHandle& handle) {
  auto mapping = Mapping::of_open_file(handle.open(), sizeof(Page));
  return mapping ? std::optional(Beacon({}, std::move(*mapping))) : std::nullopt;
}

}  // namespace orrery::mpi::osc
