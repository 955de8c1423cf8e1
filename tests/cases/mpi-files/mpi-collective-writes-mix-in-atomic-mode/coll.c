// usage: coll FILE [control]
// In atomic mode, all ranks write one block through one view with holes, each with a value of its
// own, and read it. It must hold one value throughout. The control's writes are not collective.
#include <mpi.h>
#include <stdio.h>

enum { LENGTH = 4096, ROUNDS = 20 };

static int is_mixed(MPI_File file, int least) {
  static int block[LENGTH];
  int mixed = 0;
  MPI_File_read_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
  for (int i = 0; i < LENGTH; ++i) mixed |= block[i] != block[0] || block[i] < least;
  return mixed;
}

int main(int argc, char** argv) {
  static int block[LENGTH];
  int rank, wrong[2] = {0, 0}, all[2];
  MPI_File file;
  MPI_Datatype pattern;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_create_resized(MPI_INT, 0, 8, &pattern), MPI_Type_commit(&pattern);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_INT, pattern, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  for (int round = 1; round <= ROUNDS; ++round) {
    for (int i = 0; i < LENGTH; ++i) block[i] = round * 100 + rank;
    (argc > 2 ? MPI_File_write_at : MPI_File_write_at_all)(file, 0, block, LENGTH, MPI_INT,
                                                           MPI_STATUS_IGNORE);
    wrong[0] += is_mixed(file, round * 100);
    MPI_Barrier(MPI_COMM_WORLD);
    wrong[1] += is_mixed(file, round * 100);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Reduce(wrong, all, 2, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("wrong at once %d, after a barrier %d\n", all[0], all[1]);
  MPI_File_close(&file);
  return MPI_Finalize();
}
