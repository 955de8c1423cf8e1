// usage: full FILE
// A limit on the size of files stands in for a full disk. Each call writes once across that limit
// and once beyond it, and then once within it.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>

enum { LIMIT = 1 << 20, LENGTH = 4096, CALLS = 6 };
static char block[LENGTH];
static MPI_File file;

static int write_at(int call, MPI_Offset at) {
  MPI_Request request;
  MPI_File_seek(file, at, MPI_SEEK_SET), MPI_File_seek_shared(file, at, MPI_SEEK_SET);
  switch (call) {
    case 0:
      return MPI_File_iwrite(file, block, LENGTH, MPI_CHAR, &request)
                 ?: MPI_Wait(&request, MPI_STATUS_IGNORE);
    case 1:
      return MPI_File_iwrite_at(file, at, block, LENGTH, MPI_CHAR, &request)
                 ?: MPI_Wait(&request, MPI_STATUS_IGNORE);
    case 2:
      return MPI_File_iwrite_shared(file, block, LENGTH, MPI_CHAR, &request)
                 ?: MPI_Wait(&request, MPI_STATUS_IGNORE);
    case 3:
      return MPI_File_iwrite_all(file, block, LENGTH, MPI_CHAR, &request)
                 ?: MPI_Wait(&request, MPI_STATUS_IGNORE);
    case 4: return MPI_File_write_all(file, block, LENGTH, MPI_CHAR, MPI_STATUS_IGNORE);
    default: return MPI_File_write(file, block, LENGTH, MPI_CHAR, MPI_STATUS_IGNORE);
  }
}

int main(int argc, char** argv) {
  struct rlimit limit;
  int false_successes = 0, false_failures = 0;
  MPI_Init(&argc, &argv);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  signal(SIGXFSZ, SIG_IGN), getrlimit(RLIMIT_FSIZE, &limit);
  setrlimit(RLIMIT_FSIZE, &(struct rlimit){LIMIT, limit.rlim_max});
  for (int call = 0; call < CALLS; ++call) {
    false_successes += !write_at(call, LIMIT - LENGTH / 2) + !write_at(call, LIMIT);
    false_failures += !!write_at(call, 0);
  }
  // A read that meets the end of the file is no failure.
  false_failures += !!MPI_File_read_at(file, LIMIT - 1, block, LENGTH, MPI_CHAR, MPI_STATUS_IGNORE);
  setrlimit(RLIMIT_FSIZE, &limit);
  printf("%d false successes and %d false failures\n", false_successes, false_failures);
  return MPI_File_close(&file) || MPI_Finalize();
}
