// Algorithms for the reductions. They take any datatype, and combine the terms in the order of the
// ranks, so an operator need not commute. The parameters are those of MPI's functions.
#pragma once

#include "mpi/coll/schedule.hpp"

namespace orrery::mpi::coll {

void reduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
            int root);
void allreduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
               MPI_Op op);
void reduce_scatter(Schedule& schedule, const void* in, void* out, const int* counts,
                    MPI_Datatype type, MPI_Op op);
void reduce_scatter_block(Schedule& schedule, const void* in, void* out, int count,
                          MPI_Datatype type, MPI_Op op);

// MPI has these two for intracommunicators only.
void scan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op);
void exscan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op);

}  // namespace orrery::mpi::coll
