// usage: limit FILE
// A limit on the size of files stands in for a full disk. Each call writes beyond that limit,
// across it and within it, through a view without holes and one with them.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>

enum { LIMIT = 1 << 26, WORDS = 256 };
enum { WRITE, ALL, SHARED, ORDERED, IWRITE, IALL, ISHARED, SPLIT, CALLS };
static const char* names[] = {"write",  "write_all",  "write_shared",  "write_ordered",
                              "iwrite", "iwrite_all", "iwrite_shared", "write_all_begin"};
static int block[WORDS];
static MPI_File file;

static int write_at(int call, MPI_Offset word) {
  MPI_Request request;
  MPI_Status status;
  MPI_File_seek(file, word, MPI_SEEK_SET), MPI_File_seek_shared(file, word, MPI_SEEK_SET);
  switch (call) {
    case WRITE: return MPI_File_write(file, block, WORDS, MPI_INT, &status);
    case ALL: return MPI_File_write_all(file, block, WORDS, MPI_INT, &status);
    case SHARED: return MPI_File_write_shared(file, block, WORDS, MPI_INT, &status);
    case ORDERED: return MPI_File_write_ordered(file, block, WORDS, MPI_INT, &status);
    case IWRITE:
      return MPI_File_iwrite(file, block, WORDS, MPI_INT, &request) ?: MPI_Wait(&request, &status);
    case IALL:
      return MPI_File_iwrite_all(file, block, WORDS, MPI_INT, &request)
                 ?: MPI_Wait(&request, &status);
    case ISHARED:
      return MPI_File_iwrite_shared(file, block, WORDS, MPI_INT, &request)
                 ?: MPI_Wait(&request, &status);
    default:
      return MPI_File_write_all_begin(file, block, WORDS, MPI_INT)
                 ?: MPI_File_write_all_end(file, block, &status);
  }
}

int main(int argc, char** argv) {
  struct rlimit limit;
  MPI_Datatype pattern;
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  signal(SIGXFSZ, SIG_IGN), getrlimit(RLIMIT_FSIZE, &limit);
  setrlimit(RLIMIT_FSIZE, &(struct rlimit){LIMIT, limit.rlim_max});
  for (int call = 0; call < CALLS; ++call) {
    for (int stride = 4; stride <= 8; stride += 4) {
      MPI_Type_create_resized(MPI_INT, 0, stride, &pattern), MPI_Type_commit(&pattern);
      MPI_File_set_view(file, 0, MPI_INT, pattern, "native", MPI_INFO_NULL);
      if (!write_at(call, LIMIT / stride) + !write_at(call, LIMIT / stride - WORDS / 2))
        printf("%s succeeded;\n", names[call]);
      if (write_at(call, 0)) printf("%s failed;\n", names[call]);
    }
  }
  setrlimit(RLIMIT_FSIZE, &limit);
  if (MPI_File_sync(file) == MPI_SUCCESS && MPI_File_close(&file) == MPI_SUCCESS)
    puts("done");
  else
    puts("unsaved;");
  return MPI_Finalize();
}
