// Guessing from a program's file whether it will call MPI_Init, and which MPI it will load.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace orrery::launch {

enum class Linkage : std::uint8_t {
  mpi,      ///< It links Open MPI or MPICH.
  native,   ///< It links Orrery's library, and no MPI.
  unknown,  ///< Such as a script or an interpreter, which may start or load either.
};

Linkage linkage_of(const std::filesystem::path& program);

/// Whether it links an MPI, and loads neither Orrery's library nor libfabric, even through
/// another.
bool uses_only_mpi(const std::filesystem::path& program);

/// The shared libraries that a program or library would load in this environment.
std::vector<std::filesystem::path> libraries_of(const std::filesystem::path& file);

/// Whether its name is that of Open MPI's or MPICH's main library.
bool is_mpi_library(const std::filesystem::path& library);

/// Such as "4.1.4". It is empty if the library is not Open MPI's.
std::string open_mpi_version_in(const std::filesystem::path& library);

}  // namespace orrery::launch
