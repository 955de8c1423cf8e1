// Says how far it has come. With an argument it makes a window too.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc > 1) {
    void* memory = NULL;
    MPI_Win window = MPI_WIN_NULL;
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    puts("has a window");
    MPI_Win_free(&window);
  }
  puts("has run");
  return MPI_Finalize();
}
