// usage: case FILE
// Rank 2 dies. Rank 0 closes the file, and makes a new one of that name if it is gone. Then rank 1
// closes. After each close, rank 0 says whether the name is there.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int is_open(const struct stat* file) {
  struct stat each;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    if (fstat(descriptor, &each) == 0 && each.st_dev == file->st_dev && each.st_ino == file->st_ino)
      return 1;
  }
  return 0;
}

static void meet(int other) {
  MPI_Sendrecv(NULL, 0, MPI_INT, other, 0, NULL, 0, MPI_INT, other, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  int rank;
  MPI_File file;
  struct stat opened;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], mode, MPI_INFO_NULL, &file) || stat(argv[1], &opened))
    return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) raise(SIGKILL);
  if (rank == 1) {
    meet(0);
    MPI_File_close(&file);
    meet(0);
  } else {
    MPI_File_close(&file);
    puts(is_open(&opened) ? "open" : "closed");
    puts(open(argv[1], O_CREAT | O_EXCL, 0600) < 0 ? "there" : "gone");
    meet(1);
    meet(1);
    puts(access(argv[1], F_OK) == 0 ? "there" : "gone");
  }
  return MPI_Finalize();
}
