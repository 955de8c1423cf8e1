// A peer registers one counter for remote writes, and one for remote reads. This process adds to
// the first and stores in it with fi_atomic, which fetches nothing, and reads the second with
// FI_ATOMIC_READ.
#include "../../common/fabric/selective_party.h"

int main(int argc, char** argv) {
  const uint64_t more = argc > 1 ? FI_REMOTE_READ | FI_REMOTE_WRITE : 0;
  uint64_t keys[2], one = 1, found = 0;
  int ends[2];
  MUST(pipe(ends));
  const pid_t child = fork();
  alarm(20);
  open_all(FI_MSG | FI_RMA | FI_ATOMIC);
  if (child == 0) {
    static uint64_t counters[2] = {0, 42};
    struct fid_mr* region;
    for (int i = 0; i < 2; ++i) {
      MUST(fi_mr_reg(domain, &counters[i], 8, more | (i ? FI_REMOTE_READ : FI_REMOTE_WRITE), 0,
                     i + 1, 0, &region, NULL));
      keys[i] = fi_mr_key(region);
    }
    tell_name(ends[1]), MUST(write(ends[1], keys, sizeof keys));
    for (;;) outcome(1000);
  }
  const fi_addr_t peer = hear_name(ends[0]);
  MUST(read(ends[0], keys, sizeof keys));
  MUST(POST(fi_atomic(endpoint, &one, 1, NULL, peer, 0, keys[0], FI_UINT64, FI_SUM, &one)));
  printf("sum: %s\n", fi_strerror(outcome(3000)));
  MUST(
      POST(fi_atomic(endpoint, &one, 1, NULL, peer, 0, keys[0], FI_UINT64, FI_ATOMIC_WRITE, &one)));
  printf("write: %s\n", fi_strerror(outcome(3000)));
  MUST(POST(fi_fetch_atomic(endpoint, &one, 1, NULL, &found, NULL, peer, 0, keys[1], FI_UINT64,
                            FI_ATOMIC_READ, &one)));
  printf("read: %s\n", fi_strerror(outcome(3000)));
  kill(child, SIGKILL);
}
