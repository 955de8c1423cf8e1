// usage: leaving FILE LOST
// One of three ranks dies with the file open. The survivors close it one after the other, and
// each then counts the side files in its folder.
#include <glob.h>
#include <libgen.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int lost = atoi(argv[2]), first = lost == 0, last = 2;
  int rank, process = getpid(), all[3];
  char pattern[4096];
  glob_t found = {0};
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Bcast(&process, 1, MPI_INT, lost, MPI_COMM_WORLD);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  // Nobody is lost before the others are through the opening.
  MPI_Gather(&rank, 1, MPI_INT, all, 1, MPI_INT, lost, MPI_COMM_WORLD);
  if (rank == lost) raise(SIGKILL);
  MPI_Recv(all, 1, MPI_INT, lost, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (kill(process, 0) == 0) usleep(1000);
  if (rank == last) MPI_Recv(all, 1, MPI_INT, first, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  sprintf(pattern, "%s/.orrery-pointer-*", dirname(argv[1]));
  glob(pattern, 0, NULL, &found);
  int count = found.gl_pathc;
  if (rank == first) MPI_Ssend(&count, 1, MPI_INT, last, 0, MPI_COMM_WORLD);
  if (rank == last) printf("%d then %d\n", all[0], count), fflush(stdout);
  _exit(0);
}
