// A server closes its endpoint, which has a message that it never received, and opens another in
// the same domain. It keeps its registered memory meanwhile, unless there is an argument.
#include "../../common/fabric/selective_party.h"

int main(int argc, char** argv) {
  char text[32] = "", step;
  int up[2], down[2];
  MUST(pipe(up)), MUST(pipe(down));
  const pid_t child = fork();
  alarm(25);
  open_all(FI_TAGGED | FI_RMA | FI_DIRECTED_RECV);
  if (child == 0) {
    static char memory[4096];
    struct fid_mr* region;
    MUST(fi_mr_reg(domain, memory, sizeof memory, FI_REMOTE_READ, 0, 1, 0, &region, NULL));
    tell_name(up[1]);
    outcome(700);
    if (argc > 1) MUST(fi_close(&region->fid));
    MUST(fi_close(&endpoint->fid));
    MUST(write(up[1], "c", 1)), MUST(read(down[0], &step, 1));
    open_endpoint();
    tell_name(up[1]);
    MUST(fi_trecv(endpoint, text, sizeof text, NULL, FI_ADDR_UNSPEC, 0, 0, text));
    if (outcome(3000) == 0) printf("the new endpoint received: %s\n", text);
    return outcome(300), 0;
  }
  const fi_addr_t old = hear_name(up[0]);
  MUST(POST(fi_tsend(endpoint, "for the old", 12, NULL, old, 0, text))), outcome(3000);
  MUST(read(up[0], &step, 1));
  if (!getenv("PROVIDER")) {
    MUST(fi_tsend(endpoint, "after the close", 16, NULL, old, 0, text));
    printf("a send to the closed endpoint: %s\n", fi_strerror(outcome(3000)));
    MUST(fi_trecv(endpoint, text, sizeof text, NULL, old, 0, 0, text));
    const int error = outcome(6000);
    printf("a receive from it: %s\n", error < 0 ? "still waits after 6 s" : fi_strerror(error));
  }
  fflush(stdout), MUST(write(down[1], "o", 1));
  const fi_addr_t new = hear_name(up[0]);
  MUST(POST(fi_tsend(endpoint, "for the new", 12, NULL, new, 0, text))), outcome(1000);
  waitpid(child, NULL, 0);
}
