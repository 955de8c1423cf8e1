// usage: barrier FILE [control]
// Each rank has a thread that sets the view of a file, and one that calls MPI_Barrier on the world.
// Rank 1 makes a marker file 2 s after the start, and only then enters the barrier.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static int rank, control;
static MPI_File file;

static void* use_file(void* unused) {
  if (rank == 0) sleep(1);
  if (control) {
    MPI_File_set_size(file, 0);
  } else {
    MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  }
  return NULL;
}

int main(int argc, char** argv) {
  int level;
  char marker[4096];
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  control = argc > 2;
  snprintf(marker, sizeof(marker), "%s.marker", argv[1]);
  if (level != MPI_THREAD_MULTIPLE ||
      MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  pthread_t thread;
  pthread_create(&thread, NULL, use_file, NULL);
  if (rank == 1) {
    sleep(2);
    fclose(fopen(marker, "w"));
  }
  const double start = MPI_Wtime();
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    printf("%s after %.3f s\n", access(marker, F_OK) ? "left early" : "left in time",
           MPI_Wtime() - start);
  }
  pthread_join(thread, NULL);
  MPI_File_close(&file);
  MPI_Finalize();
}
