// usage: tool before|within
// Opens the tool interface before or after MPI_Init, and closes it after MPI_Finalize. Then it
// opens and closes it once more.
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int level, count, wrong = 0;
  const int is_early = argv[argc - 1][0] == 'b';
  if (is_early) wrong |= MPI_T_init_thread(MPI_THREAD_SINGLE, &level);
  MPI_Init(&argc, &argv);
  if (!is_early) wrong |= MPI_T_init_thread(MPI_THREAD_SINGLE, &level);
  if (getenv("CONTROL")) return wrong | MPI_T_finalize() | MPI_Finalize();
  MPI_Finalize();
  wrong |= MPI_T_cvar_get_num(&count);
  wrong |= MPI_T_finalize();
  wrong |= MPI_T_cvar_get_num(&count) != MPI_T_ERR_NOT_INITIALIZED;
  wrong |= MPI_T_init_thread(MPI_THREAD_SINGLE, &level);
  wrong |= MPI_T_finalize();
  return wrong != 0;
}
