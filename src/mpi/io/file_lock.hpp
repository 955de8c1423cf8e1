// The system's locks on files, taken in turn, and without waiting for ever for a lost rank.
//
// Such a lock can't be broken, as a stopped holder would go on writing when it is woken. The system
// neither names its holder across machines nor serves waiters in order. So the ranks say who holds
// and who waits by more locks, on bytes far beyond any data.
#pragma once

#include <fcntl.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <tl/expected.hpp>
#include <vector>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// A lost rank that still runs has this long to give up its lock.
inline constexpr std::chrono::seconds patience_after_a_loss{2};

/// What a handle's lock does about one that another process has set by itself. It may go around
/// that only while something else keeps the handle's members apart.
enum class AtProgramsLock : std::uint8_t { wait, fail, go_around };

/// The outcome of a lock that fails there.
inline constexpr int held_by_a_program = OMPI_ERR_WOULD_BLOCK;

/// It doesn't keep apart the threads that use one descriptor.
struct FileLock {
  /// The bytes from here on are not for data.
  static constexpr off_t end_of_data = off_t{1} << 62;
  /// The bytes of a side file that come before this are the shared pointer's.
  static constexpr off_t start_in_side_file = 16;

  int descriptor = -1;
  short type = F_WRLCK;
  off_t start = 0;
  off_t end = end_of_data;

  /// Otherwise it is the process's lock, like Open MPI's. That replaces the program's own on those
  /// bytes, and is lost when any descriptor of the file is closed.
  bool belongs_to_handle = false;

  /// A file that only the members of the handle know, if they have one. The same range is locked
  /// there first, where no lock of the program's can be in the way.
  int side_descriptor = -1;

  AtProgramsLock at_programs_lock = AtProgramsLock::wait;
};

/// The program's own locks for reading, which are locks for writing while ours is held.
using RaisedLocks = std::vector<FileLock>;

void pause_between_tries();

/// Fails with one of MPI's errors. A loss counts as reported on that communicator.
tl::expected<RaisedLocks, int> take_lock(const FileLock& lock, MPI_Comm comm);
bool release_lock(const FileLock& lock, const RaisedLocks& raised);

// These are in open_file_locks.cpp.

/// Between these two calls, the locks of that descriptor are not the program's.
void begin_use_of(int descriptor);
void end_use_of(int descriptor);

/// The locks that the program has set with F_OFD_SETLK. The system names no owner of those, but it
/// lists them under each descriptor in /proc. This looks for the file's descriptors only once.
class OpenFileLocks {
 public:
  /// The parts of the lock that they are in the way of, each with the descriptor that has it.
  std::vector<FileLock> in_the_way_of(const FileLock& lock);

 private:
  std::optional<std::vector<int>> descriptors_;
};

}  // namespace orrery::mpi::io
