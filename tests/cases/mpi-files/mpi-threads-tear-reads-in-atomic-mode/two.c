// usage: two FOLDER [control]
// Each rank has a thread for each of two files in atomic mode. It writes blocks of one value
// through a view with holes, and reads them back. The control takes one file after the other.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

enum { FILES = 2, LENGTH = 1024, ROUNDS = 600 };
static MPI_File files[FILES];
static int rank, torn[FILES];

static void* use(void* argument) {
  const long which = (long)argument;
  int block[LENGTH];
  for (int round = 1; round <= ROUNDS; ++round) {
    for (int i = 0; i < LENGTH; ++i) block[i] = round;
    MPI_File_write_at(files[which], 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_read_at(files[which], 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
    int mixed = 0;
    for (int i = 1; i < LENGTH; ++i) mixed |= block[i] != block[0];
    torn[which] += mixed;
  }
  return NULL;
}

int main(int argc, char** argv) {
  int level, all = 0;
  char name[4096];
  pthread_t threads[FILES];
  MPI_Datatype pattern;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  if (level != MPI_THREAD_MULTIPLE) return 2;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_create_resized(MPI_INT, 0, 8, &pattern), MPI_Type_commit(&pattern);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  for (int i = 0; i < FILES; ++i) {
    snprintf(name, sizeof name, "%s/file%d", argv[1], i);
    MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &files[i]);
    MPI_File_set_view(files[i], 0, MPI_INT, pattern, "native", MPI_INFO_NULL);
    MPI_File_set_atomicity(files[i], 1);
  }
  for (long i = 0; i < FILES; ++i) {
    pthread_create(&threads[i], NULL, use, (void*)i);
    if (argc > 2) pthread_join(threads[i], NULL);
  }
  for (int i = 0; i < FILES && argc <= 2; ++i) pthread_join(threads[i], NULL);
  const int own = torn[0] + torn[1];
  MPI_Reduce(&own, &all, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("torn %d\n", all);
  for (int i = 0; i < FILES; ++i) MPI_File_close(&files[i]);
  return MPI_Finalize();
}
