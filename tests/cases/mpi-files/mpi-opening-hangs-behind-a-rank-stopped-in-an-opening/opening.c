// usage: opening FILE [control]
// Rank 0 is stopped as soon as it holds a lock within MPI_File_open. The survivors get their error,
// make a communicator, and open the file on that. The control stops it just before it has the lock.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { LOST = 0 };
static int armed, control, holder;

// Every library's calls come here. This only chooses the moment of the stop.
int fcntl(int descriptor, int command, ...) {
  va_list list;
  va_start(list, command);
  struct flock* lock = va_arg(list, struct flock*);
  const int stops = armed && (command == F_SETLK || command == F_SETLKW) && lock->l_type != F_UNLCK;
  if (stops && control) raise(SIGSTOP);
  const int result = syscall(SYS_fcntl, descriptor, command, lock);
  if (stops) raise(SIGSTOP);
  return result;
}

static void end(const char* outcome) {
  puts(outcome), fflush(stdout), sleep(1), kill(holder, SIGKILL), _exit(0);
}
static void give_up(int unused) {
  end("hung");
}

int main(int argc, char** argv) {
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
  int rank;
  MPI_File file;
  MPI_Group all, rest;
  MPI_Comm survivors;
  control = argc > 2;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  holder = getpid();
  MPI_Bcast(&holder, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  armed = rank == LOST;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], mode, MPI_INFO_NULL, &file) == MPI_SUCCESS)
    end("unharmed");
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Group_excl(all, 1, (int[]){LOST}, &rest);
  if (MPI_Comm_create_group(MPI_COMM_WORLD, rest, 0, &survivors)) end("divided");
  signal(SIGALRM, give_up), alarm(15);
  end(MPI_File_open(survivors, argv[1], mode, MPI_INFO_NULL, &file) ? "failed" : "succeeded");
}
