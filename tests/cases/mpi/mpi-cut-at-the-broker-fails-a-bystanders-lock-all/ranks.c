// ranks BYSTANDER FILE: once the file exists, that rank takes all locks twice.
// The last rank tries once.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int lock_and_unlock(MPI_Win window) {
  return MPI_Win_lock_all(0, window) == MPI_SUCCESS && MPI_Win_unlock_all(window) == MPI_SUCCESS;
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long* memory = NULL;
  MPI_Win window;
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  fflush(stdout);
  if (rank == atoi(arguments[1])) {
    while (access(arguments[2], F_OK) != 0) usleep(10000);
    const int first = lock_and_unlock(window);
    printf("outcomes %d %d\n", first, lock_and_unlock(window));
    fflush(stdout);
  }
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == size - 1) {
    while (access(arguments[2], F_OK) != 0) usleep(10000);
    const double start = MPI_Wtime();
    const int has_succeeded = lock_and_unlock(window);
    printf("last %d %.0f\n", has_succeeded, 1000 * (MPI_Wtime() - start));
    fflush(stdout);
  }
  pause();
}
