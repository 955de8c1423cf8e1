// usage: writes FOLDER target|origin
// The target opens its endpoint and waits for the fault to pass. Only then do the two meet. The
// origin sends a message and makes three writes with remote data.
#include "../../common/fabric/side.h"

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  if (strcmp(argv[2], "origin") == 0) {
    const uint64_t key = meet("origin", "target");
    MUST(fi_tsend(endpoint, &one, sizeof one, NULL, 0, 0, &one));
    MUST(-next_completion(6000));
    for (int index = 0; index < 3; ++index) {
      MUST(fi_writedata(endpoint, &one, sizeof one, NULL, index, 0, index * sizeof one, key, &one));
      MUST(-next_completion(6000));
    }
    mark("written");
    await("counted");
    return fi_close(&endpoint->fid);
  }
  mark("opened");
  await("go");
  register_memory();
  meet("target", "origin");
  await("written");
  MUST(fi_trecv(endpoint, &one, sizeof one, NULL, FI_ADDR_UNSPEC, 0, 0, &one));
  int entries = 0;
  while (entries < 4 && next_completion(6000) != FI_EAGAIN) ++entries;
  printf("%ld writes landed, and the target got %d of 4 entries\n",
         memory[0] + memory[1] + memory[2], entries);
  mark("counted");
}
