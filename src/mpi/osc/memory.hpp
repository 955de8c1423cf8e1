// The memory that MPI_Win_allocate and MPI_Win_allocate_shared hand out. It is zeroed.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstddef>
#include <memory>
#include <optional>

#include "base/descriptor.hpp"

namespace orrery::mpi::osc {

/// The name of a file that the ranks of a machine map, or an empty string.
using FileName = std::array<char, 1024>;

/// It has no pages yet. The descriptor is empty if there is no room for them. The file gets a
/// `name` unless that is null.
Descriptor make_shared_file(std::size_t length, FileName* name);

/// How another process of this machine opens such a file, while its maker keeps the descriptor.
struct FileHandle {
  pid_t process = 0;
  int descriptor = -1;
  dev_t device = 0;
  ino_t inode = 0;

  static FileHandle of(const Descriptor& file);
  explicit operator bool() const { return descriptor >= 0; }
  /// Empty if that is not allowed, or if the process has another number here.
  [[nodiscard]] Descriptor open() const;
};

class Mapping {
 public:
  static std::optional<Mapping> of_own_memory(std::size_t length);
  /// Also takes the pages of this rank's own part, which places them near it. It fails if the file
  /// system has no room for them, which would otherwise show only later, as a bus error.
  static std::optional<Mapping> of_file(const Descriptor& file, std::size_t length,
                                        std::size_t own_start, std::size_t own_length);
  /// Also fails once such mappings have taken a quarter of those that Linux usually allows.
  static std::optional<Mapping> of_open_file(const Descriptor& file, std::size_t length);

  [[nodiscard]] char* start() const { return start_.get(); }

 private:
  struct Unmap {
    void operator()(char* start) const;
    std::size_t length;
  };

  Mapping(void* start, std::size_t length) : start_(static_cast<char*>(start), {length}) {}
  static std::optional<Mapping> map(std::size_t length, int flags, int file);

  std::unique_ptr<char, Unmap> start_;
};

}  // namespace orrery::mpi::osc
