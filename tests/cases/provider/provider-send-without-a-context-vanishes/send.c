// usage: send FOLDER receiver|null|context
// The queue is bound with FI_SELECTIVE_COMPLETION, and the default flags have FI_DELIVERY_COMPLETE.
// So only failures give entries.
#include "../../common/fabric/selective_side.h"

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  if (strcmp(argv[2], "receiver") == 0) {
    meet("receiver", "sender");
    await("done");
    return 0;
  }
  meet("sender", "receiver");
  struct fi_msg_tagged first = {
      .msg_iov = &(struct iovec){&one, sizeof one}, .iov_count = 1, .context = &one};
  MUST(fi_tsendmsg(endpoint, &first, FI_COMPLETION));
  if (next_completion(5000) != 0) return 2;
  mark("linked");
  await("cut");
  for (int round = 0; round < 10; ++round)
    MUST(fi_tsend(endpoint, &one, sizeof one, NULL, 0, 0,
                  strcmp(argv[2], "null") == 0 ? NULL : &one));
  int errors = 0;
  while (errors < 10 && next_completion(8000) != FI_EAGAIN) ++errors;
  printf("%d of 10 sends across the cut gave an error entry, and fi_close gave %d\n", errors,
         fi_close(&endpoint->fid));
  mark("done");
}
