// Keeps the members of a handle apart in atomic mode where they have no side file, so that an
// access can still go around a program's lock. Each member has a lock, which is that of its part of
// an empty window. An access takes its own member's, and everybody's only in order to go around.
#pragma once

#include <functional>

#include "mpi/io/file_lock.hpp"
#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// These two are collective. If the locks can't be made, the accesses do without.
void make_member_locks(ompio_file_t& state);
void free_member_locks(const ompio_file_t& state);

/// Calls `access` until that returns another outcome than `held_by_a_program`, or fails with one of
/// MPI's errors.
int under_member_locks(const ompio_file_t& state, const std::function<int(AtProgramsLock)>& access);

}  // namespace orrery::mpi::io
