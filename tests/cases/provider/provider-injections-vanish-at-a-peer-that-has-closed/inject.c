// usage: inject FOLDER sender|closes|dies
// The sender sends until an error tells it that its peer is gone. Then it injects ten messages.
#include "../../common/fabric/side.h"

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  if (strcmp(argv[2], "sender") != 0) {
    meet("receiver", "sender");
    await("sent");
    if (strcmp(argv[2], "dies") == 0) raise(SIGKILL);
    return fi_close(&endpoint->fid);
  }
  meet("sender", "receiver");
  int error = 0, accepted = 0;
  while (error == 0) {
    MUST(fi_tsend(endpoint, &one, sizeof one, NULL, 0, 0, &one));
    error = next_completion(6000);
    mark("sent");
    usleep(100000);
  }
  for (int round = 0; round < 10; ++round) {
    accepted +=
        fi_tinject(endpoint, &one, sizeof one, 0, 0) == 0 && next_completion(200) == FI_EAGAIN;
  }
  printf("%d of 10 injections were accepted after a send had failed with \"%s\"\n", accepted,
         fi_strerror(error));
  return fi_close(&endpoint->fid);
}
