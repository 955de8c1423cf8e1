// usage: case FOLDER [control]
// Each round writes a file in a folder of its own, with no use of the shared pointer, and closes
// it. Rank 0 then removes the file and the folder, or first renames the folder, as for a
// checkpoint.
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

enum { ROUNDS = 100 };

int main(int argc, char** argv) {
  int rank, kept = 0, littered = 0;
  char folder[64], final[64], path[128];
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  if (chdir(argv[1]) != 0) return 2;
  for (int round = 0; round < 2 * ROUNDS; ++round) {
    MPI_File file;
    sprintf(folder, "partial-%d", round), sprintf(final, "final-%d", round);
    if (rank == 0) mkdir(folder, 0777);
    MPI_Barrier(MPI_COMM_WORLD);
    sprintf(path, "%s/checkpoint", folder);
    MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, 4 * rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    if (argc > 2) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && round < ROUNDS) unlink(path), kept += rmdir(folder) != 0;
    if (rank == 0 && round >= ROUNDS) rename(folder, final);
    MPI_Barrier(MPI_COMM_WORLD);
    sprintf(path, "%s/checkpoint", final);
    if (rank == 0 && round >= ROUNDS) unlink(path), littered += rmdir(final) != 0;
  }
  if (rank == 0) printf("%d %d\n", kept, littered);
  return MPI_Finalize();
}
