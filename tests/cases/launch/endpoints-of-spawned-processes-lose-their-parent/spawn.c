// Two MPI processes trade their endpoints' addresses, and send one message over Orrery.
// A world of one spawns the other.
#include <mpi.h>
#include <orrery/orrery.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Comm other, both = MPI_COMM_WORLD;
  int size, rank, value = 42;
  MPI_Init(&argc, &argv);
  MPI_Comm_size(both, &size);
  if (size == 1) {
    MPI_Comm_get_parent(&other);
    const int is_child = other != MPI_COMM_NULL;
    if (!is_child)
      MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, both, &other,
                     MPI_ERRCODES_IGNORE);
    MPI_Intercomm_merge(other, is_child, &both);
  }
  MPI_Comm_rank(both, &rank);

  orrery_endpoint* endpoint;
  orrery_group* group;
  orrery_error error;
  orrery_completion completion;
  if (orrery_open(&endpoint, &error)) return 3;
  orrery_address own = orrery_endpoint_address(endpoint), addresses[2];
  MPI_Allgather(&own, sizeof own, MPI_BYTE, addresses, sizeof own, MPI_BYTE, both);
  if (orrery_group_create(endpoint, 10, addresses, 2, &group, &error)) return 3;
  orrery_request* request = rank == 0 ? orrery_send(group, 1, 1, &value, sizeof value, 0)
                                      : orrery_receive(group, 0, 1, 0, &value, sizeof value);
  const orrery_cause cause = orrery_wait(request, 10000000000, &completion, &error);
  printf("process %d: %s\n", rank, cause ? orrery_cause_name(cause) : "success");
  MPI_Barrier(both);
  orrery_endpoint_free(endpoint);
  return MPI_Finalize();
}
