// usage: own FILE atomic|plain [control]
// The rank locks its file with lockf, as against another job, and then writes to it through MPI.
// The control takes no lock.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, argv[2][0] == 'a');
  if (argc == 3 && lockf(open(argv[1], O_RDWR), F_LOCK, 0) != 0) return 2;
  puts(MPI_File_write_at(file, 0, &argc, 1, MPI_INT, MPI_STATUS_IGNORE) ? "failed" : "written");
  MPI_File_close(&file);
  return MPI_Finalize();
}
