// usage: survivors FILE data|pointer idle|elsewhere|waiting
// Rank 1 takes a lock. Then rank 2 is stopped: in no call, with a lock on other bytes, or while it
// waits for rank 1's. Once rank 0 knows of that loss it asks for the lock, which rank 1 keeps for
// 3 s more.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WAITER, HOLDER, LOST };
static int rank, armed, refused;
static char held[4096], asked[4096];

static void await(const char* sign) {
  while (access(sign, F_OK) != 0) usleep(1000);
}

// Every library's calls come here.
int fcntl(int descriptor, int command, ...) {
  va_list list;
  va_start(list, command);
  struct flock* lock = va_arg(list, struct flock*);
  const int result = syscall(SYS_fcntl, descriptor, command, lock);
  if (!armed || command != F_SETLK || lock->l_type == F_UNLCK) return result;
  armed = 0;
  if (rank == HOLDER) close(creat(held, 0600)), await(asked), sleep(3);
  if (rank == LOST && result == 0) raise(SIGSTOP);
  refused = result != 0;
  return result;
}

// This is the pause between two tries for a lock.
int nanosleep(const struct timespec* length, struct timespec* rest) {
  if (refused && gettid() == getpid()) raise(SIGSTOP);
  return syscall(SYS_nanosleep, length, rest);
}

static int write_at(MPI_File file, const char* call, MPI_Offset at) {
  return strcmp(call, "data") ? MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE)
                              : MPI_File_write_at(file, at, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  int stopped = getpid(), nothing[3];
  MPI_File file;
  sprintf(held, "%s.held", argv[1]), sprintf(asked, "%s.asked", argv[1]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Bcast(&stopped, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  // Nobody is lost before the others are through the opening.
  MPI_Gather(&rank, 1, MPI_INT, nothing, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  armed = rank != WAITER;
  if (rank == HOLDER) write_at(file, argv[2], 0);
  if (rank == LOST) {
    await(held);
    if (!strcmp(argv[3], "idle")) raise(SIGSTOP);
    write_at(file, argv[2], strcmp(argv[3], "elsewhere") ? 0 : 1000);
    puts("unstopped"), fflush(stdout);
  }
  if (rank == WAITER) {
    MPI_Recv(nothing, 1, MPI_INT, LOST, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    close(creat(asked, 0600));
    puts(write_at(file, argv[2], 0) ? "failed" : "succeeded"), fflush(stdout);
    kill(stopped, SIGKILL);
  }
  _exit(0);
}
