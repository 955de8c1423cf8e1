// usage: holders FILE HOLDER process|handle
// Rank 2 stops itself. The holder, which is rank 0 or 2, has locked all of the file before, and
// keeps that for 4 s more. Rank 1 writes meanwhile, through a handle of its own.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { WRITER = 1, LOST = 2 };

int main(int argc, char** argv) {
  int rank, lost = getpid(), nothing[3];
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int descriptor = open(argv[1], O_CREAT | O_RDWR, 0600);
  const int command = strcmp(argv[3], "handle") == 0 ? F_OFD_SETLK : F_SETLK;
  if (rank == atoi(argv[2]) && fcntl(descriptor, command, &(struct flock){.l_type = F_WRLCK}) != 0)
    return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Bcast(&lost, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  MPI_Gather(&rank, 1, MPI_INT, nothing, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  if (rank == LOST) raise(SIGSTOP);
  MPI_Recv(nothing, 1, MPI_INT, LOST, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == WRITER) {
    if (MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
    const int error = MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    puts(error == MPI_SUCCESS ? "succeeded" : "failed"), fflush(stdout);
    MPI_File_close(&file);
    kill(lost, SIGKILL);
  } else {
    sleep(4);
  }
  close(descriptor);
  MPI_Finalize();
}
