// The locks that the program has set with F_OFD_SETLK. The system names no owner of those, but it
// lists them under each descriptor in /proc.
#pragma once

#include <optional>

#include "mpi/io/file_lock.hpp"

namespace orrery::mpi::io {

/// Between these two calls, the locks of that descriptor are not the program's.
void begin_use_of(int descriptor);
void end_use_of(int descriptor);

/// It looks for the file's descriptors only once.
class OpenFileLocks {
 public:
  /// The parts of the lock that they are in the way of, each with the descriptor that has it.
  std::vector<FileLock> in_the_way_of(const FileLock& lock);

 private:
  std::optional<std::vector<int>> descriptors_;
};

}  // namespace orrery::mpi::io
