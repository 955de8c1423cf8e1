// Guessing from a program's file whether it will ask for PMIx, and which MPI it will load.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace orrery::launch {

enum class Linkage : std::uint8_t {
  mpi,      ///< It links Open MPI.
  native,   ///< It links Orrery's library, and not Open MPI.
  unknown,  ///< Such as a script or an interpreter, which may start or load either.
};

Linkage linkage_of(const std::filesystem::path& program);

/// Whether it links Open MPI, and loads neither Orrery's library nor libfabric, even through
/// another.
bool uses_only_mpi(const std::filesystem::path& program);

/// The version of the MPI library that a program or library would load in this environment, such as
/// "4.1.4". It is empty if that is not Open MPI, and there is none if the file needs no MPI.
std::optional<std::string> open_mpi_version_of(const std::filesystem::path& file);

}  // namespace orrery::launch
