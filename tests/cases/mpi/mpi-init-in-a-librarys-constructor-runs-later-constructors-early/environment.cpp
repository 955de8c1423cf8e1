#include <mpi.h>

namespace {

int start_mpi() {
  int size = 0;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  return size;
}

}  // namespace

int world_size = start_mpi();
