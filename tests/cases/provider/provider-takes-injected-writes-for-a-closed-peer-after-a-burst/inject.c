// usage: inject FOLDER receiver | inject FOLDER sender BURST
// The sender injects a burst of writes. Its peer closes, and it injects 100 more in two seconds.
#include "../../common/fabric/side.h"

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  register_memory();
  if (strcmp(argv[2], "receiver") == 0) {
    meet("receiver", "sender");
    await("sent");
    fi_close(&region->fid);
    fi_close(&endpoint->fid);
    mark("closed");
    return 0;
  }
  const uint64_t key = meet("sender", "receiver");
  for (int left = atoi(argv[3]); left > 0; --left)
    MUST(fi_inject_write(endpoint, &one, sizeof one, 0, 0, key));
  next_completion(500);
  mark("sent");
  await("closed");
  sleep(1);
  int accepted = 0;
  for (int round = 0; round < 100; ++round) {
    accepted += fi_inject_write(endpoint, &one, sizeof one, 0, 0, key) == 0;
    usleep(20000);
  }
  printf("%d of 100 injected writes were accepted\n", accepted);
}
