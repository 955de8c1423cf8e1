// usage: wildcards FOLDER sender|receiver
// The receiver takes five messages from any source. The two meet only once there is a file "go".
#include "../../common/fabric/side.h"

enum { messages = 5 };

int main(int argc, char** argv) {
  long value = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  if (strcmp(argv[2], "sender") == 0) {
    meet("sender", "receiver");
    for (int index = 0; index < messages; ++index) {
      MUST(fi_tsend(endpoint, &value, sizeof value, NULL, 0, 1, &value));
      MUST(-next_completion(3000));
    }
    mark("sent");
    await("counted");
    return fi_close(&endpoint->fid);
  }
  mark("open");
  await("go");
  next_completion(100);
  meet("receiver", "sender");
  await("sent");
  printf("the receives ended with the errors");
  for (int index = 0; index < messages; ++index) {
    MUST(fi_trecv(endpoint, &value, sizeof value, NULL, FI_ADDR_UNSPEC, 1, 0, &value));
    printf(" %d", next_completion(2000));
  }
  puts("");
  mark("counted");
  return fi_close(&endpoint->fid);
}
