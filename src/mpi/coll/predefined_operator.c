/* clang-format off */
#include <ompi_config.h>
#include <ompi/op/op.h>
/* clang-format on */

#include "mpi/coll/predefined_operator.h"

bool orrery_is_predefined_operator(MPI_Op op) {
  return ompi_op_is_intrinsic(op);
}
