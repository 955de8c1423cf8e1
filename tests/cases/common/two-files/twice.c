// usage: twice FILE OTHER
// Writes two sections to FILE in order, and opens OTHER between them.
#include <mpi.h>

int main(int argc, char** argv) {
  int rank;
  MPI_File file, other;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_write_ordered(file, &"Aa"[rank], 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_open(MPI_COMM_WORLD, argv[2], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &other);
  MPI_File_write_ordered(file, &"Bb"[rank], 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&other);
  MPI_File_close(&file);
  return MPI_Finalize();
}
