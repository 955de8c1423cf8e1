// ranks KIND STEPS: in each step, all ranks make one thing of that kind, use it, and free it.
// Rank 0 prints how many bytes its heap has grown for each step of the last three quarters.
#include <malloc.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static long bytes_of_heap(void) {
  return (long)(mallinfo2().uordblks + mallinfo2().hblkhd);
}

static void use_window(int allocates, int next) {
  int own = 0, *cell = &own;
  MPI_Win window;
  if (allocates) {
    MPI_Win_allocate(sizeof own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &window);
  } else {
    MPI_Win_create(cell, sizeof own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  }
  MPI_Win_fence(0, window);
  MPI_Put(&next, 1, MPI_INT, next, 0, 1, MPI_INT, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
}

static void use_communicator(int next) {
  MPI_Comm copy;
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  MPI_Sendrecv(NULL, 0, MPI_INT, next, 0, NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, copy,
               MPI_STATUS_IGNORE);
  MPI_Barrier(copy);
  MPI_Comm_free(&copy);
}

int main(int count, char** words) {
  int rank, size;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int steps = atoi(words[2]);
  long before = 0;
  for (int step = 0; step < steps; ++step) {
    if (step == steps / 4) before = bytes_of_heap();
    if (strcmp(words[1], "windows") == 0) use_window(step % 2, (rank + 1) % size);
    if (strcmp(words[1], "communicators") == 0) use_communicator((rank + 1) % size);
  }
  if (rank == 0) printf("%ld\n", (bytes_of_heap() - before) / (steps - steps / 4));
  MPI_Finalize();
  return 0;
}
