// usage: case VICTIM [control]
// The ranks broadcast in turn, and the victim is killed. Each survivor prints whom its error names,
// and leaves.
#include <orrery/orrery.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  orrery_endpoint* job;
  orrery_error error;
  if (orrery_join(&job, &error)) return 2;
  const orrery_group* world = orrery_world(job);
  for (long round = 0, value = 0;; ++round) {
    if (orrery_rank(world) == atoi(argv[1]) && round == 5) raise(SIGKILL);
    if (orrery_broadcast(world, round % orrery_size(world), &value, sizeof value, &error)) break;
  }
  printf("%d: %s\n", error.peer, error.message), fflush(stdout);
  if (argc > 2) usleep(500000);
  orrery_endpoint_free(job);
}
