#include "launch/mpi/singleton.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "launch/mpi/linkage.hpp"

namespace orrery::launch {
namespace {

using Library = StaticMpi::Library;

/// How the names of a library's settings start.
struct Prefixes {
  Library library;
  std::string_view in_program;
  std::string_view in_heap;
};
constexpr std::array prefixes{Prefixes{Library::mpich, "MPIR_CVAR_", "MPIR_CVAR_"},
                              Prefixes{Library::open_mpi, "ompi_", "ompi_mpi_"}};

/// A library has over 100 such names, and a program that only sets some has a few.
constexpr std::size_t names_in_program = 50;
constexpr std::size_t names_in_heap = 16;
/// MPI_Init allocates up to 2 MB, at the end of the heap or of its thread's arena.
constexpr std::uint64_t heap_reading_limit = 8 * mebibyte;
constexpr std::size_t mapping_limit = 16;

std::size_t occurrences(std::string_view text, std::string_view word) {
  std::size_t count = 0;
  while (const void* found = ::memmem(text.data(), text.size(), word.data(), word.size())) {
    text.remove_prefix(static_cast<const char*>(found) - text.data() + word.size());
    ++count;
  }
  return count;
}

Library search_file(const std::filesystem::path& program) {
  std::map<Library, std::size_t> counts;
  ElfFile(program).visit_constants([&](std::string_view part) {
    for (const Prefixes& each : prefixes)
      counts[each.library] += occurrences(part, each.in_program);
  });
  for (const auto& [library, count] : counts) {
    if (count >= names_in_program) return library;
  }
  return Library::none;
}

using bootstrap::Environment;
using Image = ProcessView::Image;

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

  [[nodiscard]] bool any() const { return pmix != nullptr || pmi != nullptr; }
};

Obstacles obstacles_in(const Environment& environment) {
  Obstacles obstacles{.insists_on_pmi = environment.find("MPIR_CVAR_PMI_VERSION") == "1"};
  if (!environment.find("PMI_PORT") && !environment.find("PMI_FD")) obstacles.pmi = lacks_variables;
  const bool knows_server = std::ranges::any_of(environment.entries(), [](const auto& entry) {
    return entry.starts_with("PMIX_SERVER_URI");
  });
  if (!environment.find("PMIX_NAMESPACE") || (environment.find("PMIX_RANK") && !knows_server))
    obstacles.pmix = lacks_variables;
  return obstacles;
}

/// For a process that was started with this job's variables. If it is an interpreter, its script
/// may have removed them before it loaded MPI.
Obstacles later_obstacles(const ProcessView& process, const std::vector<Image>& images,
                          const std::string& job) {
  const auto environment = process.present_environment(images);
  if (!environment) return {};
  Obstacles obstacles = obstacles_in(*environment);
  // A singleton of Open MPI 4 starts a server of its own, and takes that one's variables.
  if (environment->find("PMIX_NAMESPACE") != job) obstacles.pmix = lacks_variables;
  return obstacles;
}

/// Returns the obstacle that the MPI in this image has met, or null if MPI_Init has not begun.
const char* obstacle_met(const ProcessView& process, const Image& image, const Obstacles& obstacles,
                         bool has_libpmix, StaticMpi& static_mpi) {
  const std::filesystem::path path = process.path_of(image);
  ElfFile file(path);
  const auto set_bytes = [&](const std::optional<ElfFile::Extent>& extent) -> std::ptrdiff_t {
    if (!extent) return 0;
    const std::string bytes =
        process.read(image.address + extent->start, std::min(extent->length, reading_limit));
    return std::ssize(bytes) - std::ranges::count(bytes, 0);
  };
  if (const auto state = file.variable("ompi_mpi_state")) {
    // MPI_Session_init sets only the second.
    const bool has_begun =
        set_bytes(state) > 0 || set_bytes(file.variable("ompi_instance_count")) > 0;
    return has_begun ? obstacles.pmix : nullptr;
  }
  const bool finds_pmix = has_libpmix && !obstacles.insists_on_pmi && obstacles.pmix == nullptr;
  const char* of_mpich = finds_pmix ? nullptr : obstacles.pmi;
  if (is_mpi_library(image.file))
    return set_bytes(file.zeroed_variables()) >= bytes_set_by_init ? of_mpich : nullptr;
  // MPI_Init fills MPICH's table of settings first, and its main structure only much later.
  if (const auto settings = file.variable("cvar_table"); settings && file.variable("MPIR_Process"))
    return set_bytes(settings) > 0 ? of_mpich : nullptr;
  const StaticMpi::Library library = static_mpi.library_in(path);
  const char* obstacle = library == StaticMpi::Library::mpich ? of_mpich : obstacles.pmix;
  return obstacle != nullptr && StaticMpi::has_begun(process, library) ? obstacle : nullptr;
}

const char* inspect(const ProcessView& process, const std::string& job, StaticMpi& static_mpi) {
  const auto environment = process.first_environment();
  if (!environment) return nullptr;
  Obstacles obstacles = obstacles_in(*environment);
  const bool is_of_job = environment->find("PMIX_NAMESPACE") == job;
  if (is_of_job && environment->find("PMIX_RANK") && process.is_in_another_network())
    obstacles.pmix = lacks_network;
  if (!obstacles.any() && !is_of_job) return nullptr;

  const std::vector<Image> images = process.images();
  auto mpi = std::ranges::find_if(images, is_mpi_library, &Image::file);
  if (!obstacles.any() && mpi != images.end()) obstacles = later_obstacles(process, images, job);
  if (mpi == images.end()) mpi = std::ranges::find(images, process.program(), &Image::file);
  if (!obstacles.any() || mpi == images.end()) return nullptr;
  const bool has_libpmix = std::ranges::any_of(images, [](const Image& image) {
    return image.file.filename().native().starts_with("libpmix.so");
  });
  return obstacle_met(process, *mpi, obstacles, has_libpmix, static_mpi);
}

}  // namespace

Library StaticMpi::library_in(const std::filesystem::path& program) {
  struct stat file {};
  if (::stat(program.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return Library::none;
  const auto [entry, is_new] =
      known_.try_emplace({file.st_dev, file.st_ino, file.st_ctim.tv_sec, file.st_ctim.tv_nsec});
  if (is_new) entry->second = search_file(program);
  const Library library = entry->second;
  // A path through /proc goes with its process, and then the search has proved nothing.
  if (::access(program.c_str(), F_OK) != 0) known_.erase(entry);
  return library;
}

bool StaticMpi::has_begun(const ProcessView& process, Library library) {
  const auto* sought = std::ranges::find(prefixes, library, &Prefixes::library);
  if (sought == prefixes.end()) return false;
  auto mappings = process.anonymous_memory();
  mappings.resize(std::min(mappings.size(), mapping_limit));
  return std::ranges::any_of(mappings, [&](const ElfFile::Extent& mapping) {
    const std::uint64_t length = std::min(mapping.length, heap_reading_limit);
    const std::string bytes = process.read(mapping.start + mapping.length - length, length);
    return occurrences(bytes, sought->in_heap) >= names_in_heap;
  });
}

std::optional<std::string> explain_singleton(const ProcessView& process, const std::string& job,
                                             StaticMpi& static_mpi) {
  // An environment also reads as empty while its process starts a program or ends. The second
  // inspection reads it between two sightings of a running MPI, when neither can be the case.
  if (inspect(process, job, static_mpi) == nullptr) return std::nullopt;
  const std::string program = process.program();
  const char* obstacle = inspect(process, job, static_mpi);
  if (obstacle == nullptr) return std::nullopt;
  return describe_singleton(program, obstacle);
}

std::string describe_singleton(std::string_view program, std::string_view obstacle) {
  return fmt::format("{} would run MPI as a job of one rank, because {}", program, obstacle);
}

}  // namespace orrery::launch
