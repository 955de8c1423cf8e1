// What Orrery puts in place of Open MPI's calls on a file, or around them. Each file says why.
#pragma once

#include <atomic>
#include <functional>
#include <utility>

#include "mpi/io/file_lock.hpp"
#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// The call that `wrapper` has been put around. All files have the same.
template <auto wrapper>
inline std::atomic<decltype(wrapper)> inner = nullptr;

template <auto wrapper>
void put_around(decltype(wrapper)& entry) {
  inner<wrapper> = std::exchange(entry, wrapper);
}

// agreement.cpp
/// The members go on only if all of them can, and only once all have come this far.
int agree_on(int own_error, MPI_Comm comm);

/// For arguments that all members must give alike. Otherwise it fails at every one, with
/// MPI_ERR_NOT_SAME. It returns only once all have come this far.
int require_same(std::int64_t first, std::int64_t second, MPI_Comm comm);

/// For just before Open MPI opens the file itself. A member that can't, as its machine has no such
/// file, would leave the others waiting for it.
void make_opening_unanimous(ompio_file_t& state);

// closing.cpp
void take_over_closing(MPI_File file);

// data_access.cpp
/// Open MPI 5 locks each range even on a local disk, and so waits for a program's own locks. Only
/// writes that sieve need that. This is for a file that has just been opened.
void drop_needless_locks(ompio_file_t& state);

void take_over_data_access(MPI_File file);

/// Why this thread has left out or failed in reads or writes, since it last asked.
int take_error_of_data_access();

// member_locks.cpp
/// These two are collective. If the locks can't be made, the accesses do without.
void make_member_locks(ompio_file_t& state);
void free_member_locks(const ompio_file_t& state);

/// Calls `access` until that returns another outcome than `held_by_a_program`, or fails with one of
/// MPI's errors.
int under_member_locks(const ompio_file_t& state, const std::function<int(AtProgramsLock)>& access);

// repairs.cpp
void repair_calls(MPI_File file);

// representation.cpp
/// The bytes that one item's data takes in the file, in the representation of its view.
MPI_Offset size_in_file(const ompio_file_t& state, MPI_Datatype type);

/// Makes views, extents and the counts of accesses go by the sizes in the file.
void take_over_representation(MPI_File file);

// requests.cpp
/// A call that fails leaves no request, and needs no end.
void take_over_requests(MPI_File file);

// views.cpp
/// It leaves the call alone if the program has chosen components that keep no shared pointer.
void take_over_current_displacement(MPI_File file);

/// This must come after everything else that is put around the call, so that it sees the outcome.
void undo_failed_views(MPI_File file);

/// Finds the first position of the view that is past all of the file's data, in units of the view.
int find_end_of_view(ompio_file_t& state, MPI_Offset& end);

/// Finds the byte of the file at which that position of the view lies.
int find_byte_of_position(const ompio_file_t& state, MPI_Offset position, MPI_Offset& byte);

}  // namespace orrery::mpi::io
