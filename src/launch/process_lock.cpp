#include "launch/process_lock.hpp"

#include <fcntl.h>

#include <thread>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery::launch {
namespace {

constexpr off_t writing_lanes = 2;
constexpr off_t spawning_lanes = 4;

/// A turn is the lock on one byte of this file.
Descriptor& lock_file() {
  static Descriptor file;
  return file;
}

void set_lock(off_t lane, short type) {
  const struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = lane, .l_len = 1
  };
  if (!lock_file()) return;
  // The kernel takes a process for one thread, and so sees deadlocks where there are none.
  while (TEMP_FAILURE_RETRY(::fcntl(lock_file().get(), F_SETLKW, &lock)) != 0 && errno == EDEADLK) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace

void share_turns() {
  if (auto file = create_shared_memory("orrery-turns", 0)) lock_file() = std::move(*file);
}

ProcessLock ProcessLock::at_writing(std::size_t file) {
  return ProcessLock(static_cast<off_t>(file));
}

ProcessLock ProcessLock::at_spawning(std::uint16_t machine) {
  return ProcessLock(writing_lanes + machine % spawning_lanes);
}

ProcessLock::ProcessLock(off_t lane) : lane_(lane) {
  set_lock(lane_, F_WRLCK);
}

ProcessLock::~ProcessLock() {
  set_lock(lane_, F_UNLCK);
}

}  // namespace orrery::launch
