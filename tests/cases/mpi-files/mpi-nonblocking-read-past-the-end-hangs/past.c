// usage: past FILE [control]
// Asks MPI_File_iread_at for 20 words of a file that has 16. The control asks for 16.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int words[20] = {0}, ended = 0, count = -1;
  MPI_File file;
  MPI_Request request;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_write_at(file, 0, words, 16, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_iread_at(file, 0, words, argc > 2 ? 16 : 20, MPI_INT, &request);
  const double start = MPI_Wtime();
  while (!ended && MPI_Wtime() - start < 5) MPI_Test(&request, &ended, &status);
  if (ended) MPI_Get_count(&status, MPI_INT, &count);
  ended ? printf("read %d words\n", count) : puts("did not end in 5 s");
  fflush(stdout);
  if (!ended) MPI_Abort(MPI_COMM_WORLD, 1);
  MPI_File_close(&file);
  return MPI_Finalize();
}
