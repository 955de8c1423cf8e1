// Telling from outside whether a process runs MPI as a singleton, which is MPI's word for a process
// that has found no launcher and so takes itself for a job of one rank.
//
// Such a process never calls the launcher, so the evidence comes from /proc. Its environment shows
// that it can find no launcher, and its MPI library's variables show that MPI_Init has begun.
// journal/finding-singletons.md has the other options.
#pragma once

#include <map>

#include "launch/mpi/process_view.hpp"

namespace orrery::launch {

/// Recognizes an MPI library that is linked into a stripped program. No symbol says where its
/// variables are. But the names of its settings are among the program's constants, and MPI_Init
/// copies them to the heap as its first step.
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

/// Says why the process can't reach a launcher, if it is a singleton. `job` is the PMIx namespace
/// that this launcher gives its ranks. A process that has ended, or may not be inspected, is no
/// singleton.
std::optional<std::string> explain_singleton(const ProcessView& process, const std::string& job,
                                             StaticMpi& static_mpi);

std::string describe_singleton(std::string_view program, std::string_view obstacle);

}  // namespace orrery::launch
