// Open MPI's waits and tests for Fortran pass on an index, a status or a handle only if the call in
// C has succeeded. So that call is made to succeed, and its error is put in afterwards.
#pragma once

#include <utility>

#include "mpi/exports.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {

struct FortranWait {
  /// That of this thread, or null.
  static inline thread_local FortranWait* current = nullptr;

  int error = 0;
  bool has_pending = false;  ///< MPI_Testall has said that all are over, though some are not.
};

/// Set by a call that frees its object whatever the outcome. The binding would keep the handle
/// after an error.
inline thread_local bool has_freed_handle = false;

template <std::size_t>
using FortranArgument = MPI_Fint*;

/// As `Wrapper`, for a binding whose arguments are all pointers. `Place` tells alike ones apart.
template <auto around, typename Place, std::size_t... places>
Export wrap_binding(const char* name, Place /*unique*/, std::index_sequence<places...> /*count*/) {
  static void* original = nullptr;
  void (*call)(FortranArgument<places>...) = [](auto... arguments) {
    around(reinterpret_cast<void (*)(decltype(arguments)...)>(original), arguments...);
  };
  return {name, reinterpret_cast<void*>(call), &original};
}

#define ORRERY_FORTRAN_WRAPPER(name, count, around) \
  ::orrery::mpi::pml::wrap_binding<around>(         \
      name, [] {}, std::make_index_sequence<count>())

/// `bindings` names the library, which must be loaded. Returns whether that worked.
bool mend_fortran_waits(const char* bindings);

}  // namespace orrery::mpi::pml
