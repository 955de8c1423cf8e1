#include "bootstrap/installation.hpp"

#include <sys/stat.h>

#include "base/lasting.hpp"
#include "base/linkage.hpp"
#include "bootstrap/process.hpp"

namespace orrery::bootstrap {
namespace {

/// The shared library or program that this function is part of.
std::filesystem::path locate_own_file() {
  static constexpr char landmark = 0;
  const link_map* object = library_around(&landmark);
  const bool in_library = object != nullptr && *object->l_name != '\0';
  std::error_code ignored;
  return std::filesystem::canonical(in_library ? object->l_name : "/proc/self/exe", ignored);
}

/// Orrery's files lie one folder under their prefix, or in a folder for plug-ins under lib/.
std::filesystem::path prefix_of(const std::filesystem::path& file) {
  const std::filesystem::path above = file.parent_path().parent_path();
  const bool is_plugin = above.filename() == "lib" && file.parent_path().filename() == "libfabric";
  return is_plugin ? above.parent_path() : above;
}

/// Whether it exists, and nobody but root, this user or the owner of `own` can have put it there,
/// or can replace it. The prefix itself may be a place where anybody can make folders, such as
/// /tmp. Where anybody may write `own` itself, as on a file system without modes, modes tell
/// nothing.
bool is_trusted(std::filesystem::path path, const std::filesystem::path& relative,
                const struct stat& own) {
  const uid_t installer = own.st_uid;
  const mode_t too_open = (own.st_mode & S_IWOTH) == 0 ? S_IWOTH : 0;
  for (const std::filesystem::path& part : relative) {
    struct stat folder {};
    if (::stat(path.c_str(), &folder) != 0) return false;
    if ((folder.st_mode & (too_open | S_ISVTX)) == S_IWOTH) return false;
    path /= part;
    struct stat entry {};
    if (::lstat(path.c_str(), &entry) != 0) return false;
    if (entry.st_uid != 0 && entry.st_uid != ::geteuid() && entry.st_uid != installer) return false;
  }
  struct stat file {};
  return ::stat(path.c_str(), &file) == 0 && (file.st_mode & too_open) == 0;
}

}  // namespace

std::optional<std::filesystem::path> find_installed(const std::filesystem::path& relative) {
  static const Lasting own_file(locate_own_file());
  return find_installed(relative, *own_file);
}

std::optional<std::filesystem::path> find_installed(const std::filesystem::path& relative,
                                                    const std::filesystem::path& own_file) {
  struct stat own {};
  if (::stat(own_file.c_str(), &own) != 0) return std::nullopt;
  const std::filesystem::path prefix = prefix_of(own_file);
  if (!is_trusted(prefix, relative, own)) return std::nullopt;
  return prefix / relative;
}

Outcome<std::filesystem::path> find_agent_program() {
  if (const auto chosen = read_variable(variable::agent_program)) {
    const auto found = find_program(*chosen);
    if (found) return *found;
    return system_failure(fmt::format("run {}={}", variable::agent_program, *chosen),
                          found.error());
  }
  if (const auto installed = find_installed("bin/orrery-agent")) return *installed;
  if (const auto found = find_program("orrery-agent")) return *found;
  return failure("cannot find orrery-agent beside Orrery's other files or on the PATH; set {}",
                 variable::agent_program);
}

}  // namespace orrery::bootstrap
