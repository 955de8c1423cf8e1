// usage: append FILE
// Each rank appends an int in order. While the root is between reading the shared pointer and
// writing it back, another of its threads appends one too.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static MPI_File file;
static pthread_t other;
static int rank, started;
static __thread int seeks_to_go;

static void* append(void* unused) {
  MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  return NULL;
}

static void interleave(void) {
  seeks_to_go = 0;
  started = pthread_create(&other, NULL, append, NULL) == 0;
  usleep(300000);
}

// Open MPI seeks once before it reads the pointer, and once before it writes it.
off_t lseek(int descriptor, off_t offset, int whence) {
  if (seeks_to_go > 0 && --seeks_to_go == 0) interleave();
  return syscall(SYS_lseek, descriptor, offset, whence);
}

// Orrery doesn't seek. The pointer is the first thing that it writes.
ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t offset) {
  if (seeks_to_go > 0 && length == sizeof(MPI_Offset)) interleave();
  return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

int main(int argc, char** argv) {
  int provided;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                    &file))
    return 1;
  seeks_to_go = rank == 0 ? 2 : 0;
  MPI_File_write_ordered(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  if (started) pthread_join(other, NULL), puts("interleaved");
  MPI_File_close(&file);
  return MPI_Finalize();
}
