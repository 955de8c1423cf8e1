// Mends Open MPI's bindings for Fortran, whenever the program loads them.
//
// The bindings are neither loaded nor kept loaded from here. They know MPI_IN_PLACE and its like by
// addresses that are settled when they are loaded, and those must be the ones of the code that
// loads them. So code that comes after MPI_Init is noticed when a handle is next converted.
#include "mpi/hook/repairs.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "mpi/exports.hpp"
#include "mpi/pml/fortran_waits.hpp"

namespace orrery::mpi::hook {
namespace {

constexpr const char* bindings = "libmpi_mpifh.so.40";

/// What this thread's next MPI_Comm_size says, or else 0.
thread_local int feigned_size = 0;
/// How many threads have one. The others keep away from it, since a thread's first look allocates.
std::atomic<int> feigners = 0;

constexpr auto give_size = [](auto original, MPI_Comm comm, int* size) {
  if (feigners.load(std::memory_order_relaxed) == 0 || feigned_size == 0)
    return original(comm, size);
  *size = std::exchange(feigned_size, 0);
  return MPI_SUCCESS;
};

/// The binding of MPI_Neighbor_alltoallw converts as many datatypes as MPI_Comm_size says, and not
/// one for each neighbour. So it is given a size that covers both lists, and lists of that length.
constexpr auto exchange_with_neighbours =
    [](auto original, auto out, auto out_counts, auto out_offsets, MPI_Fint* out_types, auto in,
       auto counts, auto offsets, MPI_Fint* types, MPI_Fint* handle, auto... rest) {
      MPI_Comm comm = PMPI_Comm_f2c(*handle);
      int sources = 0;
      int destinations = 0;
      if (!ompi_comm_invalid(comm) && OMPI_COMM_IS_TOPO(comm))
        mca_topo_base_neighbor_count(comm, &sources, &destinations);
      const int size = std::max({sources, destinations, 1});
      std::vector<MPI_Fint> lists(2 * static_cast<std::size_t>(size), PMPI_Type_c2f(MPI_BYTE));
      std::copy_n(out_types, destinations, lists.begin());
      std::copy_n(types, sources, lists.begin() + size);
      ++feigners;
      feigned_size = size;
      original(out, out_counts, out_offsets, lists.data(), in, counts, offsets, &lists[size],
               handle, rest...);
      feigned_size = 0;
      --feigners;
    };

/// For a call that may fail and yet free its object.
template <MPI_Fint (*null_handle)()>
constexpr auto freeing = [](auto original, MPI_Fint* handle, MPI_Fint* error) {
  pml::has_freed_handle = false;
  original(handle, error);
  if (std::exchange(pml::has_freed_handle, false)) *handle = null_handle();
};

MPI_Fint null_file() {
  return PMPI_File_c2f(MPI_FILE_NULL);
}

MPI_Fint null_communicator() {
  return PMPI_Comm_c2f(MPI_COMM_NULL);
}

bool wrap_bindings() {
  constexpr const char* persistent =
      OMPI_MAJOR_VERSION < 5 ? "ompix_neighbor_alltoallw_init_f" : "ompi_neighbor_alltoallw_init_f";
  return pml::mend_fortran_waits(bindings) &&
         wrap_exports(
             {ORRERY_FORTRAN_WRAPPER("ompi_neighbor_alltoallw_f", 10, exchange_with_neighbours),
              ORRERY_FORTRAN_WRAPPER("ompi_ineighbor_alltoallw_f", 11, exchange_with_neighbours),
              ORRERY_FORTRAN_WRAPPER(persistent, 12, exchange_with_neighbours),
              ORRERY_FORTRAN_WRAPPER("ompi_file_close_f", 2, freeing<null_file>),
              ORRERY_FORTRAN_WRAPPER("ompi_comm_disconnect_f", 2, freeing<null_communicator>)},
             bindings);
}

/// Of a function. It changes when that is wrapped, and when its library is loaded anew.
std::pair<void*, std::uint64_t> mark_of(void* entry) {
  std::uint64_t code = 0;
  if (entry != nullptr) std::memcpy(&code, entry, sizeof(code));
  return {entry, code};
}

enum class Outcome { done, failed, put_off };

/// A thread waits for another that is mending, so as not to run code that is being changed. But the
/// other needs the dynamic linker's lock, which this one holds if it is in a constructor. So the
/// wait has a limit.
Outcome mend(void* library) {
  using Clock = std::chrono::steady_clock;
  static std::mutex mutex;
  static std::atomic<Clock::time_point> patient_until = Clock::time_point::max();
  static std::pair<void*, std::uint64_t> mended;
  const auto find_entry = [&] { return ::dlsym(library, "ompi_wait_f"); };
  void* entry = find_entry();
  std::unique_lock held(mutex, std::defer_lock);
  for (; !held.try_lock(); std::this_thread::yield()) {
    if (Clock::now() >= patient_until.load()) return Outcome::put_off;
  }
  if (mark_of(entry) == mended) return Outcome::done;
  patient_until = Clock::now() + std::chrono::seconds(1);
  const bool has_worked = mark_of(find_entry()) == mended || wrap_bindings();
  mended = mark_of(find_entry());
  patient_until = Clock::time_point::max();
  return has_worked ? Outcome::done : Outcome::failed;
}

Outcome mend_if_loaded() {
  void* library = ::dlopen(bindings, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return Outcome::done;
  const Outcome outcome = mend(library);
  ::dlclose(library);
  return outcome;
}

std::uint64_t libraries_ever_loaded() {
  std::uint64_t count = 0;
  const auto read = [](dl_phdr_info* library, std::size_t, void* result) {
    *static_cast<std::uint64_t*>(result) = library->dlpi_adds;
    return 1;
  };
  ::dl_iterate_phdr(read, &count);
  return count;
}

constexpr auto look_for_bindings = [](auto original, auto handle) {
  static std::atomic<std::uint64_t> seen = 0;
  if (const std::uint64_t loaded = libraries_ever_loaded(); loaded != seen) {
    const Outcome outcome = mend_if_loaded();
    if (outcome == Outcome::failed)
      opal_output(0, "orrery: Open MPI's bindings for Fortran can't be mended");
    if (outcome != Outcome::put_off) seen = loaded;
  }
  return original(handle);
};

/// Unlike a library that the program is linked with, one that it has opened may be closed again.
bool is_linked_with_bindings() {
  return ::dlsym(RTLD_DEFAULT, "ompi_wait_f") != nullptr;
}

}  // namespace

/// The functions of C are changed now, while no other thread can be in them.
bool mend_fortran() {
  if (!wrap_exports({ORRERY_WRAPPER(PMPI_Comm_size, give_size)})) return false;
  if (mend_if_loaded() == Outcome::failed) return false;
  return is_linked_with_bindings() ||
         wrap_exports({ORRERY_WRAPPER(PMPI_Comm_c2f, look_for_bindings),
                       ORRERY_WRAPPER(PMPI_Comm_f2c, look_for_bindings),
                       ORRERY_WRAPPER(PMPI_Request_c2f, look_for_bindings),
                       ORRERY_WRAPPER(PMPI_Request_f2c, look_for_bindings)});
}

}  // namespace orrery::mpi::hook
