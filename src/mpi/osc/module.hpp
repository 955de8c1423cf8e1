// A window as Open MPI holds it.
#pragma once

#include "mpi/osc/lookout.hpp"
#include "mpi/osc/memory.hpp"
#include "mpi/osc/window.hpp"

namespace orrery::mpi::osc {

/// Where one member's part of a shared window lies in this process.
struct SharedPart {
  void* start;
  std::size_t size;
  int unit;
};

struct Module : ompi_osc_base_module_t {
  /// Fills in the table of calls.
  Module();
  /// The user may have named one of Open MPI's components instead.
  static bool is_in(MPI_Win handle);

  std::optional<Mapping> memory;
  std::size_t header = 0;  ///< Its offset in the beacon, if there is one.
  std::optional<Region> region;
  std::vector<SharedPart> shared_parts;
  std::optional<Window> window;
};

/// What this member asks of a new window.
struct Wish {
  void* base;
  std::size_t size;
  int unit;
  int flavor;
  bool wants_own_pages;
  std::chrono::steady_clock::time_point made_at = std::chrono::steady_clock::now();
};

/// Collective. It fails at every member if it does at one, as for a null `service`. Sets
/// `wish.base`.
tl::expected<std::unique_ptr<Module>, int> create_module(Service* service, Lookout* lookout,
                                                         MPI_Comm comm, Wish& wish);

}  // namespace orrery::mpi::osc
