// usage: moved FOLDER
// The folder is renamed while a file in it is open. Rank 0 says whether it is empty in the end.
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_File file;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  if (chdir(argv[1]) != 0) return 2;
  mkdir("old", 0777);
  MPI_File_open(MPI_COMM_WORLD, "old/log", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) rename("old", "new");
  MPI_File_write_ordered(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  if (rank == 0) puts(unlink("new/log") == 0 && rmdir("new") == 0 ? "empty" : "occupied");
  return MPI_Finalize();
}
