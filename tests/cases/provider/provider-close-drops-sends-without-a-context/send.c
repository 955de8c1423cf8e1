// usage: send FOLDER receiver|sender
// The queue is selective. The sender makes many sends without a completion and a last one with it,
// waits for that, and closes. The receiver computes for 2 s first, unless this is the control.
#include "../../common/fabric/selective_side.h"

enum { count = 2000, words = 1024 };
static long values[count][words];

int main(int argc, char** argv) {
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  if (strcmp(argv[2], "receiver") == 0) {
    meet("receiver", "sender");
    if (!getenv("CONTROL")) mark("go"), sleep(2);
    for (int i = 0; i < count; ++i) {
      struct fi_msg_tagged next = {.msg_iov = &(struct iovec){values[i], sizeof *values},
                                   .iov_count = 1,
                                   .addr = FI_ADDR_UNSPEC,
                                   .context = values[i]};
      if (fi_trecvmsg(endpoint, &next, FI_COMPLETION) != 0) break;
    }
    mark("go");
    int right = 0;
    for (int i = 0; i < count && next_completion(10000) != FI_EAGAIN;) ++i;
    for (int i = 0; i < count; ++i) right += values[i][0] == i + 1;
    printf("%d of %d arrived\n", right, count);
    return 0;
  }
  meet("sender", "receiver");
  await("go");
  for (int i = 0; i < count; ++i) {
    values[i][0] = i + 1;
    MUST(fi_tsend(endpoint, values[i], sizeof *values, NULL, 0, 0, NULL));
  }
  struct fi_msg_tagged last = {.tag = 1, .context = values};
  MUST(fi_tsendmsg(endpoint, &last, FI_COMPLETION | FI_DELIVERY_COMPLETE));
  const int outcome = next_completion(10000);
  fprintf(stderr, "the last send gave %d, and fi_close %d\n", outcome, fi_close(&endpoint->fid));
}
