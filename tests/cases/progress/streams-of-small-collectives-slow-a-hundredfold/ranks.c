// Arguments: a kind of loop, and its length. Rank 0 begins a second late, and gets one number from
// each round of the loop. It prints how many rounds a millisecond its slowest 100,000 took.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { lot = 100000 };
static int rank, size;

static long broadcast(long number) {
  long got = rank == 1 ? number : -1;
  MPI_Bcast(&got, 1, MPI_LONG, 1, MPI_COMM_WORLD);
  return got;
}

static long reduce(long number) {
  long got = -1;
  MPI_Reduce(&number, &got, 1, MPI_LONG, MPI_MAX, 0, MPI_COMM_WORLD);
  return got;
}

static long send_with_own_tags(long number) {
  const int tag = (int)(number % 30000);
  if (rank != 0) return MPI_Send(&number, 1, MPI_LONG, 0, tag, MPI_COMM_WORLD);
  long got = number;
  for (int source = 1; source < size && got == number; ++source)
    MPI_Recv(&got, 1, MPI_LONG, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return got;
}

static long claim(long number) {
  if (rank != 0) return MPI_Send(&number, 1, MPI_LONG, 0, 0, MPI_COMM_WORLD);
  long got = -1;
  MPI_Message message;
  MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(&got, 1, MPI_LONG, &message, MPI_STATUS_IGNORE);
  return got;
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  long (*const round)(long) = strcmp(words[1], "broadcast") == 0 ? broadcast
                              : strcmp(words[1], "reduce") == 0  ? reduce
                              : strcmp(words[1], "claim") == 0   ? claim
                                                                 : send_with_own_tags;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) sleep(1);
  double longest = 0;
  for (long first = 0; first < atol(words[2]); first += lot) {
    const double began = MPI_Wtime();
    for (long number = first; number < first + lot; ++number) {
      if (round(number) != number && rank == 0) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
  }
  if (rank == 0) printf("%.0f\n", lot / longest / 1000);
  MPI_Finalize();
  return 0;
}
