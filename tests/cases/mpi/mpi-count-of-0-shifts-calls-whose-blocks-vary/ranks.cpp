// ranks FIRST LAST CULPRIT: for each of those rows, two calls on a new communicator of four, with
// the call's number as data. The culprit gives the first a count of 0. With the culprit 4, all do.
// A row is a collective, times 4, plus 1 if it is nonblocking, and 2 if it is between two groups.
#define OMPI_SKIP_MPICXX 1
#include <mpi.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace {

using Four = std::array<int, 4>;

int rank;
bool is_nonblocking;

int in_form(auto blocking, auto nonblocking, auto... arguments) {
  if (!is_nonblocking) return blocking(arguments...);
  MPI_Request request;
  const int error = nonblocking(arguments..., &request);
  return error != MPI_SUCCESS ? error : MPI_Wait(&request, MPI_STATUS_IGNORE);
}

#define CALL(Name, name, ...) return in_form(MPI_##Name, MPI_I##name, __VA_ARGS__, comm)

int call(int kind, int n, int root, Four& out, Four& in, MPI_Comm comm) {
  const Four ns{n, n, n, n};
  const Four at{0, 1, 2, 3};
  const Four bytes{0, 4, 8, 12};
  const std::array<MPI_Datatype, 4> types{MPI_INT, MPI_INT, MPI_INT, MPI_INT};
  MPI_Datatype t = MPI_INT;
  int* o = out.data();
  int* i = in.data();
  switch (kind) {
    case 0: CALL(Allreduce, allreduce, o, i, n, t, MPI_MAX);
    case 1: CALL(Bcast, bcast, rank == 0 ? o : i, n, t, root);
    case 2: CALL(Reduce, reduce, o, i, n, t, MPI_MAX, root);
    case 3: CALL(Gather, gather, o, n, t, i, n, t, root);
    case 4: CALL(Scatter, scatter, o, n, t, i, n, t, root);
    case 5: CALL(Allgather, allgather, o, n, t, i, n, t);
    case 6: CALL(Alltoall, alltoall, o, n, t, i, n, t);
    case 7: CALL(Reduce_scatter_block, reduce_scatter_block, o, i, n, t, MPI_MAX);
    case 8: CALL(Gatherv, gatherv, o, n, t, i, ns.data(), at.data(), t, root);
    case 9: CALL(Scatterv, scatterv, o, ns.data(), at.data(), t, i, n, t, root);
    case 10: CALL(Allgatherv, allgatherv, o, n, t, i, ns.data(), at.data(), t);
    case 11: CALL(Alltoallv, alltoallv, o, ns.data(), at.data(), t, i, ns.data(), at.data(), t);
    case 12:
      CALL(Alltoallw, alltoallw, o, ns.data(), bytes.data(), types.data(), i, ns.data(),
           bytes.data(), types.data());
    case 13: CALL(Scan, scan, o, i, n, t, MPI_MAX);
    case 14: CALL(Neighbor_allgather, neighbor_allgather, o, n, t, i, n, t);
    default: CALL(Neighbor_alltoall, neighbor_alltoall, o, n, t, i, n, t);
  }
}

MPI_Comm make(bool is_inter) {
  const int four = 4;
  const int periodic = 1;
  MPI_Comm comm;
  if (is_inter) {
    MPI_Comm half;
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &comm);
    MPI_Comm_free(&half);
  } else {
    MPI_Cart_create(MPI_COMM_WORLD, 1, &four, &periodic, 0, &comm);
  }
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  return comm;
}

}  // namespace

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int culprit = std::getenv("CONTROL") != nullptr ? 4 : std::atoi(argv[3]);
  for (int row = std::atoi(argv[1]); row <= std::atoi(argv[2]); ++row) {
    is_nonblocking = (row & 1) != 0;
    const bool is_inter = (row & 2) != 0;
    if (is_inter && row / 4 >= 13) continue;
    const int root = !is_inter || rank >= 2 ? 0 : rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
    MPI_Comm comm = make(is_inter);
    for (int number = 1; number <= 2; ++number) {
      Four out{number, number, number, number};
      Four in{};
      const int count = number == 1 && (rank == culprit || culprit == 4) ? 0 : 1;
      const int error = call(row / 4, count, root, out, in, comm);
      bool is_wrong = error != MPI_SUCCESS && culprit == 4;
      for (const int value : in) is_wrong |= error == MPI_SUCCESS && value != 0 && value != number;
      if (!is_wrong) continue;
      std::printf("wrong: row %d, call %d at rank %d: error %d\n", row, number, rank, error);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    MPI_Comm_free(&comm);
  }
  std::puts("through");
  MPI_Finalize();
}
