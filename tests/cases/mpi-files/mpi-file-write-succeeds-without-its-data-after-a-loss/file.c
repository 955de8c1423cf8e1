// usage: file PATH write|read VICTIM
// Each rank writes or reads its own 100 numbers of one file with a collective call. The victim dies
// a second before that. A rank whose write succeeded closes the file, and looks at it itself.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, numbers[100], found[100] = {0};
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < 100; ++i) numbers[i] = rank + 1;
  const MPI_Offset place = rank * sizeof numbers;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 2;
  MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == atoi(argv[3])) usleep(200000), raise(SIGKILL);
  usleep(1200000), alarm(8);
  if (strcmp(argv[2], "read") == 0) {
    const int error = MPI_File_read_at_all(file, place, found, 100, MPI_INT, MPI_STATUS_IGNORE);
    printf("rank %d: %s\n", rank, error ? "got an error" : "read");
  } else if (MPI_File_write_at_all(file, place, numbers, 100, MPI_INT, MPI_STATUS_IGNORE)) {
    printf("rank %d: got an error\n", rank);
  } else {
    const int closed = MPI_File_close(&file);
    usleep(500000), pread(open(argv[1], O_RDONLY), found, sizeof found, place);
    printf("rank %d: the write succeeded, the close %s, and the data is %s\n", rank,
           closed ? "failed" : "succeeded",
           memcmp(found, numbers, sizeof found) ? "MISSING" : "there");
  }
  fflush(stdout), alarm(0);
  MPI_Finalize();
}
