// usage: case FILE SIGNAL
// Rank 2 raises the signal, and has never opened the file. Rank 0 then locks all of it for 4 s, and
// rank 1 writes meanwhile, through a handle of its own.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { OWNER, WRITER, LOST };

int main(int argc, char** argv) {
  int rank, lost = getpid(), nothing[3];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int signal = atoi(argv[2]);
  MPI_Bcast(&lost, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  MPI_Gather(&rank, 1, MPI_INT, nothing, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  if (rank == LOST) raise(signal);
  if (signal != 0) MPI_Recv(nothing, 1, MPI_INT, LOST, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == OWNER) {
    const int descriptor = open(argv[1], O_CREAT | O_RDWR, 0600);
    if (lockf(descriptor, F_LOCK, 0) != 0) return 1;
    MPI_Send(NULL, 0, MPI_INT, WRITER, 0, MPI_COMM_WORLD);
    sleep(4);
    close(descriptor);
  } else if (rank == WRITER) {
    MPI_File file;
    MPI_Recv(NULL, 0, MPI_INT, OWNER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
    const int error = MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    puts(error == MPI_SUCCESS ? "succeeded" : "failed"), fflush(stdout);
    MPI_File_close(&file);
    if (signal == SIGSTOP) kill(lost, SIGKILL);
  }
  MPI_Finalize();
}
