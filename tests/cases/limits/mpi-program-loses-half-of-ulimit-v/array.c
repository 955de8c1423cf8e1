#include <mpi.h>
#include <sys/mman.h>

int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Barrier(MPI_COMM_WORLD);
  void* array = mmap(0, 7UL << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Finalize();
  return array == MAP_FAILED;
}
