// The internal headers of Open MPI that only windows need.
#pragma once

#include "mpi/open_mpi.hpp"

// clang-format off
#include <ompi/mca/osc/osc.h>
#include <ompi/runtime/mpiruntime.h>
#include <ompi/win/win.h>
// clang-format on
