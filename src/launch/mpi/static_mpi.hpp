// Recognizes an MPI library that is linked into a stripped program. No symbol says where its
// variables are. But the names of its settings are among the program's constants, and MPI_Init
// copies them to the heap as its first step.
#pragma once

#include <map>

#include "launch/mpi/process_view.hpp"

namespace orrery::launch {

class StaticMpi {
 public:
  enum class Library : std::uint8_t { none, mpich, open_mpi };

  /// Reads each version of a file only once.
  Library library_in(const std::filesystem::path& program);
  /// Whether a process whose program holds that library has begun MPI_Init.
  static bool has_begun(const ProcessView& process, Library library);

 private:
  /// By device, inode and time of change.
  std::map<std::tuple<dev_t, ino_t, time_t, long>, Library> known_;
};

}  // namespace orrery::launch
