// Collectives whose lengths the random calls don't reach: very long ones, and ones that don't
// agree.
#include "mpi/pml/program.hpp"

namespace {

using namespace program;

void long_scatters() {
  const Ints all = numbered(rank == 1 ? size * large : 0);
  for (const bool in_place : {false, rank == 1}) {
    Ints mine(large);
    MPI_Scatter(all.data(), large, MPI_INT, in_place ? MPI_IN_PLACE : mine.data(),
                in_place ? 0 : large, MPI_INT, 1, world);
    CHECK(in_place || mine == numbered(large, rank * large));
  }
}

void long_scans() {
  Ints values(large, 1);
  Ints prefixes(large);
  MPI_Scan(values.data(), prefixes.data(), large, MPI_INT, MPI_SUM, world);
  MPI_Exscan(MPI_IN_PLACE, values.data(), large, MPI_INT, MPI_SUM, world);
  CHECK(prefixes == Ints(large, rank + 1) && values == Ints(large, rank == 0 ? 1 : rank));
}

/// MPI forbids these calls, but programs rely on what Open MPI does with them.
void blocks_that_do_not_fit() {
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  const Ints out(2 * size, rank);
  Ints in(2 * size, -1);
  CHECK(MPI_Allgather(out.data(), 2, MPI_INT, in.data(), 1, MPI_INT, world) == MPI_ERR_TRUNCATE);
  CHECK(in[size] == -1);
  CHECK(MPI_Allgather(out.data(), 1, MPI_INT, in.data(), 2, MPI_INT, world) == MPI_SUCCESS);
  for (int member = 0; member < size; ++member) CHECK(in[2 * member] == member);
}

/// Orrery's own arithmetic must take each type's sign as Open MPI's does.
void extremes_of_bytes() {
  for (MPI_Datatype type : {MPI_CHAR, MPI_SIGNED_CHAR, MPI_UNSIGNED_CHAR, MPI_CHARACTER, MPI_BYTE,
                            MPI_INTEGER1, MPI_INT8_T, MPI_UINT8_T}) {
    for (MPI_Op op : {MPI_MAX, MPI_MIN}) {
      const unsigned char high = 200;
      unsigned char expected = 1;
      unsigned char value = rank == 0 ? high : expected;
      MPI_Reduce_local(&high, &expected, 1, type, op);
      MPI_Allreduce(MPI_IN_PLACE, &value, 1, type, op, world);
      CHECK(value == expected);
    }
  }
}

}  // namespace

int main() {
  begin(false);
  long_scatters();
  long_scans();
  extremes_of_bytes();
  blocks_that_do_not_fit();
  CHECK(MPI_Finalize() == MPI_SUCCESS);
  std::puts("done");
}
