// Two sets of ranks, both with rank 0, whose hashes are near each other. The second gets a number
// that makes up for the difference, and is made until it has had all of that number's contexts.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { size = 8, uses = 128, contexts = 1 << 23 };
static int rank;

static uint32_t hash_of(int set) {
  uint64_t hash = 0;
  for (int member = 0; member < size; ++member) {
    if (!(set >> member & 1)) continue;
    hash = (hash + member + 1) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  }
  return hash;
}

static MPI_Comm make(int set) {
  MPI_Comm made;
  MPI_Comm_split(MPI_COMM_WORLD, set >> rank & 1 ? 0 : MPI_UNDEFINED, 0, &made);
  return made;
}

/// Rank 0 is in both sets, so it decides their numbers.
static void use_up_numbers(int how_many) {
  MPI_Comm kept;
  while (rank == 0 && how_many-- > 0) MPI_Comm_dup(MPI_COMM_SELF, &kept);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int first = 0, second = 0, gap = contexts;
  for (int one = 3; one < 1 << size; one += 2) {
    for (int other = 3; other < 1 << size; other += 2) {
      const int numbers = (hash_of(one) - hash_of(other)) % contexts / uses;
      if (numbers > 0 && numbers < gap) first = one, second = other, gap = numbers;
    }
  }
  use_up_numbers(32);
  MPI_Comm failing = make(first);
  int terms[2] = {0};
  if (failing != MPI_COMM_NULL)
    MPI_Allreduce(MPI_IN_PLACE, terms, rank == 0 && !getenv("CONTROL") ? 2 : 1, MPI_INT, MPI_SUM,
                  failing);
  use_up_numbers(gap - 1);
  for (int use = 0; use < uses; ++use) {
    MPI_Comm sound = make(second);
    if (sound == MPI_COMM_NULL) continue;
    if (MPI_Barrier(sound) != MPI_SUCCESS) printf("wrong: use %d at rank %d\n", use, rank);
    MPI_Comm_free(&sound);
  }
  puts("through");
  MPI_Finalize();
}
