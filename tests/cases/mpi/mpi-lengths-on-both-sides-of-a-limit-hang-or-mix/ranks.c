// One member gives a collective another count than the rest, and then all make right calls with
// each of the two counts. Any call may fail, but none may hang, or succeed with another's values.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { large = 1 << 17, size = 3 };
enum kind { bcast, reduce, scatter, gather, gatherv, alltoall, allgather, ibcast };

static int rank, out[size * large], in[size * large];

static int run(enum kind kind, int count, int value, MPI_Comm comm) {
  for (int at = 0; at < size * count; ++at) out[at] = value, in[at] = rank == 0 ? value : 0;
  if (kind == reduce || kind == gather || kind == gatherv) in[0] = value;
  const int counts[] = {count, count, count}, starts[] = {0, count, 2 * count};
  MPI_Request request;
  switch (kind) {
    case bcast: return MPI_Bcast(in, count, MPI_INT, 0, comm);
    case reduce: return MPI_Reduce(out, in, count, MPI_INT, MPI_BOR, 0, comm);
    case scatter: return MPI_Scatter(out, count, MPI_INT, in, count, MPI_INT, 0, comm);
    case gather: return MPI_Gather(out, count, MPI_INT, in, count, MPI_INT, 0, comm);
    case gatherv: return MPI_Gatherv(out, count, MPI_INT, in, counts, starts, MPI_INT, 0, comm);
    case alltoall: return MPI_Alltoall(out, count, MPI_INT, in, count, MPI_INT, comm);
    case allgather: return MPI_Allgather(out, count, MPI_INT, in, count, MPI_INT, comm);
    case ibcast: break;
  }
  const int error = MPI_Ibcast(in, count, MPI_INT, 0, comm, &request);
  return error != MPI_SUCCESS ? error : MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void disagree(enum kind kind, int count, int wrong_count) {
  MPI_Comm comm;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  const int counts[] = {rank == 1 && !getenv("CONTROL") ? wrong_count : count, wrong_count, count};
  for (int call = 0; call < 3; ++call) {
    const int error = run(kind, counts[call], 1 << call, comm);
    const int has_all =
        kind == alltoall || kind == allgather || ((kind == gather || kind == gatherv) && rank == 0);
    const int got = in[0] | in[has_all ? counts[call] : 0];
    if (error == MPI_SUCCESS ? counts[call] > 0 && got != 1 << call : getenv("CONTROL") != NULL)
      printf("wrong: call %d of kind %d gave rank %d %d\n", call, kind, rank, got);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_free(&comm);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  disagree(bcast, 1, 5000);
  disagree(bcast, 5000, 1);
  disagree(reduce, large, 1);
  disagree(scatter, 1, large);
  disagree(alltoall, 1, 5000);
  disagree(bcast, 0, 1);
  for (enum kind kind = bcast; kind <= ibcast; ++kind) disagree(kind, 1, 0);
  puts("through");
  MPI_Finalize();
}
