// usage: writes FOLDER target|dies|lives
// The origin finishes ten writes with remote data while the target computes. The target then reads
// its queue.
#include "../../common/fabric/side.h"

enum { writes = 10 };

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  if (strcmp(argv[2], "target") != 0) {
    const uint64_t key = meet("origin", "target");
    for (int index = 0; index < writes; ++index) {
      MUST(fi_writedata(endpoint, &one, sizeof one, NULL, index, 0, index * sizeof one, key, &one));
      MUST(-next_completion(6000));
    }
    sleep(1);
    mark("written");
    if (strcmp(argv[2], "dies") == 0) raise(SIGKILL);
    await("counted");
    return fi_close(&endpoint->fid);
  }
  register_memory();
  meet("target", "origin");
  await("written");
  sleep(2);
  int landed = 0, successes = 0, errors = 0;
  for (int outcome; (outcome = next_completion(3000)) != FI_EAGAIN;)
    ++*(outcome ? &errors : &successes);
  for (int index = 0; index < writes; ++index) landed += memory[index];
  printf("%d writes succeeded and landed, and the target got %d completions and %d errors\n",
         landed, successes, errors);
  mark("counted");
}
