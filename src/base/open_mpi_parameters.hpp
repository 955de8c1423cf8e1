// The parameters that Open MPI needs beside Orrery's components. `orrery run` sets them, and under
// another launcher the components do.
#pragma once

namespace orrery::open_mpi_parameters {

struct Parameter {
  const char* name;  ///< Without `OMPI_MCA_`.
  const char* value;
};

inline constexpr Parameter for_right_answers[]{
    // Each of these gives wrong answers. Naming Orrery's instead would fail MPI_Init wherever that
    // declines, even for a program that has no windows.
    {"osc", "^sm,rdma,pt2pt,ucx"},
    // Where Open MPI reorders the ranks of a graph, it gives wrong neighbours or ends the job.
    {"topo", "^treematch"},
    // Its vector arithmetic saturates where a sum of small unsigned integers should wrap.
    {"op", "^avx"},
    // After a loss, Open MPI 5's hierarchical collectives report success, or crash.
    {"coll_han_priority", "-1"},
    // The others gather a file's data at some ranks. They mix overlapping writes in atomic mode,
    // hide the end of the file from a read, and go on with unset values after a loss.
    {"fcoll", "individual"},
    // It would fill the holes of a write by reading them first, which can fail without an error.
    {"fbtl_posix_write_datasieving", "0"}};

/// These leave out the components that Orrery's replace.
inline constexpr Parameter for_components[]{
    // Even where it isn't chosen, the first tries out a lock in each opening. It can wait there for
    // a stopped rank, and crashes on a long path. The second would silently stand in for it.
    {"sharedfp", "^lockedfile,individual"}};

/// This names one component, so if that is missing MPI_Init fails, rather than taking another.
inline constexpr Parameter for_messages_over_orrery[]{{"pml", "orrery"}, {"btl", "self"}};

/// This value of `pml` leaves `ob1` to a library that Orrery's components don't fit.
inline constexpr const char* orrery_or_ob1 = "^cm,monitoring,ucx,v,yalla";

}  // namespace orrery::open_mpi_parameters
