// Rank 2 dies while rank 0 has requests that need it, each on a communicator of its own. A receive
// from any source must then fail, unless the program has been given an error on that communicator.
// Rank 1 stays alive and silent. Rank 0 prints WRONG for each wrong outcome, then "done".
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

// The first collective is Open MPI's, and the second Orrery's.
enum { RECEIVE, SEND, ALLREDUCE, ALLTOALLV, IDUP, KINDS };
enum { KEEP, FREE, WAIT, WAITALL, WAITANY, GET_STATUS, ENDINGS };
enum { SENDRECV, BARRIER, DUP, BLOCKING_CALLS };
enum { VICTIM = 2 };

static void begin(int kind, MPI_Comm comm, MPI_Request* request) {
  static int word;
  if (kind == RECEIVE) MPI_Irecv(&word, 1, MPI_INT, VICTIM, 0, comm, request);
  if (kind == SEND) MPI_Issend(NULL, 0, MPI_INT, VICTIM, 0, comm, request);
  static int words[3];
  static const int ones[] = {1, 1, 1}, places[] = {0, 1, 2};
  static MPI_Comm copy;
  if (kind == IDUP) MPI_Comm_idup(comm, &copy, request);
  if (kind == ALLREDUCE) MPI_Iallreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_SUM, comm, request);
  if (kind == ALLTOALLV)
    MPI_Ialltoallv(ones, ones, places, MPI_INT, words, ones, places, MPI_INT, comm, request);
}

/// Returns whether the program is given an error.
static int end(int kind, int ending, MPI_Request* request) {
  int out = 0;
  int error = MPI_SUCCESS;
  if (ending == FREE && kind < ALLREDUCE) MPI_Request_free(request);
  if (ending == WAIT) error = MPI_Wait(request, MPI_STATUS_IGNORE);
  if (ending == WAITALL) error = MPI_Waitall(1, request, MPI_STATUSES_IGNORE);
  if (ending == WAITANY) error = MPI_Waitany(1, request, &out, MPI_STATUS_IGNORE);
  while (ending == GET_STATUS && !out)
    error = MPI_Request_get_status(*request, &out, MPI_STATUS_IGNORE);
  return error != MPI_SUCCESS;
}

static int block(int call, MPI_Comm comm) {
  int word;
  MPI_Comm copy;
  if (call == BARRIER) return MPI_Barrier(comm) != MPI_SUCCESS;
  if (call == DUP) return MPI_Comm_dup(comm, &copy) != MPI_SUCCESS;
  return MPI_Sendrecv(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, &word, 1, MPI_INT, VICTIM, 0, comm,
                      MPI_STATUS_IGNORE) != MPI_SUCCESS;
}

/// The receive has a message to take, so that it ends either way.
static void check(MPI_Comm comm, int told, int kind, int ending) {
  MPI_Request request;
  MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 1, comm, &request);
  MPI_Send(NULL, 0, MPI_INT, 0, 1, comm);
  const int failed = MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS;
  if (failed == told)
    printf("WRONG: kind %d, ending %d: the loss was reported %s\n", kind, ending,
           told ? "twice" : "never");
}

int main(void) {
  int self;
  MPI_Comm comms[KINDS][ENDINGS], others[BLOCKING_CALLS], watch;
  MPI_Request requests[KINDS][ENDINGS];
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &self);
  MPI_Comm_dup(MPI_COMM_WORLD, &watch);
  for (int call = 0; call < BLOCKING_CALLS; ++call) MPI_Comm_dup(MPI_COMM_WORLD, &others[call]);
  for (int kind = 0; kind < KINDS; ++kind) {
    for (int ending = 0; ending < ENDINGS; ++ending) {
      MPI_Comm_dup(MPI_COMM_WORLD, &comms[kind][ending]);
      if (self == 0) begin(kind, comms[kind][ending], &requests[kind][ending]);
    }
  }
  if (self != VICTIM) MPI_Send(NULL, 0, MPI_INT, VICTIM, 0, watch);
  for (int rank = 0; self == VICTIM && rank < VICTIM; ++rank)
    MPI_Recv(NULL, 0, MPI_INT, rank, 0, watch, MPI_STATUS_IGNORE);
  if (self == VICTIM) raise(SIGKILL);
  MPI_Recv(NULL, 0, MPI_INT, VICTIM, 0, watch, MPI_STATUS_IGNORE);

  if (self == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, watch, MPI_STATUS_IGNORE);
  if (self == 0) {
    for (int kind = 0; kind < KINDS; ++kind) {
      for (int ending = 0; ending < ENDINGS; ++ending)
        check(comms[kind][ending], end(kind, ending, &requests[kind][ending]), kind, ending);
    }
    for (int call = 0; call < BLOCKING_CALLS; ++call)
      check(others[call], block(call, others[call]), KINDS, call);
    // The collectives' errors went to this one's handler, though they are not its own.
    check(MPI_COMM_WORLD, 0, KINDS, BLOCKING_CALLS);
    puts("done");
    fflush(stdout);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, watch);
  }
  MPI_Finalize();
}
