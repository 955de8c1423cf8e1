// usage: ends FILE
// For several views and sizes, both pointers seek the end. That is the first unit of the view that
// starts at or past the file's size.
#include <mpi.h>
#include <stdio.h>

static MPI_File file;

static int count_wrong_ends(MPI_Offset size) {
  MPI_Offset end = 0, byte, own, shared;
  while (MPI_File_get_byte_offset(file, end, &byte), byte < size) ++end;
  MPI_File_seek(file, 1, MPI_SEEK_END), MPI_File_get_position(file, &own);
  MPI_File_seek_shared(file, 1, MPI_SEEK_END), MPI_File_get_position_shared(file, &shared);
  return (own != end + 1) + (shared != end + 1);
}

int main(int argc, char** argv) {
  int wrong = 0;
  MPI_Datatype pieces, patterns[3] = {MPI_INT};
  MPI_Init(&argc, &argv);
  MPI_Type_create_resized(MPI_INT, 0, 8, &patterns[1]), MPI_Type_commit(&patterns[1]);
  MPI_Type_indexed(2, (int[]){2, 1}, (int[]){1, 4}, MPI_INT, &pieces);
  MPI_Type_create_resized(pieces, 0, 24, &patterns[2]), MPI_Type_commit(&patterns[2]);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  for (MPI_Offset size = 0; size < 70; size += 6) {
    MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
    MPI_File_set_size(file, size);
    wrong += count_wrong_ends(size);
    for (int i = 0; i < 3; ++i) {
      MPI_File_set_view(file, 8, MPI_INT, patterns[i], "native", MPI_INFO_NULL);
      wrong += count_wrong_ends(size);
    }
  }
  printf("%d wrong\n", wrong);
  MPI_File_close(&file);
  return MPI_Finalize();
}
