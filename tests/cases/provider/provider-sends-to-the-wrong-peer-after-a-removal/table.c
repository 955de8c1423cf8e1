// Four processes are peers. This one inserts two into a table, removes the first, and inserts the
// other two without asking for their indices, which fi_av(3) fixes as the lowest unused ones: 0 and
// 2. It then sends to the last peer. The control removes nothing.
#include "../../common/fabric/selective_party.h"

int main(int argc, char** argv) {
  const int control = argc > 1;
  char names[4][64];
  alarm(20);
  for (int peer = 0; peer < 4; ++peer) {
    int ends[2];
    MUST(pipe(ends));
    if (fork() == 0) {
      char text[8];
      alarm(20);
      open_all(FI_MSG), tell_name(ends[1]);
      MUST(POST(fi_recv(endpoint, text, sizeof text, NULL, FI_ADDR_UNSPEC, text)));
      if (outcome(3000) == 0) printf("peer %d got it\n", peer), fflush(stdout), outcome(300);
      _exit(0);
    }
    MUST(read(ends[0], names[peer], sizeof names[peer]));
  }
  open_all(FI_MSG);
  fi_addr_t first;
  MUST(fi_av_insert(addresses, names[0], 1, &first, 0, NULL));
  MUST(fi_av_insert(addresses, names[1], 1, NULL, 0, NULL));
  if (!control) MUST(fi_av_remove(addresses, &first, 1, 0));
  MUST(fi_av_insert(addresses, names[2], 1, NULL, 0, NULL));
  MUST(fi_av_insert(addresses, names[3], 1, NULL, 0, NULL));
  const ssize_t posted = POST(fi_send(endpoint, "hello", 6, NULL, control ? 3 : 2, &first));
  printf("send: %s\n", fi_strerror(posted < 0 ? -posted : outcome(3000)));
  while (wait(NULL) > 0) {
  }
}
