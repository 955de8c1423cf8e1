// Wraps functions of MPI's own interface, for calls from which Open MPI returns without asking any
// component.
//
// The function's entry gets a jump to the wrapper, so a profiling library stays in front of that.
// Where the entry can't be changed, the function is rebound (base/rebinding.hpp), and its address
// is replaced in the variables of profiling libraries too.
#pragma once

#include <initializer_list>

#include "base/rebinding.hpp"

namespace orrery::mpi {

/// Returns whether that worked. It is never undone, and this library is never unloaded. The
/// functions are those of libmpi, or else of the library that is named.
bool wrap_exports(std::initializer_list<Export> exports, const char* library = nullptr);

}  // namespace orrery::mpi
