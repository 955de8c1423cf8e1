// A collective of Orrery's that pairs with no other, and so shows that the members are in step.
//
// It takes the place of a call that has nothing to move. Otherwise a member whose count is wrongly
// 0 would go on unnoticed, and its next call would complete the others' earlier one.
#pragma once

#include "mpi/coll/schedule.hpp"

namespace orrery::mpi::coll {

/// It also fails unless all members have come to the same fork.
int call_roll(MPI_Comm comm);

/// A nonblocking one has been started.
MPI_Request make_roll_call(MPI_Comm comm, Mode mode);

}  // namespace orrery::mpi::coll
