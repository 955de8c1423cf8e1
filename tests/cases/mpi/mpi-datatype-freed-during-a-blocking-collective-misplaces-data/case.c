// usage: case type|comm during|after
// Rank 1 waits in a broadcast, which rank 0 joins only once rank 1's second thread has said so.
// That thread frees the call's datatype or communicator, and makes some other datatypes.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { count = 10000 };
static int values[3 * count], frees_type, frees_during;
static MPI_Datatype every_second;
static MPI_Comm comm;

static void free_it(void) {
  frees_type ? MPI_Type_free(&every_second) : MPI_Comm_free(&comm);
}

static void* tidy_up(void* unused) {
  sleep(2);
  if (frees_during) free_it();
  for (int index = 0; index < 8; ++index) {
    MPI_Datatype every_third;
    MPI_Type_vector(count, 1, 3, MPI_INT, &every_third);
    MPI_Type_commit(&every_third);
  }
  MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  return unused;
}

int main(int argc, char** argv) {
  int rank, provided, wrong = 0;
  pthread_t helper;
  frees_type = strcmp(argv[1], "type") == 0;
  frees_during = strcmp(argv[2], "during") == 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Type_vector(count, 1, 2, MPI_INT, &every_second);
  MPI_Type_commit(&every_second);
  if (rank == 0) {
    for (int index = 0; index < count; ++index) values[2 * index] = index + 1;
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    puts("ready");
    fflush(stdout);
    pthread_create(&helper, NULL, tidy_up, NULL);
  }
  MPI_Bcast(values, 1, every_second, 0, comm);
  if (rank == 1) {
    pthread_join(helper, NULL);
    for (int index = 0; index < count; ++index) wrong += values[2 * index] != index + 1;
    printf("%d\n", wrong);
  }
  if (rank == 0 || !frees_during) free_it();
  MPI_Finalize();
}
