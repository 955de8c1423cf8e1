// The memory that MPI_Win_allocate and MPI_Win_allocate_shared hand out. It is zeroed.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <utility>

namespace orrery::mpi::osc {

/// The name of a file that the ranks of a machine map, or an empty string.
using FileName = std::array<char, 1024>;

/// The name is empty if there is no room for such a file. Its maker removes it once all have mapped
/// it.
FileName make_shared_file(std::size_t length);

class Mapping {
 public:
  static std::optional<Mapping> of_own_memory(std::size_t length);
  /// Also takes the pages of this rank's own part, which places them near it. It fails if the file
  /// system has no room for them, which would otherwise show only later, as a bus error.
  static std::optional<Mapping> of_file(const FileName& name, std::size_t length,
                                        std::size_t own_start, std::size_t own_length);

  Mapping(Mapping&& other) noexcept
      : start_(std::exchange(other.start_, nullptr)), length_(other.length_) {}
  Mapping& operator=(Mapping&& other) noexcept;
  ~Mapping();

  [[nodiscard]] char* start() const { return static_cast<char*>(start_); }

 private:
  Mapping(void* start, std::size_t length) : start_(start), length_(length) {}
  static std::optional<Mapping> map(std::size_t length, int flags, int file);

  void* start_;
  std::size_t length_;
};

}  // namespace orrery::mpi::osc
