// ranks FILE: two ordered writes of the call's number. Rank 1 gives the first a negative count.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  int error = MPI_SUCCESS;
  for (int call = 1; call <= 2; ++call) {
    const int count = rank == 1 && call == 1 && !getenv("CONTROL") ? -1 : 1;
    const int record = 10 * call + rank;
    error = MPI_File_write_ordered(file, &record, count, MPI_INT, MPI_STATUS_IGNORE);
  }
  int records[2] = {0};
  if (error == MPI_SUCCESS) MPI_File_read_at(file, 0, records, 2, MPI_INT, MPI_STATUS_IGNORE);
  // Rank 0's first record may not be in the file yet.
  if (records[0] != 20 && records[1] == 21) {
    puts("wrong: rank 1's second record comes before rank 0's");
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_File_close(&file);
  puts("through");
  MPI_Finalize();
}
