// usage: case FILE process|open-file [control]
// Rank 0 locks the start of the file. Once rank 1 waits to write there in atomic mode, or has
// written, rank 0 writes too, and gives up its lock.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

// A waiter has a lock for reading beyond the data.
static int has_a_waiter(int descriptor) {
  struct flock sign = {F_WRLCK, SEEK_SET, (off_t)1 << 62, 1};
  return fcntl(descriptor, F_GETLK, &sign) == 0 && sign.l_type != F_UNLCK;
}

int main(int argc, char** argv) {
  const int command = strcmp(argv[2], "process") == 0 ? F_SETLK : F_OFD_SETLK;
  int rank, has_written = 0;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  const int own = open(argv[1], O_RDWR);
  if (rank == 0 && argc == 3 && fcntl(own, command, &(struct flock){F_WRLCK, SEEK_SET, 0, 8}) != 0)
    return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("locked"), fflush(stdout);
  while (rank == 0 && !has_written && !has_a_waiter(own))
    usleep(1000), MPI_Iprobe(1, 0, MPI_COMM_WORLD, &has_written, MPI_STATUS_IGNORE);
  MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  close(own);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank == 0)
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), puts("written");
  MPI_File_close(&file);
  return MPI_Finalize();
}
