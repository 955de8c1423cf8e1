// usage: pieces FILE read_all|iread|read MEGABYTES
// One call reads a large array, and then one field of each of 50,000 records.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RECORDS = 50000 };
static int lengths[1 + RECORDS], places[1 + RECORDS];

int main(int argc, char** argv) {
  const int large = atoi(argv[3]) << 18;
  int* memory = calloc(large + 2 * RECORDS + 2, sizeof(int));
  int rank, wrong = 0, next = 0;
  MPI_File file;
  MPI_Datatype type;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    FILE* out = fopen(argv[1], "w");
    for (int i = 0; i < large + RECORDS; ++i) memory[i] = i;
    fwrite(memory, sizeof(int), large + RECORDS, out), fclose(out);
    memset(memory, 0, (large + RECORDS) * sizeof(int));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  lengths[0] = large;
  for (int i = 1; i <= RECORDS; ++i) lengths[i] = 1, places[i] = large + 2 * i;
  MPI_Type_indexed(1 + RECORDS, lengths, places, MPI_INT, &type), MPI_Type_commit(&type);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  if (strcmp(argv[2], "read_all") == 0) MPI_File_read_all(file, memory, 1, type, MPI_STATUS_IGNORE);
  if (strcmp(argv[2], "read") == 0) MPI_File_read(file, memory, 1, type, MPI_STATUS_IGNORE);
  if (strcmp(argv[2], "iread") == 0)
    MPI_File_iread(file, memory, 1, type, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int i = 0; i <= RECORDS; ++i)
    for (int j = 0; j < lengths[i]; ++j) wrong += memory[places[i] + j] != next++;
  printf("%d wrong\n", wrong);
  MPI_File_close(&file);
  return MPI_Finalize();
}
