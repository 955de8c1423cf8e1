// An endpoint's peer dies, which a receive reports. The endpoint removes that address and inserts
// it again, as a program does to reconnect, unless there is an argument. Then it injects a message.
#include "../../common/fabric/selective_party.h"

int main(int argc, char** argv) {
  char name[64];
  size_t length = sizeof name;
  int ends[2];
  MUST(pipe(ends));
  const pid_t child = fork();
  alarm(20), open_all(FI_TAGGED);
  if (child == 0)
    for (tell_name(ends[1]);;) pause();
  fi_addr_t peer = hear_name(ends[0]);
  MUST(fi_av_lookup(addresses, peer, name, &length));
  MUST(fi_trecv(endpoint, &length, sizeof length, NULL, FI_ADDR_UNSPEC, 0, 0, name));
  kill(child, SIGKILL);
  if (outcome(5000) <= 0) return 2;
  if (argc == 1) {
    MUST(fi_av_remove(addresses, &peer, 1, 0));
    if (fi_av_insert(addresses, name, 1, &peer, 0, NULL) != 1) return puts("told"), 0;
  }
  puts(fi_tinject(endpoint, "x", 1, peer, 0) < 0 || outcome(6000) > 0
           ? "told"
           : "accepted, and no error came");
}
