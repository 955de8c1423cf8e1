// Correct MPI programs that get wrong answers from Open MPI 4.1's `cm` and `rdma` components, and
// so over the libfabric provider. Each case runs on an even number of ranks, and prints one line at
// each rank: its name, and "right" or "wrong".
#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { side = 16, face = side * side, cells = side * face };

static int rank;
static int size;
static int partner;  // In the other half of the job.
static double grid[cells];
static double halo[cells];

static double cell_value(int owner, int index) {
  return owner * cells + index;
}

static void reset_buffers(void) {
  for (int index = 0; index < cells; ++index) {
    grid[index] = cell_value(rank, index);
    halo[index] = -1;
  }
}

static bool holds_plane(const double* values, int owner, int plane) {
  for (int index = 0; index < face; ++index) {
    if (values[index] != cell_value(owner, plane * face + index)) return false;
  }
  return true;
}

// One plane of the grid across its first axis, which is contiguous but starts at an offset.
static MPI_Datatype plane_type(int plane) {
  MPI_Datatype type;
  MPI_Type_create_subarray(3, (int[]){side, side, side}, (int[]){1, side, side},
                           (int[]){plane, 0, 0}, MPI_ORDER_C, MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  return type;
}

static MPI_Datatype every_other_cell(int count) {
  MPI_Datatype type;
  MPI_Type_vector(count, 1, 2, MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  return type;
}

static bool persistent_face(void) {
  MPI_Request send;
  MPI_Send_init(grid, 1, plane_type(side - 1), partner, 0, MPI_COMM_WORLD, &send);
  MPI_Start(&send);
  MPI_Recv(halo, face, MPI_DOUBLE, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&send, MPI_STATUS_IGNORE);  // NOLINT(*-MPI-Checker): it doesn't know MPI_Start.
  MPI_Request_free(&send);
  return holds_plane(halo, partner, side - 1);
}

// As in a parallel FFT, rank N gets plane N of every rank's grid.
static bool transpose(void) {
  int ones[side];
  int origins[side] = {0};
  MPI_Datatype planes[side];
  for (int peer = 0; peer < size; ++peer) {
    ones[peer] = 1;
    planes[peer] = plane_type(peer);
  }
  MPI_Alltoallw(grid, ones, origins, planes, halo, ones, origins, planes, MPI_COMM_WORLD);
  bool right = true;
  for (int peer = 0; peer < size; ++peer)
    right &= holds_plane(&halo[(size_t)peer * face], peer, rank);
  return right;
}

static bool matched_receive(void) {
  MPI_Request send;
  MPI_Message message;
  MPI_Isend(grid, side, MPI_DOUBLE, partner, 0, MPI_COMM_WORLD, &send);
  MPI_Mprobe(partner, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(halo, 1, every_other_cell(side), &message, MPI_STATUS_IGNORE);
  MPI_Wait(&send, MPI_STATUS_IGNORE);
  return halo[1] == -1 && halo[2] == cell_value(partner, 1);
}

// Swaps counters with the partner's window. The last few lie past a power of two.
static bool long_swap(void) {
  enum { count = (1 << 15) + 3 };
  static int64_t exposed[count];
  static int64_t given[count];
  static int64_t taken[count];
  for (int index = 0; index < count; ++index) {
    exposed[index] = index;
    given[index] = -index;
  }
  MPI_Win window;
  MPI_Win_create(exposed, sizeof(exposed), sizeof(int64_t), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock(MPI_LOCK_SHARED, partner, 0, window);
  MPI_Get_accumulate(given, count, MPI_INT64_T, taken, count, MPI_INT64_T, partner, 0, count,
                     MPI_INT64_T, MPI_REPLACE, window);
  MPI_Win_unlock(partner, window);
  MPI_Win_free(&window);
  bool right = true;
  for (int index = 0; index < count; ++index)
    right &= taken[index] == index && exposed[index] == -index;
  return right;
}

// Each rank writes its number to the next but one. Ranks 1 and 2 stay out, so that machines hold
// unequal shares of the window.
static bool uneven_ring(void) {
  MPI_Comm ring;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 1 || rank == 2 ? MPI_UNDEFINED : 0, 0, &ring);
  if (ring == MPI_COMM_NULL) return true;
  int place = 0;
  int* heard = NULL;
  MPI_Win window;
  MPI_Comm_rank(ring, &place);
  MPI_Win_allocate(64, sizeof(int), MPI_INFO_NULL, ring, &heard, &window);
  *heard = -1;
  MPI_Win_fence(0, window);
  MPI_Put(&place, 1, MPI_INT, (place + 2) % (size - 2), 0, 1, MPI_INT, window);
  MPI_Win_fence(0, window);
  const bool right = (*heard + 2) % (size - 2) == place && *heard >= 0;
  MPI_Win_free(&window);
  return right;
}

static void check(const char* name, bool (*is_right)(void)) {
  reset_buffers();
  printf("%s %s\n", name, is_right() ? "right" : "wrong");
  fflush(stdout);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (size % 2 != 0 || size < 4 || size > side) MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  partner = (rank + size / 2) % size;
  check("persistent_face", persistent_face);
  check("transpose", transpose);
  check("matched_receive", matched_receive);
  check("long_swap", long_swap);
  check("uneven_ring", uneven_ring);
  return MPI_Finalize();
}
