// usage: own FILE [control]
// Locks the file through a descriptor of its own, and then writes to it in atomic mode.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_File file;
  struct flock whole = {.l_type = F_WRLCK};
  MPI_Init(&argc, &argv);
  MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (fcntl(open(argv[1], O_RDWR), argc == 2 ? F_OFD_SETLK : F_SETLK, &whole) != 0) return 2;
  puts(MPI_File_write_at(file, 0, &argc, 1, MPI_INT, MPI_STATUS_IGNORE) ? "failed" : "written");
  MPI_File_close(&file);
  return MPI_Finalize();
}
