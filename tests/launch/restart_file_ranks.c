/* An MPI program that knows nothing of Orrery, and keeps a restart file.
 *
 *   restart_file_ranks FOLDER [restart] [stubborn]
 *
 * It adds up its ranks step by step until FOLDER/end exists, and then prints its steps and their
 * sum. With `restart` it goes on from FOLDER/state. With `stubborn` it outlives errors and SIGTERM.
 * A thread of each rank appends "ATTEMPT RANK SIZE TIME" to FOLDER/lives for as long as it runs. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

struct state {
  long steps;
  long sum;
};

static int rank;
static int size;

static void* record_life(void* attempt) {
  const int file = open("lives", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (struct timespec now; clock_gettime(CLOCK_REALTIME, &now) == 0; usleep(50000))
    dprintf(file, "%s %d %d %ld.%09ld\n", (char*)attempt, rank, size, now.tv_sec, now.tv_nsec);
  return NULL;
}

static void transfer(const char* name, const char* mode, struct state* state) {
  FILE* file = fopen(name, mode);
  if (file == NULL) exit(9);
  const size_t count =
      *mode == 'r' ? fread(state, sizeof(*state), 1, file) : fwrite(state, sizeof(*state), 1, file);
  if (fclose(file) != 0 || count != 1) exit(9);
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (chdir(words[1]) != 0) return 9;
  struct state state = {0, 0};
  for (int index = 2; index < count; ++index) {
    if (strcmp(words[index], "restart") == 0) transfer("state", "r", &state);
    if (strcmp(words[index], "stubborn") != 0) continue;
    signal(SIGTERM, SIG_IGN);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  }
  char* attempt = getenv("ORRERY_ATTEMPT");
  pthread_t recorder;
  if (attempt == NULL || pthread_create(&recorder, NULL, record_life, attempt) != 0) return 9;
  for (long totals[2] = {0, 0}; totals[1] == 0; usleep(20000)) {
    const long mine[2] = {rank + 1, access("end", F_OK) == 0};
    if (MPI_Allreduce(mine, totals, 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD) != MPI_SUCCESS) {
      while (1) pause();
    }
    state = (struct state){state.steps + 1, state.sum + totals[0]};
    if (rank != 0) continue;
    transfer(attempt, "w", &state);
    rename(attempt, "state");
  }
  if (rank == 0) printf("finished %ld steps with the sum %ld\n", state.steps, state.sum);
  MPI_Finalize();
  return 0;
}
