// Prints what MPI says about this rank's host and start, one fact to a line.
#include <mpi.h>
#include <stdio.h>

static int rank;

static void print_attribute(const char* name, int key) {
  int *value, found;
  MPI_Comm_get_attr(MPI_COMM_WORLD, key, &value, &found);
  printf("%d %s %d\n", rank, name, found ? *value : -99);
}

static void print_sharers(const char* name, int type) {
  MPI_Comm part;
  int size = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, type, 0, MPI_INFO_NULL, &part);
  if (part != MPI_COMM_NULL) MPI_Comm_size(part, &size);
  printf("%d %s %d\n", rank, name, size);
}

#define NAMED(constant) #constant, constant

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  print_attribute(NAMED(MPI_UNIVERSE_SIZE));
  print_attribute(NAMED(MPI_APPNUM));
  print_sharers(NAMED(MPI_COMM_TYPE_SHARED));
  print_sharers(NAMED(OMPI_COMM_TYPE_HWTHREAD));
  print_sharers(NAMED(OMPI_COMM_TYPE_CORE));
  print_sharers(NAMED(OMPI_COMM_TYPE_L1CACHE));
  print_sharers(NAMED(OMPI_COMM_TYPE_L2CACHE));
  print_sharers(NAMED(OMPI_COMM_TYPE_L3CACHE));
  print_sharers(NAMED(OMPI_COMM_TYPE_SOCKET));
  print_sharers(NAMED(OMPI_COMM_TYPE_NUMA));
  print_sharers(NAMED(OMPI_COMM_TYPE_BOARD));
  print_sharers(NAMED(OMPI_COMM_TYPE_HOST));
  print_sharers(NAMED(OMPI_COMM_TYPE_CLUSTER));
  int keys, found;
  MPI_Info_get_nkeys(MPI_INFO_ENV, &keys);
  for (int i = 0; i < keys; ++i) {
    char key[MPI_MAX_INFO_KEY], value[MPI_MAX_INFO_VAL + 1];
    MPI_Info_get_nthkey(MPI_INFO_ENV, i, key);
    MPI_Info_get(MPI_INFO_ENV, key, MPI_MAX_INFO_VAL, value, &found);
    printf("%d %s %s\n", rank, key, value);
  }
  return MPI_Finalize();
}
