// A threaded program without MPI, which asks hwloc how many cores there are.
#include <hwloc.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void* work(void* unused) {
  sleep(2);
  return unused;
}

int main(void) {
  hwloc_topology_t topology;
  pthread_t worker;
  if (hwloc_topology_init(&topology) || hwloc_topology_load(topology)) return 3;
  if (pthread_create(&worker, NULL, work, NULL) || pthread_join(worker, NULL)) return 3;
  puts("solved");
}
