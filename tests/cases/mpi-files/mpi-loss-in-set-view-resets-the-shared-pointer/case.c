// usage: case FILE WRITES
// The shared pointer stands at 12. In MPI_File_set_view, rank 0 is killed once it has made so many
// writes to the side file. The survivors say what they have then.
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static __thread int writes_left = -1;

ssize_t pwrite(int descriptor, const void* data, size_t length, off_t place) {
  const ssize_t written = syscall(SYS_pwrite64, descriptor, data, length, place);
  if (writes_left > 0 && --writes_left == 0) raise(SIGKILL);
  return written;
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  MPI_File_write_ordered(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) writes_left = atoi(argv[2]);
  const int error = MPI_File_set_view(file, 100, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
  writes_left = -1;
  MPI_Offset position = -1, byte = -1;
  MPI_File_get_position_shared(file, &position);
  MPI_File_get_byte_offset(file, position, &byte);
  if (rank != 0) printf("said %s %lld\n", error == MPI_SUCCESS ? "set" : "failed", byte);
  MPI_File_close(&file);
  MPI_Finalize();
}
