#include "launch/mpi/static_mpi.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>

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
constexpr std::uint64_t reading_limit = 8 * mebibyte;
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
    const std::uint64_t length = std::min(mapping.length, reading_limit);
    const std::string bytes = process.read(mapping.start + mapping.length - length, length);
    return occurrences(bytes, sought->in_heap) >= names_in_heap;
  });
}

}  // namespace orrery::launch
