// usage: sections FILE ordered|late|holes
// Writes four sections to a sequential file, each under a view that starts where the last has
// ended. With "late" the ranks append by themselves, and rank 1 is slow. With "holes" each view
// skips every other int.
#include <mpi.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  char record[4];
  MPI_File file;
  MPI_Datatype pattern = MPI_INT;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!strcmp(argv[2], "holes"))
    MPI_Type_create_resized(MPI_INT, 0, 8, &pattern), MPI_Type_commit(&pattern);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL,
                MPI_INFO_NULL, &file);
  for (int section = 0; section < 4; ++section) {
    MPI_File_set_view(file, MPI_DISPLACEMENT_CURRENT, MPI_INT, pattern, "native", MPI_INFO_NULL);
    memset(record, (rank == 0 ? 'A' : 'a') + section, sizeof record);
    if (strcmp(argv[2], "late")) {
      MPI_File_write_ordered(file, record, 1, MPI_INT, MPI_STATUS_IGNORE);
    } else {
      if (rank == 1) MPI_Barrier(MPI_COMM_WORLD), usleep(50000);
      MPI_File_write_shared(file, record, 1, MPI_INT, MPI_STATUS_IGNORE);
      if (rank == 0) MPI_Barrier(MPI_COMM_WORLD);
    }
  }
  MPI_File_close(&file);
  MPI_Finalize();
}
