// usage: folders PREFIX
// Each rank has a folder of its own, as on machines that share none. They open a file that only the
// root will have, and then one of which each has a copy.
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static const char* outcome_of_opening(const char* name, int mode) {
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, name, mode, MPI_INFO_NULL, &file)) return "failed";
  return MPI_File_close(&file) ? "unclosed" : "succeeded";
}

int main(int argc, char** argv) {
  int rank;
  char folder[4096];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(folder, "%s-%d", argv[1], rank);
  if (mkdir(folder, 0700) || chdir(folder)) return 1;
  fclose(fopen("copy", "w"));
  const char* first = outcome_of_opening("new", MPI_MODE_CREATE | MPI_MODE_RDWR);
  printf("%s, then %s\n", first, outcome_of_opening("copy", MPI_MODE_RDONLY));
  return MPI_Finalize();
}
