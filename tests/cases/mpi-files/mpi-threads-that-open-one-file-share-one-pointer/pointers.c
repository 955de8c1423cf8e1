// usage: pointers FILE ROUNDS
// In each round two threads of every rank open one file. Then one handle's shared pointer is moved,
// and the other's must stay.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { THREADS = 2 };
static MPI_Comm comms[THREADS];
static MPI_File files[THREADS];
static const char* name;

static void* open_and_read(void* argument) {
  const long thread = (long)argument;
  char byte = 0;
  if (MPI_File_open(comms[thread], name, MPI_MODE_RDONLY, MPI_INFO_NULL, &files[thread]) ||
      MPI_File_read_at(files[thread], 0, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE) || byte != 'x')
    puts("failed"), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 1);
  return NULL;
}

int main(int argc, char** argv) {
  int rank, provided, moved = 0;
  pthread_t threads[THREADS];
  name = argv[1];
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < THREADS; ++i) MPI_Comm_dup(MPI_COMM_WORLD, &comms[i]);
  // Open MPI loads its components for files in the first opening.
  open_and_read(0), MPI_File_close(&files[0]);
  for (int round = 0; round < atoi(argv[2]); ++round) {
    MPI_Barrier(MPI_COMM_WORLD);
    for (long i = 0; i < THREADS; ++i) pthread_create(&threads[i], NULL, open_and_read, (void*)i);
    for (int i = 0; i < THREADS; ++i) pthread_join(threads[i], NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Offset position = 0;
    MPI_File_seek_shared(files[0], 1, MPI_SEEK_SET);
    MPI_File_get_position_shared(files[1], &position);
    moved += position != 0;
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < THREADS; ++i) MPI_File_close(&files[i]);
  }
  if (rank == 0) printf("moved %d\n", moved);
  return MPI_Finalize();
}
