#include "launch/mpi/components.hpp"

#include <algorithm>
#include <fstream>

#include "bootstrap/installation.hpp"
#include "launch/mpi/linkage.hpp"
#include "launch/mpi/process_view.hpp"
#include "open_mpi_build.hpp"

namespace orrery::launch {
namespace {

std::string fingerprint_of(const std::filesystem::path& library) {
  std::string bytes(open_mpi_build::fingerprint_length, '\0');
  std::ifstream(library, std::ios::binary)
      .seekg(open_mpi_build::fingerprint_offset)
      .read(bytes.data(), std::ssize(bytes));
  return bytes;
}

/// Whether it is a library of some MPI, other than those that the components were compiled for.
bool is_of_another_build(const std::filesystem::path& library) {
  using namespace open_mpi_build;
  const std::string name = library.filename();
  if (name.starts_with("libopen-pal.so")) return fingerprint_of(library) != libopen_pal;
  if (name.starts_with("libopen-rte.so")) return fingerprint_of(library) != libopen_rte;
  return is_mpi_library(library) && fingerprint_of(library) != libmpi;
}

std::string describe_mpi(const std::filesystem::path& library) {
  const std::string version = open_mpi_version_in(library);
  if (version.empty()) return "another MPI";
  return version == open_mpi_build::version ? "another build of it" : version;
}

bool is_in_place_of_own(const std::filesystem::path& library) {
  std::error_code ignored;
  return !open_mpi_version_in(library).empty() &&
         std::filesystem::canonical(library, ignored).parent_path() ==
             std::filesystem::path(open_mpi_build::libmpi_path).parent_path();
}

}  // namespace

tl::expected<std::filesystem::path, NoComponents> find_components_for(
    const std::filesystem::path& program) {
  const auto components = bootstrap::find_installed("lib/orrery/liborrery-mpi.so");
  if (!components)
    return tl::unexpected(NoComponents{"Orrery's components for Open MPI are not installed"});
  auto libraries = libraries_of(program);
  // A script or an interpreter will most likely get the library that the components would. If it
  // gets another, they find that out by themselves.
  if (std::ranges::none_of(libraries, is_mpi_library)) libraries = libraries_of(*components);
  const auto mpi = std::ranges::find_if(libraries, is_mpi_library);
  if (mpi != libraries.end() && std::ranges::any_of(libraries, is_of_another_build)) {
    return tl::unexpected(NoComponents{
        fmt::format("Orrery's components were built for Open MPI {}, and this program uses {}",
                    open_mpi_build::version, describe_mpi(*mpi)),
        is_in_place_of_own(*mpi)});
  }
  return components->parent_path();
}

bool ranks_have_only_other_libraries() {
  bool any = false;
  for (const pid_t process : ProcessView::all_below_this_one()) {
    for (const ProcessView::Image& image : ProcessView(process).images()) {
      if (!is_mpi_library(image.file)) continue;
      if (is_in_place_of_own(image.file)) return false;
      any = true;
    }
  }
  return any;
}

}  // namespace orrery::launch
