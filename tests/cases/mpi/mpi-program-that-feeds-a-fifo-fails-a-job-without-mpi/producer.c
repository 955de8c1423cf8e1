// A serial tool that is built on MPI, as many mesh generators and converters are.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  sleep(2);
  puts("42");
  return MPI_Finalize();
}
