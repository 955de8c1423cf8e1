// Open MPI's waits and tests for Fortran pass on an index, a status or a handle only if the call in
// C has succeeded. So that call is made to succeed, and its error is put in afterwards.
#pragma once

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

/// `bindings` names the library, which must be loaded. Returns whether that worked.
bool mend_fortran_waits(const char* bindings);

}  // namespace orrery::mpi::pml
