// An endpoint has two peers. The first dies, and a wildcard fails for that. Later the second dies.
// One more send to the first fails, unless there is an argument. Then it posts a wildcard.
#include "../../common/fabric/selective_party.h"

int main(int argc, char** argv) {
  pid_t children[2];
  fi_addr_t peers[2];
  char buffer[8];
  int ends[2][2];
  for (int i = 0; i < 2; ++i) {
    MUST(pipe(ends[i]));
    if ((children[i] = fork()) != 0) continue;
    alarm(25), open_all(FI_TAGGED), tell_name(ends[i][1]);
    for (;;) pause();
  }
  alarm(25), open_all(FI_TAGGED);
  for (int i = 0; i < 2; ++i) peers[i] = hear_name(ends[i][0]);
  MUST(fi_trecv(endpoint, buffer, sizeof buffer, NULL, FI_ADDR_UNSPEC, 0, 0, buffer));
  kill(children[0], SIGKILL);
  if (outcome(5000) > 0) puts("told of the first loss");
  kill(children[1], SIGKILL), sleep(1);
  if (argc == 1 && (fi_tsend(endpoint, "x", 1, NULL, peers[0], 0, buffer) < 0 || outcome(5000) > 0))
    puts("a send to the first fails, as it must");
  MUST(fi_trecv(endpoint, buffer, sizeof buffer, NULL, FI_ADDR_UNSPEC, 0, 0, buffer));
  puts(outcome(8000) > 0 ? "told of the second loss" : "never told of the second loss");
}
