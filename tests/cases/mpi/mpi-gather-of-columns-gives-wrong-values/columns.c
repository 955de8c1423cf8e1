// Makes the collectives on communicators of every size up to the world's, from one rank
// on, with short and long data. Prints the name of each that gives a wrong value.
#include <mpi.h>
#include <stdio.h>

#define EACH(index, count) for (int index = 0; index < (count); ++index)
#define EXPECT(name, claim) ((claim) ? 0 : complain(name))

enum { most_ranks = 8, longest = 20000, far = 200000000 };
static int in[most_ranks * longest + 1], out[most_ranks * longest + 1];
static int rank, size, length, counts[most_ranks], places[most_ranks];
static MPI_Comm comm;

static int complain(const char* name) {
  static const char* last;
  if (last != name)
    printf("wrong: %s, %d ranks, %d ints\n", last = name, size, length), fflush(stdout);
  return 0;
}

static int value(int of, int index) {
  return of * 1000000 + index;
}

static void fill(void) {
  EACH(i, size * length + 1) out[i] = value(rank, i), in[i] = -1;
  EACH(r, size) counts[r] = length, places[r] = r * length;
}

static MPI_Datatype ready(MPI_Datatype type) {
  return MPI_Type_commit(&type), type;
}

// One of two columns, so that the next of these types begins within it.
static MPI_Datatype column(void) {
  MPI_Datatype type;
  MPI_Type_vector(length / 2, 1, 2, MPI_INT, &type);
  MPI_Type_create_resized(type, 0, sizeof(int), &type);
  return ready(type);
}

static int by_columns(int index) {
  return index % (length / 2) * 2 + index / (length / 2);
}

static void rooted(int root) {
  fill(), MPI_Gather(out, 2, column(), in, length, MPI_INT, root, comm);
  if (rank == root)
    EACH(r, size) EACH(i, length) EXPECT("gather", in[r * length + i] == value(r, by_columns(i)));
  fill(), MPI_Scatter(out, length, MPI_INT, in, 2, column(), root, comm);
  EACH(i, length) EXPECT("scatter", in[by_columns(i)] == value(root, rank * length + i));

  fill(), MPI_Gather(rank == root ? MPI_IN_PLACE : out, length, MPI_INT, out, length, MPI_INT, root,
                     comm);
  if (rank == root) EACH(r, size)
  EXPECT("gather in place", out[r * length] == value(r, r == root ? r * length : 0));
  fill(), MPI_Scatter(out, length, MPI_INT, rank == root ? MPI_IN_PLACE : in, length, MPI_INT, root,
                      comm);
  EXPECT("scatter in place", in[0] == (rank == root ? -1 : value(root, rank * length)));
  fill(), MPI_Gatherv(out, length, MPI_INT, in + 1, counts, places, MPI_INT, root, comm);
  if (rank == root) EACH(r, size) EXPECT("gatherv", in[(r + 1) * length] == value(r, length - 1));
  fill(), MPI_Scatterv(out, counts, places, MPI_INT, in, length, MPI_INT, root, comm);
  EXPECT("scatterv", in[1] == value(root, rank * length + 1));
  fill(), MPI_Bcast(out, length, MPI_INT, root, comm);
  EXPECT("bcast", out[length - 1] == value(root, length - 1));
  fill(), MPI_Reduce(out, in, length, MPI_INT, MPI_MAX, root, comm);
  if (rank == root) EXPECT("reduce", in[1] == value(size - 1, 1));
  fill(), MPI_Reduce(rank == root ? MPI_IN_PLACE : out, out, length, MPI_INT, MPI_MAX, root, comm);
  if (rank == root) EXPECT("reduce in place", out[1] == value(size - 1, 1));
}

static void among_all(int in_place) {
  const void* source = in_place ? MPI_IN_PLACE : out;
  int* result = in_place ? out : in;
  int bytes[most_ranks], wholes[most_ranks], steps[most_ranks];
  MPI_Datatype types[most_ranks], whole;
  MPI_Type_contiguous(length, MPI_INT, &whole), whole = ready(whole);
  EACH(r, size)
  bytes[r] = (r * length + 1) * sizeof(int), types[r] = MPI_INT, wholes[r] = 1, steps[r] = r;

  fill(), MPI_Alltoallw(source, counts, bytes, types, result, counts, bytes, types, comm);
  // On one rank that is an open bug of Open MPI's.
  if (size > 1)
    EACH(r, size) EXPECT("alltoallw", result[r * length + 1] == value(r, rank * length + 1));
  fill(), MPI_Alltoallv(source, counts, places, MPI_INT, result, counts, places, MPI_INT, comm);
  EACH(r, size) EXPECT("alltoallv", result[r * length] == value(r, rank * length));
  fill(), MPI_Alltoall(source, length, MPI_INT, result, length, MPI_INT, comm);
  EACH(r, size) EXPECT("alltoall", result[r * length] == value(r, rank * length));
  fill(), MPI_Allgather(source, length, MPI_INT, result, length, MPI_INT, comm);
  EACH(r, size) EXPECT("allgather", result[r * length] == value(r, in_place * r * length));
  fill();
  if (rank % 2) MPI_Allgatherv(source, length, MPI_INT, result, counts, places, MPI_INT, comm);
  if (rank % 2 == 0) MPI_Allgatherv(source, length, MPI_INT, result, wholes, steps, whole, comm);
  EACH(r, size) EXPECT("allgatherv", result[r * length] == value(r, in_place * r * length));
  fill(), MPI_Allreduce(source, result, length, MPI_INT, MPI_MAX, comm);
  EXPECT("allreduce", result[1] == value(size - 1, 1));
  fill(), MPI_Reduce_scatter(source, result, counts, MPI_INT, MPI_MAX, comm);
  EXPECT("reduce_scatter", result[1] == value(size - 1, rank * length + 1));
  fill(), MPI_Reduce_scatter_block(source, result, length, MPI_INT, MPI_MAX, comm);
  EXPECT("reduce_scatter_block", result[1] == value(size - 1, rank * length + 1));
  fill(), MPI_Scan(source, result, length, MPI_INT, MPI_MIN, comm);
  EXPECT("scan", result[1] == 1);
  fill(), MPI_Exscan(source, result, length, MPI_INT, MPI_MAX, comm);
  if (rank > 0) EXPECT("exscan", result[1] == value(rank - 1, 1));
  MPI_Barrier(comm);
}

// On a type that starts far from its buffer. It is associative, whatever it is declared to be.
static void keep_first(void* from, void* to, int* count, MPI_Datatype* type) {
  EACH(i, *count)((int*)to)[far + i] = ((int*)from)[far + i];
}

static void add(void* from, void* to, int* count, MPI_Datatype* type) {
  EACH(i, *count)((int*)to)[far + i] += ((int*)from)[far + i];
}

static void shifted(int commutes) {
  const int at = far, expected = commutes ? value(size * (size - 1) / 2, size) : 1;
  void *from = (void*)((MPI_Aint)out - 4L * far), *to = (void*)((MPI_Aint)in - 4L * far);
  MPI_Datatype type;
  MPI_Request request;
  MPI_Op op;
  MPI_Type_create_indexed_block(1, 1, &at, MPI_INT, &type), type = ready(type);
  MPI_Op_create(commutes ? add : keep_first, commutes, &op);
  fill(), MPI_Allreduce(from, to, length, type, op, comm);
  EXPECT("shifted allreduce", in[1] == expected);
  fill(), MPI_Ireduce(from, to, length, type, op, size - 1, comm, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == size - 1) EXPECT("shifted ireduce", in[1] == expected);
}

int main(int argc, char** argv) {
  int own, all;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &own), MPI_Comm_size(MPI_COMM_WORLD, &all);
  for (int members = 1; members <= all; ++members) {
    MPI_Comm_split(MPI_COMM_WORLD, own / members, 0, &comm);
    MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size);
    for (length = 2; length <= longest; length *= 100)
      rooted(0), rooted(size - 1), among_all(0), among_all(1), shifted(0), shifted(1);
  }
  MPI_Finalize();
  puts("done");
}
