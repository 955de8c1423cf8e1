// Rank 0 sends to a rank that is killed before it receives, and then has an error of its own.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int refuse(MPI_Comm comm, int key, void* state, void* value, void* copy, int* keeps) {
  return MPI_ERR_OTHER;
}

static void fail_to_duplicate(void) {
  int key;
  MPI_Comm copy;
  MPI_Comm_create_keyval(refuse, MPI_COMM_NULL_DELETE_FN, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
  MPI_Comm_dup(MPI_COMM_SELF, &copy);
}

int main(int argc, char** argv) {
  int rank = 0, word = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) sleep(2), raise(SIGKILL);
  const int sent = MPI_Send(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  sleep(4);
  MPI_File file;
  MPI_Win window;
  void* base;
  if (strcmp(argv[1], "open") == 0)
    MPI_File_open(MPI_COMM_SELF, argv[2], MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  if (strcmp(argv[1], "window") == 0)
    MPI_Win_allocate(1L << 50, 1, MPI_INFO_NULL, MPI_COMM_SELF, &base, &window);
  if (strcmp(argv[1], "duplicate") == 0) fail_to_duplicate();
  printf("outcomes %d %d\n", sent, MPI_Finalize());
}
