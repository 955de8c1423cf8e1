// Short, correct programs with windows, for four ranks.
// A case prints WRONG for a wrong value, and "done" at its end.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
enum { N = 1 << 16 };
static int rank, a[N], b[N], c[N];  // a[i] starts as i, b[i] as 1 and c[i] as -1.
static MPI_Win win;

static void expect(long got, long wanted) {
  static int printed;
  if (got != wanted && printed++ < 2)
    printf("WRONG at rank %d: %ld instead of %ld\n", rank, got, wanted), fflush(stdout);
}
static void expose(void) {
  MPI_Win_create(a, sizeof a, sizeof(int), MPI_INFO_NULL, WORLD, &win);
}

// A window under MPI_THREAD_MULTIPLE.
static void threads(void) {
  expose(), MPI_Win_fence(0, win), MPI_Put(b, 1, MPI_INT, rank ^ 2, 0, 1, MPI_INT, win),
      MPI_Win_fence(0, win), expect(a[0], 1);
}

// Accumulates from one origin to one place take effect in order, so each fetches the count of those
// before it.
static void accumulate_order(void) {
  enum { calls = 4 };
  expose();
  for (int round = 0; round < 300; ++round) {
    const int n = 200 + round * 37 % 3000, to = (rank + round) % 4;
    a[0] = 0, MPI_Win_fence(0, win);
    for (int k = 0; k < calls; ++k) {
      if (k == round % calls)
        MPI_Accumulate(b, n, MPI_INT, to, 0, n, MPI_INT, MPI_SUM, win), c[k * n] = k;
      else
        MPI_Get_accumulate(b, n, MPI_INT, c + k * n, n, MPI_INT, to, 0, n, MPI_INT, MPI_SUM, win);
    }
    MPI_Win_fence(0, win);
    for (int k = 0; k < calls; ++k) expect(c[k * n], k);
  }
}

// MPI_Win_lock_all with no assertion, in turn with exclusive locks.
static void lock_all(void) {
  expose();
  for (int round = 0; round < 300; ++round) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win), a[0] = 0, MPI_Win_unlock(rank, win),
                                                    MPI_Barrier(WORLD);
    MPI_Win_lock_all(0, win);
    for (int k = 0; k < 4; ++k) {
      const int to = (round + k * rank) % 4;
      MPI_Get(c + k, 1, MPI_INT, to, 5, 1, MPI_INT, win);
      if ((round + k) % 3 == 0) MPI_Win_flush_local(to, win);
      if ((round + k) % 5 == 0) MPI_Win_flush(to, win);
    }
    MPI_Win_unlock_all(win), MPI_Barrier(WORLD), expect(c[3], 5);
  }
}

// Post and start with MPI_MODE_NOCHECK, on an allocated window of one machine's ranks, and of all.
static void post_unchecked(MPI_Comm comm) {
  int *memory, me, size, other;
  MPI_Group group;
  MPI_Comm_rank(comm, &me), MPI_Comm_size(comm, &size), other = me ^ size / 2;
  MPI_Comm_group(comm, &group), MPI_Group_incl(group, 1, &other, &group);
  MPI_Win_allocate(64, sizeof(int), MPI_INFO_NULL, comm, &memory, &win);
  for (int i = 1; i <= 200; ++i) {
    const int mode = i % 4 ? MPI_MODE_NOCHECK : 0;
    MPI_Win_post(group, mode, win), MPI_Barrier(comm), MPI_Win_start(group, mode, win);
    MPI_Put(a + i, 1, MPI_INT, other, 0, 1, MPI_INT, win), MPI_Win_complete(win), MPI_Win_wait(win),
        expect(*memory, i);
  }
}
static void post_nocheck(void) {
  post_unchecked(WORLD);
}
static void post_nocheck_local(void) {
  MPI_Comm pair;
  MPI_Comm_split(WORLD, rank / 2, 0, &pair), post_unchecked(pair);
}

int main(int argc, char** argv) {
  const char* name = argc > 1 ? argv[1] : "";
  int provided;
  MPI_Init_thread(&argc, &argv, strstr(name, "threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE,
                  &provided),
      MPI_Comm_rank(WORLD, &rank);
  for (int i = 0; i < N; ++i) a[i] = i, b[i] = 1, c[i] = -1;
#define CASE(f) \
  if (!strcmp(name, #f)) f(), MPI_Win_free(&win), name = "";
  CASE(threads)
  CASE(accumulate_order)
  CASE(lock_all) CASE(post_nocheck) CASE(post_nocheck_local) MPI_Barrier(WORLD);
  if (rank == 0) puts(*name || argc < 2 ? "There is no such case." : "done");
  return MPI_Finalize();
}
