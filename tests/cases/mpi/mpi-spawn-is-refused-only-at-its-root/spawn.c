// Calls MPI_Comm_spawn with errors returned.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Comm children;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (MPI_Comm_spawn("/bin/true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children,
                     MPI_ERRCODES_IGNORE))
    puts("refused"), fflush(stdout);
  MPI_Finalize();
}
