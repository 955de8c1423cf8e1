// usage: case FILE during|before|types
// Rank 0 writes shorts through a view with holes, before and after an MPI_File_set_view that fails.
// Rank 1 dies during that call or before it, or else the types don't fit each other.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const short letters[] = {'a' << 8 | 'b', 'c' << 8 | 'd', 'e' << 8 | 'f'};
  int rank;
  MPI_File file;
  MPI_Datatype spaced;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_create_resized(MPI_SHORT, 0, 4, &spaced);
  MPI_Type_commit(&spaced);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (MPI_File_set_view(file, 2, MPI_SHORT, spaced, "external32", MPI_INFO_NULL)) return 1;
  if (rank == 0) MPI_File_write(file, letters, 1, MPI_SHORT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);

  const int dies = strcmp(argv[2], "types") != 0;
  if (dies && rank == 1) usleep(300000), raise(SIGKILL);
  if (strcmp(argv[2], "before") == 0) MPI_Barrier(MPI_COMM_WORLD);
  const int error =
      MPI_File_set_view(file, 100, dies ? MPI_SHORT : MPI_INT, MPI_SHORT, "native", MPI_INFO_NULL);
  if (rank == 0 && error != MPI_SUCCESS) {
    puts("failed");
    if (MPI_File_write(file, letters + 1, 2, MPI_SHORT, MPI_STATUS_IGNORE) == MPI_SUCCESS)
      puts("written");
  }
  MPI_File_close(&file);
  return MPI_Finalize();
}
