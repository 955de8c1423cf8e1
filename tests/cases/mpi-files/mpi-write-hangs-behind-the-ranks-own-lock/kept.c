// usage: kept FILE
// The rank has locks of its own on parts of the file, or on all of it, and writes across them in
// atomic mode. Each byte must be locked against readers during the write, and as before after it.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { LENGTH = 8 };
static int own, observer, armed;
static char during[LENGTH + 1], after[LENGTH + 1];

static void observe(char* locks) {
  for (int at = 0; at < LENGTH; ++at) {
    struct flock lock = {F_WRLCK, SEEK_SET, at, 1};
    fcntl(observer, F_OFD_GETLK, &lock);
    locks[at] = lock.l_type == F_UNLCK ? '-' : lock.l_type == F_RDLCK ? 'r' : 'w';
  }
}

// Every library's calls come here.
ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t at) {
  if (armed && gettid() == getpid()) observe(during);
  return syscall(SYS_pwrite64, descriptor, bytes, length, at);
}

static void lock(short type, off_t start, off_t length) {
  fcntl(own, F_SETLK, &(struct flock){type, SEEK_SET, start, length});
}

static void write_across(MPI_File file) {
  armed = 1;
  const int error = MPI_File_write_at(file, 0, "12345678", LENGTH, MPI_CHAR, MPI_STATUS_IGNORE);
  armed = 0;
  observe(after);
  printf("%s %s\n", error ? "failed" : during, after), fflush(stdout);
  memset(during, 0, LENGTH), lock(F_UNLCK, 0, 0);
}

int main(int argc, char** argv) {
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_File_open(MPI_COMM_SELF, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  own = open(argv[1], O_RDWR), observer = open(argv[1], O_RDWR);
  lock(F_RDLCK, 1, 2), lock(F_WRLCK, 4, 2), write_across(file);
  lock(F_RDLCK, 0, 0), write_across(file);
  lock(F_WRLCK, 0, 0), write_across(file);
  MPI_File_close(&file);
  return MPI_Finalize();
}
