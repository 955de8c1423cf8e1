// usage: requests FILE
// Rank 0 has a request on a file of its own while all sync another. Then threads make requests
// side by side, each on its own file, and all sync again.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

enum { THREADS = 3, ROUNDS = 100000 };
static const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
static int rank;

static void* make_requests(void* file) {
  MPI_Request request;
  for (int round = 0; round < ROUNDS; ++round) {
    MPI_File_iwrite_at(file, 0, &rank, 0, MPI_INT, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  return NULL;
}

int main(int argc, char** argv) {
  int provided;
  char name[4096];
  pthread_t threads[THREADS];
  MPI_File common, own[THREADS];
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], mode, MPI_INFO_NULL, &common);
  for (int i = 0; i < THREADS; ++i) {
    sprintf(name, "%s-%d-%d", argv[1], rank, i);
    MPI_File_open(MPI_COMM_SELF, name, mode, MPI_INFO_NULL, &own[i]);
  }
  if (rank == 0) MPI_File_iwrite(own[0], &rank, 1, MPI_INT, &request);
  MPI_File_sync(common);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int i = 0; i < THREADS; ++i) pthread_create(&threads[i], NULL, make_requests, own[i]);
  for (int i = 0; i < THREADS; ++i) pthread_join(threads[i], NULL), MPI_File_close(&own[i]);
  MPI_File_sync(common);
  MPI_File_close(&common);
  puts("synced");
  return MPI_Finalize();
}
