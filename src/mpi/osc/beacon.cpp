#include "mpi/osc/beacon.hpp"

#include <linux/membarrier.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "base/descriptor.hpp"

namespace orrery::mpi::osc {
namespace {

bool membarrier(int command) {
  return ::syscall(SYS_membarrier, command, 0, 0) == 0;
}

}  // namespace

/// A core dump would fill in all its pages.
Beacon::Beacon(Descriptor file, Mapping mapping)
    : file_(std::move(file)), mapping_(std::move(mapping)) {
  ::madvise(mapping_.start(), length, MADV_DONTDUMP);
}

std::optional<Beacon> Beacon::make() {
  // Under a limit, the neighbours' parts would take the addresses that the program counts on.
  if (!Gate::is_possible() || address_space_limit() != UINT64_MAX ||
      !membarrier(MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED))
    return std::nullopt;
  Descriptor file = create_shared_memory("orrery-beacon", length).value_or(Descriptor());
  auto mapping = Mapping::of_open_file(file, length);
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
  auto mapping = Mapping::of_open_file(handle.open(), length);
  return mapping ? std::optional(Beacon({}, std::move(*mapping))) : std::nullopt;
}

std::size_t Beacon::add_header(std::size_t places, std::uint64_t window) {
  const std::size_t needed = Header::length_for(places);
  const auto vacant = vacant_.extract(places);
  if (!vacant && needed > length - used_) return 0;
  const std::size_t offset = vacant ? vacant.mapped() : std::exchange(used_, used_ + needed);
  Header& header = header_at(offset);
  if (vacant) std::memset(static_cast<void*>(&header), 0, needed);
  header.places = places;
  header.window = window;
  return offset;
}

void Beacon::remove_header(std::size_t offset) {
  header_at(offset).window = 0;
  vacant_.emplace(header_at(offset).places, offset);
}

}  // namespace orrery::mpi::osc
