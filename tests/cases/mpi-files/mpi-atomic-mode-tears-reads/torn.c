// usage: torn FILE [control]
// In atomic mode, rank 0 writes blocks of one value through a view with holes, and rank 1 reads
// them. A read must see one write's value throughout. The control keeps them apart with barriers.
#include <mpi.h>
#include <stdio.h>

enum { LENGTH = 4096, ROUNDS = 50 };

int main(int argc, char** argv) {
  static int block[LENGTH];
  int rank, atomic = 0, torn = 0;
  MPI_File file;
  MPI_Datatype pattern;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_create_resized(MPI_INT, 0, 8, &pattern), MPI_Type_commit(&pattern);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_INT, pattern, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1), MPI_File_get_atomicity(file, &atomic);
  if (rank == 0) MPI_File_write_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
  for (int round = 1; round <= ROUNDS; ++round) {
    for (int i = 0; i < LENGTH; ++i) block[i] = round;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MPI_File_write_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
    if (argc > 2) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) continue;
    MPI_File_read_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
    int mixed = 0;
    for (int i = 1; i < LENGTH; ++i) mixed |= block[i] != block[0];
    torn += mixed;
  }
  if (rank == 1) printf("atomic %d torn %d\n", atomic, torn);
  MPI_File_close(&file);
  return MPI_Finalize();
}
