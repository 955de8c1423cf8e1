// ranks FIRST SECOND: opens both files. Rank 1 gives the first a bad mode.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int has_mistake = !getenv("CONTROL");
  for (int call = 1; call <= 2; ++call) {
    const int mode = has_mistake && rank == 1 && call == 1 ? 0 : MPI_MODE_RDWR;
    MPI_File file;
    if (MPI_File_open(MPI_COMM_WORLD, argv[call], mode, MPI_INFO_NULL, &file) != MPI_SUCCESS)
      continue;
    if (has_mistake && call == 1) {
      printf("wrong: rank %d opened the first file, which rank 1 was refused\n", rank);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    MPI_File_close(&file);
  }
  puts("through");
  MPI_Finalize();
}
