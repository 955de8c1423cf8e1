// What the messaging component does in Open MPI's place, beside the messages.
#pragma once

#include <cstdint>

namespace orrery::mpi::pml {

// creation.cpp
/// Returns whether that worked.
bool take_over_creation();

// farewell.cpp
/// Returns false if the meeting failed for a loss of which no call had told.
bool bid_farewell();
/// For each step of progress. Before that meeting, Open MPI waits for this rank's buffered sends.
/// After a loss, two survivors may each hold one that the other will never receive.
void advance_farewell();

// final_fence.cpp
/// Has MPI_Finalize call `bid_farewell` instead, and fail if that does. Returns whether it can.
bool replace_final_fence();

/// For the end of the messaging component, which passes on the result.
int restore_final_fence();

// numbering_turn.cpp
/// For each step of progress. It frees the turn whenever the count of `failures` has changed.
void free_numbering_turn(std::uint64_t failures);

// redirection.cpp
/// Returns whether that worked. The function is Open MPI's own, even if a profiling library has one
/// of that name. Nothing can call it afterwards.
bool redirect(const char* name, const void* replacement);
void end_redirections();

}  // namespace orrery::mpi::pml
