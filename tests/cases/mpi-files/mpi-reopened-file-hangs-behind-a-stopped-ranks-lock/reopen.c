// usage: reopen FILE data|pointer|new
// Rank 2 is stopped as soon as it holds a lock, on the file's data or on its shared pointer. The
// survivors learn of the loss, make a communicator, open the file on that, and write. With "new"
// they open another file, whose lock the first to get it keeps for 3 s. A write that fails must do
// so within 5 s. The alarm only ends a hang.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { LOST = 2 };
static int rank, armed, holder;

// Every library's calls come here.
int fcntl(int descriptor, int command, ...) {
  va_list list;
  va_start(list, command);
  struct flock* lock = va_arg(list, struct flock*);
  const int result = syscall(SYS_fcntl, descriptor, command, lock);
  if (armed && (command == F_SETLK || command == F_SETLKW) && lock->l_type != F_UNLCK &&
      result == 0) {
    armed = 0;
    rank == LOST ? raise(SIGSTOP) : sleep(3);
  }
  return result;
}

static void end(const char* outcome) {
  puts(outcome), fflush(stdout), kill(holder, SIGKILL), _exit(0);
}
static void give_up(int unused) {
  end("hung");
}

int main(int argc, char** argv) {
  const int pointer = !strcmp(argv[2], "pointer"), anew = !strcmp(argv[2], "new");
  int nothing[3];
  char name[4096];
  MPI_File file;
  MPI_Group all, rest;
  MPI_Comm survivors;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  holder = getpid();
  MPI_Bcast(&holder, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    end("unopened");
  // Nobody is lost before the others are through the opening.
  MPI_Gather(&rank, 1, MPI_INT, nothing, 1, MPI_INT, LOST, MPI_COMM_WORLD);
  if (rank == LOST) {
    armed = 1;
    pointer ? MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE)
            : MPI_File_write(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    end("unstopped");
  }
  if (MPI_Recv(nothing, 1, MPI_INT, LOST, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS)
    end("unharmed");
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Group_excl(all, 1, (int[]){LOST}, &rest);
  if (MPI_Comm_create_group(MPI_COMM_WORLD, rest, 0, &survivors)) end("divided");
  MPI_File_close(&file);
  signal(SIGALRM, give_up), alarm(30);
  sprintf(name, "%s%s", argv[1], anew ? ".new" : "");
  if (MPI_File_open(survivors, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    end("unopened");
  armed = anew;
  const double start = MPI_Wtime();
  const int error = pointer
                        ? MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE)
                        : MPI_File_write_at(file, 4 * rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  const double took = MPI_Wtime() - start;
  // The lock is held until both have their outcome.
  MPI_Barrier(survivors);
  end(!error ? "succeeded" : took < 5 ? "failed" : "late");
}
