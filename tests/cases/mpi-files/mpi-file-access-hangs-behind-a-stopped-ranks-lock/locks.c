// usage: locks FILE CALL
// Rank 1 is stopped as soon as it holds a lock in that call. Rank 0 then makes the call too, and
// says how it went. With "slow", rank 2 is killed instead, and rank 1 only holds its lock for 3 s.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int rank, armed, slow, holder;
static char sign[4096];
static double since;

static int is_stopped(int process) {
  char path[64], state = 0;
  sprintf(path, "/proc/%d/stat", process);
  FILE* file = fopen(path, "r");
  if (file) fscanf(file, "%*d %*s %c", &state), fclose(file);
  return state == 'T';
}

// Every library's calls come here. Rank 0 asks for its lock only once rank 1 has it.
int fcntl(int descriptor, int command, ...) {
  va_list list;
  va_start(list, command);
  struct flock* lock = va_arg(list, struct flock*);
  const int first = armed && (command == F_SETLK || command == F_SETLKW) && lock->l_type != F_UNLCK;
  if (first && rank == 0) {
    while (access(sign, F_OK) != 0 || !(slow || is_stopped(holder))) usleep(1000);
    armed = 0, since = MPI_Wtime(), alarm(20);
  }
  const int result = syscall(SYS_fcntl, descriptor, command, lock);
  if (first && rank == 1 && result == 0) {
    armed = 0, close(creat(sign, 0600));
    slow ? sleep(3) : raise(SIGSTOP);
  }
  return result;
}

static void give_up(int unused) {
  printf("hung\n"), fflush(stdout), kill(holder, SIGKILL), _exit(0);
}

static int call(MPI_File file, const char* name) {
  int value = 7;
  MPI_Request request;
  if (!strcmp(name, "view"))
    return MPI_File_set_view(file, MPI_DISPLACEMENT_CURRENT, MPI_INT, MPI_INT, "native",
                             MPI_INFO_NULL);
  if (!strcmp(name, "shared")) return MPI_File_write_shared(file, &value, 1, MPI_INT, 0);
  if (!strcmp(name, "read") && rank == 0) return MPI_File_read_at(file, 0, &value, 1, MPI_INT, 0);
  if (!strcmp(name, "iwrite") && rank == 0)
    return MPI_File_iwrite_at(file, 0, &value, 1, MPI_INT, &request) ?: MPI_Wait(&request, 0);
  if (!strcmp(name, "all")) return MPI_File_write_at_all(file, 0, &value, 1, MPI_INT, 0);
  return MPI_File_write_at(file, 0, &value, 1, MPI_INT, 0);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  slow = !strcmp(argv[2], "slow");
  sprintf(sign, "%s.held", argv[1]);
  signal(SIGALRM, give_up);
  holder = getpid();
  MPI_Bcast(&holder, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_File file;
  const int mode = strcmp(argv[2], "view") ? MPI_MODE_RDWR : MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | mode, MPI_INFO_NULL, &file))
    return 1;
  // Nobody is lost before the others are through the opening.
  int nothing[3];
  MPI_Gather(&rank, 1, MPI_INT, nothing, 1, MPI_INT, slow ? 2 : 1, MPI_COMM_WORLD);
  if (rank == 2) raise(SIGKILL);
  armed = 1;
  const int error = call(file, argv[2]);
  if (rank == 0) {
    printf("%s after %.3f s\n", error ? "failed" : "succeeded", MPI_Wtime() - since);
    fflush(stdout);
    if (!slow) kill(holder, SIGKILL);
  }
  _exit(0);
}
