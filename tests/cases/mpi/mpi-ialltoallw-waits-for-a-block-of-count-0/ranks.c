// Each member swaps an int with its two neighbours in a ring, in several forms of an all-to-all.
// In the second call of each form, member 1 wrongly has a count of 0 for member 2.
#include <mpi.h>
// This needs the header above.
#include <mpi-ext.h>
#include <stdio.h>
#include <stdlib.h>

enum { most = 128, long_block = 3 << 18 };
enum Form { typed, typed_in_place, varying_in_place, long_in_place, persistent, forms };

#if OMPI_MAJOR_VERSION < 5
#define MPI_Alltoallw_init MPIX_Alltoallw_init
#endif

static int rank, size;

static int exchange(enum Form form, MPI_Comm comm, int is_wrong) {
  static int out[2 * long_block], in[2 * long_block];
  int out_counts[most] = {0}, counts[most] = {0}, places[most] = {0}, bytes[most] = {0};
  MPI_Datatype types[most];
  const int length = form == long_in_place && rank < 4 ? long_block : 1;
  const int next = (rank + 1) % size, last = (rank + size - 1) % size;
  for (int peer = 0; peer < size; ++peer) types[peer] = MPI_INT;
  out_counts[next] = counts[next] = next < 4 ? length : 1;
  out_counts[last] = counts[last] = last < 4 ? length : 1;
  places[next] = length;
  bytes[next] = length * sizeof(int);
  out[0] = in[0] = out[length] = in[length] = rank;
  if (is_wrong && rank == 1) out_counts[next] = 0;
  MPI_Request request;
  if (form == typed) {
    MPI_Ialltoallw(out, out_counts, bytes, types, in, counts, bytes, types, comm, &request);
  } else if (form == persistent) {
    MPI_Alltoallw_init(out, out_counts, bytes, types, in, counts, bytes, types, comm, MPI_INFO_NULL,
                       &request);
    MPI_Start(&request);
    if (!is_wrong && MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS) MPI_Start(&request);
  } else if (form == varying_in_place) {
    MPI_Ialltoallv(MPI_IN_PLACE, counts, places, MPI_INT, in, out_counts, places, MPI_INT, comm,
                   &request);
  } else {
    MPI_Ialltoallw(MPI_IN_PLACE, counts, bytes, types, in, out_counts, bytes, types, comm,
                   &request);
  }
  const int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  if (is_wrong ? rank == 2 && error == MPI_SUCCESS
               : error != MPI_SUCCESS || in[0] != last || in[length] != next)
    return printf("wrong: form %d gave %d at member %d\n", form, error, rank);
  return 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (enum Form form = typed; form < forms; ++form) {
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    exchange(form, comm, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    exchange(form, comm, getenv("CONTROL") == NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm_free(&comm);
  }
  if (rank == 0) puts("through");
  return MPI_Finalize();
}
