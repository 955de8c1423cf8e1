// One member gives a reduction with a request and an operator of the program's another count than
// the rest, and then all make right calls with each of the two counts. Any call may fail, but none
// may hang, or succeed with another's values.
#include <mpi.h>
#if OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#define MPI_Allreduce_init MPIX_Allreduce_init
#endif
#include <stdio.h>
#include <stdlib.h>

enum { large = 1 << 17, size = 3 };
enum kind { reduce, allreduce, scan, exscan, block, shares, persistent };

static int rank, out[size * large], in[size * large];
static MPI_Op op;

static void combine(void* left, void* right, int* count, MPI_Datatype* type) {
  (void)type;
  for (int at = 0; at < *count; ++at) ((int*)right)[at] |= ((int*)left)[at];
}

static int start(enum kind kind, int count, MPI_Comm comm, MPI_Request* request) {
  static int counts[size];
  for (int member = 0; member < size; ++member) counts[member] = count;
  switch (kind) {
    case reduce: return MPI_Ireduce(out, in, count, MPI_INT, op, 0, comm, request);
    case allreduce: return MPI_Iallreduce(out, in, count, MPI_INT, op, comm, request);
    case scan: return MPI_Iscan(out, in, count, MPI_INT, op, comm, request);
    case exscan: return MPI_Iexscan(out, in, count, MPI_INT, op, comm, request);
    case block: return MPI_Ireduce_scatter_block(out, in, count, MPI_INT, op, comm, request);
    case shares: return MPI_Ireduce_scatter(out, in, counts, MPI_INT, op, comm, request);
    case persistent: break;
  }
  const int error = MPI_Allreduce_init(out, in, count, MPI_INT, op, comm, MPI_INFO_NULL, request);
  return error != MPI_SUCCESS ? error : MPI_Start(request);
}

static void disagree(enum kind kind, int odd_member, int count, int wrong_count) {
  MPI_Comm comm;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  const int counts[] = {rank == odd_member ? wrong_count : count, wrong_count, count};
  const int has_result = kind == reduce ? rank == 0 : kind != exscan || rank > 0;
  for (int call = 0; call < 3; ++call) {
    for (int at = 0; at < size * counts[call]; ++at) out[at] = 1 << call, in[at] = 0;
    MPI_Request request = MPI_REQUEST_NULL;
    int error = start(kind, counts[call], comm, &request);
    if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    if (error == MPI_SUCCESS ? has_result && in[0] != 1 << call : odd_member < 0)
      printf("wrong: call %d of kind %d gave rank %d %d\n", call, kind, rank, in[0]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_free(&comm);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Op_create(combine, 1, &op);
  for (enum kind kind = reduce; kind <= persistent; ++kind) {
    for (int odd_member = -1; odd_member < (getenv("CONTROL") ? 0 : size); ++odd_member) {
      disagree(kind, odd_member, 1, large);
      disagree(kind, odd_member, large, 1);
    }
  }
  puts("through");
  MPI_Finalize();
}
