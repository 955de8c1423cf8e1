#include "launch/mpi/singleton.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/descriptor.hpp"
#include "bootstrap/environment.hpp"
#include "launch/mpi/elf_file.hpp"
#include "launch/mpi/linkage.hpp"

namespace orrery::launch {
namespace {

namespace fs = std::filesystem;
using bootstrap::Environment;

/// MPICH exports no variable that tells its state. Of its zeroed variables, loading it and asking
/// for its version set up to 26 bytes, and MPI_Init sets over 3,000.
constexpr std::ptrdiff_t bytes_set_by_init = 256;
/// No more than this is read of a library's variables.
constexpr std::uint64_t reading_limit = 16 * mebibyte;

constexpr const char* lacks_variables = "its wrapper has removed the PMIX_* or PMI_* variables";
constexpr const char* lacks_network = "its wrapper has moved it to another network namespace";

/// Why each protocol would find no launcher. It is null if the protocol would find one, or would
/// make MPI_Init fail.
struct Obstacles {
  const char* pmix = nullptr;
  const char* pmi = nullptr;
  bool insists_on_pmi = false;  ///< Whether an MPICH that knows both protocols would choose PMI.
};

/// Returns nothing if the process has overwritten its first environment, as `setproctitle` does.
std::optional<Environment> first_environment(const fs::path& process) {
  Environment environment;
  std::ifstream file(process / "environ");
  for (std::string entry; std::getline(file, entry, '\0');) {
    if (entry.find('=') == std::string::npos) return std::nullopt;
    environment.put(entry);
  }
  return environment;
}

bool is_in_another_network(const fs::path& process) {
  std::error_code error;
  const fs::path its_own = fs::read_symlink(process / "ns/net", error);
  return !error && its_own != fs::read_symlink("/proc/self/ns/net", error);
}

Obstacles obstacles_for(const fs::path& process, const std::string& job) {
  const auto environment = first_environment(process);
  if (!environment) return {};
  Obstacles obstacles{.insists_on_pmi = environment->find("MPIR_CVAR_PMI_VERSION") == "1"};
  if (!environment->find("PMI_PORT") && !environment->find("PMI_FD"))
    obstacles.pmi = lacks_variables;
  const auto its_job = environment->find("PMIX_NAMESPACE");
  const bool knows_server = std::ranges::any_of(environment->entries(), [](const auto& entry) {
    return entry.starts_with("PMIX_SERVER_URI");
  });
  if (!its_job || (environment->find("PMIX_RANK") && !knows_server)) {
    obstacles.pmix = lacks_variables;
  } else if (knows_server && its_job == job && is_in_another_network(process)) {
    obstacles.pmix = lacks_network;
  }
  return obstacles;
}

/// The file in a process's memory that holds MPI if any does: the library, or else the program.
struct Image {
  fs::path file;
  std::uint64_t address = 0;
  bool is_library = false;
  bool has_libpmix = false;  ///< Whether the process has loaded that too.
};

Image find_image(const fs::path& process) {
  std::error_code error;
  const fs::path program = fs::read_symlink(process / "exe", error);
  Image image;
  std::ifstream maps(process / "maps");
  // Each line reads "START-END RIGHTS OFFSET DEVICE INODE PATH".
  for (std::string line; std::getline(maps, line);) {
    const std::size_t slash = line.find('/');
    if (slash == std::string::npos) continue;
    std::uint64_t address = 0;
    std::uint64_t offset = 0;
    std::string unused;
    std::istringstream(line) >> std::hex >> address >> unused >> unused >> offset;
    if (offset != 0) continue;
    const fs::path file = line.substr(slash);
    image.has_libpmix |= file.filename().native().starts_with("libpmix.so");
    if (image.is_library) continue;
    if (is_mpi_library(file)) {
      // In a container the path means something else than here.
      const fs::path inside = process / "root" / file.relative_path();
      image = {fs::exists(inside, error) ? inside : file, address, true, image.has_libpmix};
    } else if (file == program && image.file.empty()) {
      image = {process / "exe", address, false, image.has_libpmix};
    }
  }
  return image;
}

std::ptrdiff_t count_set_bytes(const fs::path& process, const Image& image,
                               const std::optional<ElfFile::Extent>& extent) {
  if (!extent) return 0;
  const Descriptor memory(::open((process / "mem").c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<char> bytes(std::min(extent->length, reading_limit));
  const auto address = static_cast<off_t>(image.address + extent->start);
  if (::pread(memory.get(), bytes.data(), bytes.size(), address) <= 0) return 0;
  return std::ssize(bytes) - std::ranges::count(bytes, 0);
}

/// Returns the obstacle that the process's library has met, or null.
const char* inspect(const fs::path& process, const std::string& job) {
  const Obstacles obstacles = obstacles_for(process, job);
  if (obstacles.pmix == nullptr && obstacles.pmi == nullptr) return nullptr;
  const Image image = find_image(process);
  ElfFile file(image.file);
  const auto count = [&](const auto& extent) { return count_set_bytes(process, image, extent); };
  if (const auto state = file.variable("ompi_mpi_state")) {
    // MPI_Session_init sets only the second.
    const bool has_begun = count(state) > 0 || count(file.variable("ompi_instance_count")) > 0;
    return has_begun ? obstacles.pmix : nullptr;
  }
  // MPI_Init fills MPICH's table of settings first, and its main structure only much later.
  const bool has_begun =
      image.is_library ? count(file.zeroed_variables()) >= bytes_set_by_init
                       : file.variable("MPIR_Process") && count(file.variable("cvar_table")) > 0;
  const bool has_pmix = image.has_libpmix && !obstacles.insists_on_pmi && obstacles.pmix == nullptr;
  return has_begun && !has_pmix ? obstacles.pmi : nullptr;
}

}  // namespace

std::optional<std::string> explain_singleton(pid_t process, const std::string& job) {
  const fs::path folder = fmt::format("/proc/{}", process);
  // An environment also reads as empty while its process starts a program or ends. The second
  // inspection reads it between two sightings of a running MPI, when neither can be the case.
  if (inspect(folder, job) == nullptr) return std::nullopt;
  std::error_code error;
  const fs::path program = fs::read_symlink(folder / "exe", error);
  const char* obstacle = inspect(folder, job);
  if (obstacle == nullptr) return std::nullopt;
  return fmt::format("{} would run MPI as a job of one rank, because {}", program.string(),
                     obstacle);
}

}  // namespace orrery::launch
