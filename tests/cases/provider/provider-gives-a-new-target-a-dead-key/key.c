// usage: key FOLDER target|origin
// The target registers its memory, waits for the fault to pass, and opens its first endpoint. The
// origin writes with the key that the target gives out after that.
#include "../../common/fabric/side.h"

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  if (strcmp(argv[2], "origin") == 0) {
    open_endpoint();
    const uint64_t key = meet("origin", "target");
    MUST(fi_write(endpoint, &one, sizeof one, NULL, 0, 0, key, &one));
    printf("the write gave: %s\n", fi_strerror(next_completion(6000)));
    mark("written");
  } else {
    register_memory();
    mark("registered");
    await("go");
    open_endpoint();
    meet("target", "origin");
    await("written");
  }
  return fi_close(&endpoint->fid);
}
