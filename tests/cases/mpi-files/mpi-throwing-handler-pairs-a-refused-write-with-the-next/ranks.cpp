// Two ordered writes. Rank 1 passes a bad count to the first, and its file's handler throws.
#include <mpi.h>

#include <cstdio>
#include <cstdlib>

void throw_it(MPI_File*, int* error, ...) {
  throw *error;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Errhandler handler = MPI_ERRORS_RETURN;
  if (std::atoi(argv[2]) == 0) MPI_File_create_errhandler(throw_it, &handler);
  MPI_File_set_errhandler(file, handler);
  for (int step = 0; step < 2; ++step) {
    int error = 0;
    try {
      error = MPI_File_write_ordered(file, &step, rank == 1 && step == 0 ? -1 : 1, MPI_INT,
                                     MPI_STATUS_IGNORE);
    } catch (int thrown) {
      error = thrown;
    }
    std::printf("rank %d step %d %s\n", rank, step, error ? "failed" : "succeeded");
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) std::puts("finished");
  MPI_Abort(MPI_COMM_WORLD, 3);
}
