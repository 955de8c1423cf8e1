// usage: apart FILE [START_OF_THE_SIGNALS_NAMES]
// Under locks of the program's, rank 1 lingers in a write, and rank 2 reads the same bytes then.
// For each kind of lock, rank 2 says whether it saw that write.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { OWNER, WRITER, READER };
static int rank, armed;
static long serial;
static const char *name, *signals;
static char writing[4096];

// Every library's calls come here.
ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t at) {
  if (armed && gettid() == getpid()) close(creat(writing, 0600)), usleep(100000);
  return syscall(SYS_pwrite64, descriptor, bytes, length, at);
}

static void try_under(MPI_Comm members, int locks, int command, struct flock lock) {
  MPI_File file;
  long seen = 0;
  sprintf(writing, "%s.%ld", signals ? signals : name, ++serial);
  MPI_File_open(members, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  const int own = open(name, O_RDWR);
  if (locks && fcntl(own, command, &lock) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  armed = rank == WRITER;
  if (armed) MPI_File_write_at(file, 0, &serial, 1, MPI_LONG, MPI_STATUS_IGNORE);
  armed = 0;
  if (rank == READER) {
    while (access(writing, F_OK) != 0) usleep(1000);
    MPI_File_read_at(file, 0, &seen, 1, MPI_LONG, MPI_STATUS_IGNORE);
    puts(seen == serial ? "apart" : "mixed"), fflush(stdout);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  close(own);
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  name = argv[1], signals = argv[2];
  try_under(MPI_COMM_WORLD, rank == OWNER, F_SETLK, (struct flock){F_WRLCK});
  try_under(MPI_COMM_WORLD, rank == OWNER, F_OFD_SETLK, (struct flock){F_WRLCK, SEEK_SET, 0, 8});
  try_under(MPI_COMM_WORLD, rank == WRITER, F_SETLK, (struct flock){F_WRLCK});
  try_under(MPI_COMM_WORLD, 1, F_SETLK, (struct flock){F_RDLCK});
  try_under(MPI_COMM_WORLD, 1, F_OFD_SETLK, (struct flock){F_RDLCK, SEEK_SET, 2, 4});
  // Handles that were opened separately don't take each other's locks for the program's.
  try_under(MPI_COMM_SELF, 0, F_SETLK, (struct flock){F_WRLCK});
  try_under(MPI_COMM_SELF, rank == OWNER, F_SETLK, (struct flock){F_WRLCK, SEEK_SET, 0, 8});
  return MPI_Finalize();
}
