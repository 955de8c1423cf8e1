// Rank 0 adds to its neighbour's shared window, and fetches. It is run one instruction at a time
// from its first store into the second page on. Then it is run so as the target of a record of its
// own.
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>
#include <x86intrin.h>

enum { trap_flag = 1 << 8, page = 4096, count = 150, in_second_page = 7 };

static char* second_page;

static void count_step(int signal) {
  static long steps;
  if (++steps == 1000000) _exit(write(STDOUT_FILENO, "stuck\n", 6) + signal);
}

static void begin_steps(int signal, siginfo_t* info, void* context) {
  if (mprotect(second_page, page, PROT_READ | PROT_WRITE) != 0) _exit(signal + info->si_code);
  if (!getenv("CONTROL")) ((ucontext_t*)context)->uc_mcontext.gregs[REG_EFL] |= trap_flag;
}

int main(int argc, char** argv) {
  int rank, unit, mistakes = 0;
  long *own, *part, terms[count], before[count];
  MPI_Aint size;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate_shared(3 * page, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &own, &window);
  MPI_Win_shared_query(window, 1, &size, &unit, &part);
  second_page = (char*)(((uintptr_t)part / page + 2) * page);
  long* values = (long*)second_page + in_second_page - count;
  MPI_Win_lock_all(0, window);
  if (rank == 0) {
    for (int each = 0; each < count; ++each) values[each] = 1000 * each, terms[each] = each + 1;
    signal(SIGTRAP, count_step);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = begin_steps, .sa_flags = SA_SIGINFO},
              NULL);
    mprotect(second_page, page, PROT_READ);
    MPI_Get_accumulate(terms, count, MPI_LONG, before, count, MPI_LONG, 1, values - part, count,
                       MPI_LONG, MPI_SUM, window);
    __writeeflags(__readeflags() & ~trap_flag);
    MPI_Win_flush(1, window);
    for (int each = 0; each < count; ++each)
      mistakes += before[each] != 1000 * each || values[each] != 1001 * each + 1;

    *own = 5;
    if (!getenv("CONTROL")) __writeeflags(__readeflags() | trap_flag);
    MPI_Accumulate(terms, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, window);
    MPI_Win_flush(0, window);
    __writeeflags(__readeflags() & ~trap_flag);
    puts(mistakes == 0 && *own == 6 ? "through" : "wrong");
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
