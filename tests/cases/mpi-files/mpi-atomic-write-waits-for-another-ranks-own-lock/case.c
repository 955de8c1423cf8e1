// usage: case FILE [control]
// Rank 0 locks the file by itself, and keeps that lock until both ranks have written in atomic
// mode.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (rank == 0 && argc == 2 && lockf(open(argv[1], O_RDWR), F_LOCK, 0) != 0) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("locked\n"), fflush(stdout), alarm(10);
  MPI_File_write_at(file, rank * sizeof(rank), &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) alarm(0), printf("written\n");
  MPI_File_close(&file);
  return MPI_Finalize();
}
