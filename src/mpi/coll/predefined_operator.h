/* Tells MPI's own operators from a program's. Only C can read Open MPI's header for them. */
#pragma once

#include <mpi.h>
#include <stdbool.h>

#ifdef __cplusplus
extern "C" {
#endif

bool orrery_is_predefined_operator(MPI_Op op);

#ifdef __cplusplus
}
#endif
