// usage: closing FILE [control]
// In atomic mode, rank 1 writes blocks of one value through a view with holes, and rank 0 reads
// them. A second thread opens and closes the file on MPI_COMM_SELF, and never touches its data. In
// the control it does that to another file.
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>

enum { LENGTH = 512 };
static atomic_int over;

static void* look(void* name) {
  for (MPI_File other; !over; MPI_File_close(&other))
    MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &other);
  return NULL;
}

int main(int argc, char** argv) {
  int level, rank, torn = 0, block[LENGTH] = {0};
  pthread_t thread;
  MPI_File file;
  MPI_Datatype pattern;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  if (level != MPI_THREAD_MULTIPLE) return 2;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_Type_create_resized(MPI_INT, 0, 8192, &pattern), MPI_Type_commit(&pattern);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_INT, pattern, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  MPI_File_write_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_create(&thread, NULL, look, argc > 2 ? argv[0] : argv[1]);
  const double end = MPI_Wtime() + 2;
  for (int round = 1; MPI_Wtime() < end; ++round) {
    for (int i = 0; i < LENGTH; ++i) block[i] = round;
    if (rank == 1) MPI_File_write_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
    if (rank == 0) MPI_File_read_at(file, 0, block, LENGTH, MPI_INT, MPI_STATUS_IGNORE);
    int mixed = 0;
    for (int i = 1; i < LENGTH; ++i) mixed |= block[i] != block[0];
    torn += mixed;
  }
  over = 1, pthread_join(thread, NULL);
  if (rank == 0) printf("torn %d\n", torn);
  MPI_File_close(&file);
  return MPI_Finalize();
}
