// usage: ranks PILE
// Rank 1 sends a pile with the tag 0, and 20 messages behind it. For each of those, rank 0 finds it
// with MPI_Probe, receives one of the pile, and looks again with MPI_Iprobe or MPI_Improbe.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { sought = 20 };

int main(int argc, char** argv) {
  static MPI_Request requests[2000];
  const int pile = atoi(argv[1]);
  int rank, value, found, denied = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_rank(world, &rank);
  if (rank == 1) {
    for (int index = 0; index < pile + sought; ++index)
      MPI_Isend(&rank, 1, MPI_INT, 0, index < pile ? 0 : index, world, &requests[index]);
    MPI_Waitall(pile + sought, requests, MPI_STATUSES_IGNORE);
    return MPI_Finalize();
  }
  sleep(1);
  for (int tag = pile; tag < pile + sought; ++tag) {
    MPI_Message message = MPI_MESSAGE_NULL;
    MPI_Probe(1, tag, world, MPI_STATUS_IGNORE);
    MPI_Recv(&value, 1, MPI_INT, 1, 0, world, MPI_STATUS_IGNORE);
    if (tag % 2 == 0) {
      MPI_Iprobe(1, tag, world, &found, MPI_STATUS_IGNORE);
    } else {
      MPI_Improbe(1, tag, world, &found, &message, MPI_STATUS_IGNORE);
    }
    denied += !found;
    if (message == MPI_MESSAGE_NULL) {
      MPI_Recv(&value, 1, MPI_INT, 1, tag, world, MPI_STATUS_IGNORE);
    } else {
      MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
    }
  }
  for (int index = sought; index < pile; ++index)
    MPI_Recv(&value, 1, MPI_INT, 1, 0, world, MPI_STATUS_IGNORE);
  printf("%d of %d probes denied a message that MPI_Probe had just found\n", denied, sought);
  return MPI_Finalize();
}
