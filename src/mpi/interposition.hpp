// Wraps a function of Open MPI's that no component can replace, by rewriting the entry for it in
// the calling library's global offset table, or the calls themselves where they use no table. The
// original can still be called.
#pragma once

namespace orrery::mpi {

/// Sends the calls of `name` from the shared library that contains the address `caller` to
/// `wrapper`. Returns the original, or null if that library doesn't call it through the table.
void* interpose(const void* caller, const char* name, void* wrapper);

/// Stores the original in `original`. Returns whether that worked.
template <typename Function>
bool interpose(const void* caller, const char* name, Function* wrapper, Function*& original) {
  original = reinterpret_cast<Function*>(interpose(caller, name, reinterpret_cast<void*>(wrapper)));
  return original != nullptr;
}

/// An address within libmpi. Its exported data may have been copied into the program.
const void* within_libmpi();

/// Undoes all of the above, which must happen before the wrappers are unloaded.
void end_interpositions();

}  // namespace orrery::mpi
