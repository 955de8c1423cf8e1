// usage: case FILE
// In each of the collective calls on a file, one rank after another gives an argument that differs
// or is bad. The call must fail at all, and leave the file as it was.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static int call(int kind, int errs, MPI_File file, const char* name) {
  MPI_File other;
  switch (kind) {
    case 0: return MPI_File_set_atomicity(file, errs);
    case 1: return MPI_File_seek_shared(file, errs ? -1 : 4, MPI_SEEK_SET);
    case 2: return MPI_File_preallocate(file, errs ? 16 : 8);
    case 3: return MPI_File_set_size(file, errs ? -1 : 8);
    case 4: return MPI_File_set_size(file, errs ? 16 : 8);
    case 5:
      return MPI_File_set_view(file, 0, MPI_INT, MPI_INT, errs ? "none" : "native", MPI_INFO_NULL);
    case 6: return MPI_File_write_ordered(file, &kind, errs ? -1 : 1, MPI_INT, MPI_STATUS_IGNORE);
    default:
      return MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR | (errs ? MPI_MODE_APPEND : 0),
                           MPI_INFO_NULL, &other);
  }
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int has_mistake = !getenv("CONTROL");
  for (int row = 0; row < 8 * 3; ++row) {
    MPI_File file;
    MPI_Offset size = -1;
    if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL,
                      &file))
      return 1;
    MPI_Barrier(MPI_COMM_WORLD);
    const int error = call(row / 3, has_mistake && rank == row % 3, file, argv[1]);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_get_size(file, &size);
    if (has_mistake ? error == MPI_SUCCESS || size != 0 : error != MPI_SUCCESS) {
      printf("wrong: row %d gave rank %d the error %d and the size %lld\n", row, rank, error, size);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    MPI_File_close(&file);
  }
  puts("through");
  MPI_Finalize();
}
