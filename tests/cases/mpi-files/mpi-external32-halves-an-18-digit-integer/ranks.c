// Writes an integer of 18 digits to a file in external32, and reads it back. Then it packs it
// likewise.
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static const int64_t value = 123456789012345678;

static void judge(const char* way, int64_t back) {
  printf("%s: %s gave back %" PRId64 " for %" PRId64 "\n", back == value ? "right" : "wrong", way,
         back, value);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Datatype type = MPI_INTEGER8;
  if (!getenv("CONTROL")) MPI_Type_create_f90_integer(18, &type);
  int64_t back = 0;
  MPI_File file;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, type, type, "external32", MPI_INFO_NULL);
  MPI_File_write_at(file, 0, &value, 1, type, MPI_STATUS_IGNORE);
  MPI_File_read_at(file, 0, &back, 1, type, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  judge("the file", back);

  char packed[8];
  back = 0;
  MPI_Pack_external("external32", &value, 1, type, packed, sizeof(packed), &(MPI_Aint){0});
  MPI_Unpack_external("external32", packed, sizeof(packed), &(MPI_Aint){0}, &back, 1, type);
  judge("packing", back);
  MPI_Finalize();
}
