// Short, correct programs for four ranks. A case prints WRONG for a wrong value, and "done" at its
// end.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE
enum { N = 1 << 18 };
static int rank, out[N], in[N];  // out[i] starts as i, and in[i] as -1.
static MPI_Request request;
static MPI_Datatype type;

static void expect(long got, long wanted) {
  if (got != wanted)
    printf("WRONG at rank %d: %ld instead of %ld\n", rank, got, wanted), fflush(stdout);
}

// A persistent send of a contiguous type that starts inside its buffer.
static void send_init_shifted(void) {
  MPI_Type_create_indexed_block(1, 2, (int[]){4}, MPI_INT, &type), MPI_Type_commit(&type);
  MPI_Send_init(out, 1, type, rank ^ 2, 0, WORLD, &request), MPI_Start(&request);
  MPI_Recv(in, 2, MPI_INT, rank ^ 2, 0, WORLD, IGNORE), MPI_Wait(&request, IGNORE),
      expect(in[0], 4);
}

static void receive_matched(int synchronous, int stride) {
  MPI_Message message;
  MPI_Type_vector(4, 1, stride, MPI_INT, &type), MPI_Type_commit(&type);
  (synchronous ? MPI_Issend : MPI_Isend)(out, 4, MPI_INT, rank ^ 2, 0, WORLD, &request);
  MPI_Mprobe(rank ^ 2, 0, WORLD, &message, IGNORE), MPI_Mrecv(in, 1, type, &message, IGNORE);
  MPI_Wait(&request, IGNORE), expect(in[3 * stride], 3);
}
static void mrecv_strided(void) {
  receive_matched(0, 2);
}
static void mrecv_of_ssend(void) {
  receive_matched(1, 1);
}

// The receive is posted, so the send either is cancelled or arrives.
static void cancel_send(void) {
  MPI_Request receive;
  MPI_Status status;
  int cancelled, theirs;
  MPI_Isend(out, N, MPI_INT, rank ^ 2, 0, WORLD, &request), MPI_Cancel(&request);
  MPI_Irecv(in, N, MPI_INT, rank ^ 2, 0, WORLD, &receive), MPI_Wait(&request, &status),
      MPI_Test_cancelled(&status, &cancelled);
  MPI_Sendrecv(&cancelled, 1, MPI_INT, rank ^ 2, 1, &theirs, 1, MPI_INT, rank ^ 2, 1, WORLD,
               IGNORE);
  if (theirs) MPI_Cancel(&receive);
  MPI_Wait(&receive, IGNORE), expect(in[N - 1], theirs ? -1 : N - 1);
}

static void dynamic_window(void) {
  MPI_Aint own, places[4];
  MPI_Win win;
  MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &win), MPI_Win_attach(win, in, sizeof(int)),
      MPI_Get_address(in, &own);
  MPI_Allgather(&own, 1, MPI_AINT, places, 1, MPI_AINT, WORLD), MPI_Win_fence(0, win);
  MPI_Put(out + 7, 1, MPI_INT, rank ^ 2, places[rank ^ 2], 1, MPI_INT, win), MPI_Win_fence(0, win);
  MPI_Win_detach(win, in), MPI_Win_free(&win), expect(in[0], 7);
}

int main(int argc, char** argv) {
  const char* name = argc > 1 ? argv[1] : "";
  MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &rank);
  for (int i = 0; i < N; ++i) out[i] = i, in[i] = -1;
#define CASE(f) \
  if (!strcmp(name, #f)) f(), name = "";
  CASE(send_init_shifted)
  CASE(mrecv_strided)
  CASE(mrecv_of_ssend) CASE(cancel_send) CASE(dynamic_window) MPI_Barrier(WORLD);
  if (rank == 0) puts(*name || argc < 2 ? "There is no such case." : "done");
  return MPI_Finalize();
}
