// As rows.cpp, for the rows about MPI. Every job has two machines.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { large = 8 << 20 };
static char out[large], in[large];
static int self, other;

static void must(int fact, const char* what) {
  if (fact) return;
  printf("BROKEN: rank %d: %s\n", self, what);
  fflush(stdout);
  _exit(9);
}

static long resident_mb(void) {
  long size = 0, pages = 0;
  FILE* file = fopen("/proc/self/statm", "r");
  must(fscanf(file, "%ld %ld", &size, &pages) == 2, "no statm");
  fclose(file);
  return pages / 256;
}

static void hosts(void) {
  MPI_Comm host;
  int size = 0, first = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
  MPI_Comm_size(host, &size);
  MPI_Allreduce(&self, &first, 1, MPI_INT, MPI_MIN, host);
  must(size == 2 && first == self / 2 * 2, "a machine is not a host");
  MPI_Barrier(MPI_COMM_WORLD);
}

// Neither rank makes a call until both have all the bytes. A stall is a timeout of the job.
static void progress(void) {
  MPI_Request requests[2];
  MPI_Irecv(in, large, MPI_CHAR, other, 1, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(out, large, MPI_CHAR, other, 1, MPI_COMM_WORLD, &requests[1]);
  while (memchr(in, 0, large)) usleep(2000);
  fclose(fopen(self ? "1" : "0", "w"));
  while (access(other ? "1" : "0", F_OK)) usleep(2000);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);

  static MPI_Request flood[2000];
  const long before = resident_mb();
  for (int n = 0; self == 1 && n < 2000; ++n) {
    MPI_Isend(out, 64 << 10, MPI_CHAR, 0, 2, MPI_COMM_WORLD, &flood[n]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  must(self == 1 || resident_mb() < before + 24, "unexpected messages took over 24 MB");
  for (int n = 0; self == 0 && n < 2000; ++n) {
    MPI_Recv(in, large, MPI_CHAR, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (self == 1) MPI_Waitall(2000, flood, MPI_STATUSES_IGNORE);
}

// Together they are far past the receiver's budget.
static void both_send_first(void) {
  for (int n = 0; n < 2000; ++n) MPI_Send(out, 8192, MPI_CHAR, other, n, MPI_COMM_WORLD);
  for (int n = 2000; n--;) {
    in[8191] = 0;
    MPI_Recv(in, 8192, MPI_CHAR, other, n, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    must(in[8191] == other + 1, "wrong bytes");
  }
}

// Of three sends with one tag, told apart by their lengths, one is cancelled.
static void cancel(void) {
  for (int round = 0; round < 6; ++round) {
    const int victim = round % 3, length = round < 3 ? 16 : large - 3;
    MPI_Request sends[3];
    MPI_Status status;
    int cancelled = 0, count = 0;
    MPI_Barrier(MPI_COMM_WORLD);  // Or the last round's final message could still be unmatched.
    if (self == 0) {
      for (int n = 0; n < 3; ++n) {
        MPI_Issend(out, length + n, MPI_CHAR, 1, 1, MPI_COMM_WORLD, &sends[n]);
      }
      MPI_Cancel(&sends[victim]);
      if (victim == 0) MPI_Wait(&sends[0], &status);
      MPI_Barrier(MPI_COMM_WORLD);
      if (victim != 0) MPI_Wait(&sends[victim], &status);
      MPI_Test_cancelled(&status, &cancelled);
      must(cancelled || victim != 0, "the first unmatched send was not cancelled");
      MPI_Waitall(3, sends, MPI_STATUSES_IGNORE);
      MPI_Send(out, cancelled, MPI_CHAR, 1, 1, MPI_COMM_WORLD);
      continue;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    int seen = 0;
    for (;;) {
      MPI_Recv(in, large, MPI_CHAR, 0, 1, MPI_COMM_WORLD, &status);
      MPI_Get_count(&status, MPI_CHAR, &count);
      if (count < 2) break;
      must(1 << (count - length) > seen, "the order is wrong");
      seen |= 1 << (count - length);
    }
    must(seen == (7 & ~(count << victim)), "a send was both cancelled and delivered, or neither");
  }
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &self);
  other = 1 - self;
  memset(out, self + 1, large);
  if (!strcmp(arguments[1], "hosts")) hosts();
  if (!strcmp(arguments[1], "progress")) progress();
  if (!strcmp(arguments[1], "both_send_first")) both_send_first();
  if (!strcmp(arguments[1], "cancel")) cancel();
  MPI_Finalize();
  if (self == 0) puts("held");
}
