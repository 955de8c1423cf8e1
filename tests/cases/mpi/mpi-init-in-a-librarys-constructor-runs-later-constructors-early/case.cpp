#include <mpi.h>

#include <cstdio>

extern int cells;

int main() {
  std::printf("%d\n", cells);
  MPI_Finalize();
}
