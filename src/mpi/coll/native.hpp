// MPI's collectives as Orrery's, which know the ranks' machines and advance without calls.
//
// Each adds one such collective to the schedule. A buffer with gaps is packed before it, or
// unpacked after it. They are for intracommunicators, and the arguments are those of MPI's calls.
#pragma once

#include "mpi/coll/block.hpp"
#include "mpi/coll/schedule.hpp"

namespace orrery::mpi::coll::native {

// These are in native_exchanges.cpp.
void barrier(Schedule& schedule);
void broadcast(Schedule& schedule, void* buffer, int count, MPI_Datatype type, int root);
void gather(Schedule& schedule, const Block& part, const Layout& all, int root);
void scatter(Schedule& schedule, const Layout& all, const Block& part, int root);
void allgather(Schedule& schedule, const Block& part, const Layout& all);
void alltoall(Schedule& schedule, const Layout& out, const Layout& in);

// These are in native_reductions.cpp.
void reduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
            int root);
void allreduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
               MPI_Op op);
void reduce_scatter(Schedule& schedule, const void* in, void* out, const int* counts,
                    MPI_Datatype type, MPI_Op op);
void reduce_scatter_block(Schedule& schedule, const void* in, void* out, int count,
                          MPI_Datatype type, MPI_Op op);
void scan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op);
void exscan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op);

}  // namespace orrery::mpi::coll::native
