// Calls that share a cause with those of peers.c, and that random calls seldom hit.
// Each function counts the values that are wrong, and rank 0 prints the sums.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
enum { most_ranks = 17, item = 6250, items = 6, block = item * items, spaced = (item + 1) * items };
static int rank, size, out[most_ranks * spaced], in[most_ranks * spaced];

static MPI_Datatype row(int length, int extent) {
  MPI_Datatype plain, resized;
  MPI_Type_contiguous(length, MPI_INT, &plain);
  MPI_Type_create_resized(plain, 0, extent * sizeof(int), &resized);
  MPI_Type_commit(&resized);
  return resized;
}

// A rank's own block is 150,000 bytes, and its last 64 KB step lies within the last item.
static int own_blocks(void) {
  MPI_Datatype gaps = row(item, item + 1), from[most_ranks], to[most_ranks];
  int counts[most_ranks], starts[most_ranks], lengths[most_ranks], places[most_ranks];
  int out_bytes[most_ranks], in_bytes[most_ranks], wrong = 0;
  for (int i = 0; i < size; ++i) {
    counts[i] = items, starts[i] = i * items, lengths[i] = block, places[i] = i * block;
    from[i] = gaps, to[i] = MPI_INT, out_bytes[i] = 4 * i * spaced, in_bytes[i] = 4 * i * block;
  }
  for (int i = 0; i < size * spaced; ++i) out[i] = i % spaced;
  for (int call = 0; call < 9; ++call) {
    memset(in, 0, sizeof in);
    if (call == 0) MPI_Gather(out, items, gaps, in, block, MPI_INT, 0, WORLD);
    if (call == 1) MPI_Gatherv(out, items, gaps, in, lengths, places, MPI_INT, 0, WORLD);
    if (call == 2) MPI_Scatter(out, items, gaps, in, block, MPI_INT, 0, WORLD);
    if (call == 3) MPI_Scatterv(out, counts, starts, gaps, in, block, MPI_INT, 0, WORLD);
    if (call == 4) MPI_Allgather(out, items, gaps, in, block, MPI_INT, WORLD);
    if (call == 5) MPI_Allgatherv(out, items, gaps, in, lengths, places, MPI_INT, WORLD);
    if (call == 6) MPI_Alltoall(out, items, gaps, in, block, MPI_INT, WORLD);
    if (call == 7) MPI_Alltoallv(out, counts, starts, gaps, in, lengths, places, MPI_INT, WORLD);
    if (call == 8) MPI_Alltoallw(out, counts, out_bytes, from, in, lengths, in_bytes, to, WORLD);
    const int blocks = call < 2 ? (rank == 0 ? size : 0) : call < 4 ? 1 : size;
    for (int i = 0; i < blocks * block; ++i) wrong += in[i] != i % block + i % block / item;
  }
  return wrong;
}

// From 16 ranks and 1 MB on, Open MPI splits a broadcast by its count.
static int long_broadcast(void) {
  enum { length = 300000 };
  int wrong = 0;
  for (int i = 0; i < 2 * length; ++i) in[i] = rank == 1 % size ? i : -1;
  if (rank == 1 % size)
    MPI_Bcast(in, 1, row(length, length), rank, WORLD);
  else
    MPI_Bcast(in, length / (rank % 2 ? 1 : 2), rank % 2 ? MPI_INT : row(2, 3), 1, WORLD);
  for (int i = 0; i < length; ++i) wrong += in[rank % 2 || size == 1 ? i : i + i / 2] != i;
  return wrong;
}

// MPI_Ialltoallw on a grid whose ranks have more neighbours than the grid has members. The array of
// types ends where MPI says, and something else follows it.
static int grid_of_one(void) {
  int ones[3] = {1, 1, 1}, zero = 0, sent = 7, got = 0;
  MPI_Datatype types[6];
  MPI_Comm grid;
  MPI_Request request;
  MPI_Cart_create(MPI_COMM_SELF, 3, ones, ones, 0, &grid);
  memset(types, 1, sizeof types);
  types[0] = MPI_INT;
  MPI_Ialltoallw(&sent, ones, &zero, types, &got, ones, &zero, types, grid, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return got != sent;
}

// One part is too long. The root gets an error, and the next call gets its own parts.
static int gatherv_after_truncation(void) {
  int counts[most_ranks], starts[most_ranks], wrong = 0;
  for (int i = 0; i < size; ++i) counts[i] = 1, starts[i] = i;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  for (int call = 0; call < 2; ++call) {
    const int part[2] = {call, call}, count = call == 0 && rank == 1 % size ? 2 : 1;
    const int error = MPI_Gatherv(part, count, MPI_INT, in, counts, starts, MPI_INT, 0, WORLD);
    wrong += error != (call == 0 && rank == 0 ? MPI_ERR_TRUNCATE : MPI_SUCCESS);
  }
  for (int i = 0; i < size && rank == 0; ++i) wrong += in[i] != 1;
  return wrong;
}

// MPI lets a program free a communicator whose collectives are under way.
static int freed_communicators(void) {
  int wrong = 0;
  for (int call = 0; call < 8; ++call) {
    int one = 1, got = call % 4 == 0 || rank != 0 ? 0 : size;
    MPI_Comm copy;
    MPI_Request request;
    MPI_Comm_dup(WORLD, &copy);
    if (call % 4 == 0) MPI_Iallreduce(&one, &got, 1, MPI_INT, MPI_SUM, copy, &request);
    if (call % 4 == 1) MPI_Ibcast(&got, 1, MPI_INT, 0, copy, &request);
    if (call % 4 == 2) MPI_Ibarrier(copy, &request), got = size;
    if (call % 4 == 3) MPI_Iscan(&one, &got, 1, MPI_INT, MPI_SUM, copy, &request);
    MPI_Comm_free(&copy);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    wrong += got != (call % 4 == 3 ? rank + 1 : size);
  }
  return wrong;
}

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  int wrong[5], sums[5];
  wrong[0] = own_blocks();
  wrong[1] = long_broadcast();
  wrong[2] = grid_of_one();
  wrong[3] = gatherv_after_truncation();
  wrong[4] = freed_communicators();
  MPI_Reduce(wrong, sums, 5, MPI_INT, MPI_SUM, 0, WORLD);
  if (rank == 0) printf("wrong: %d %d %d %d %d\n", sums[0], sums[1], sums[2], sums[3], sums[4]);
  return MPI_Finalize();
}
