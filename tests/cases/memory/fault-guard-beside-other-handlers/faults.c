/* Posts a bad buffer, which must give an error, and then crashes on that buffer itself. */
#include <orrery/orrery.h>
#include <stdio.h>
#include <sys/mman.h>

#ifdef WITH_MPI
#include <mpi.h>
#endif

void post_and_crash(void) {
  orrery_endpoint* job = NULL;
  if (orrery_join(&job, NULL) != ORRERY_OK) return;
  const orrery_group* world = orrery_world(job);
  char* bad = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const orrery_cause sent = orrery_finish(orrery_send(world, 0, 1, bad, 100, NULL), NULL, NULL);
  const orrery_cause got = orrery_finish(orrery_receive(world, 0, 1, 0, bad, 100), NULL, NULL);
  if (sent == ORRERY_BAD_BUFFER && got == ORRERY_BAD_BUFFER) puts("both were refused");
  fflush(stdout);
  *(volatile char*)bad = 1;
}

#ifndef WITH_FORTRAN
int main(void) {
#ifdef WITH_MPI
  MPI_Init(NULL, NULL);
#endif
  post_and_crash();
  return 0;
}
#endif
