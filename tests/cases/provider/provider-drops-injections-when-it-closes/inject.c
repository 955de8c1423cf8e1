// A child injects and closes its endpoint at once, and its parent counts what has arrived. The
// messages exceed the budget for unexpected payload. With "mutual" both send, and neither receives.
#include "../../common/fabric/party.h"

enum { count = 4000, length = 4096 };
static uint64_t data[length / 8] = {1}, words[count][length / 8];
static const char* kind;

static int is(const char* name) {
  return strcmp(kind, name) == 0;
}

static ssize_t inject(fi_addr_t peer, uint64_t key, int index) {
  if (is("atomics")) return fi_inject_atomic(endpoint, data, 1, peer, 0, key, FI_UINT64, FI_SUM);
  if (is("writes")) return fi_inject_write(endpoint, data, length, peer, length * index, key);
  if (is("sends")) return fi_inject(endpoint, data, length, peer);
  const struct iovec part = {data, length};
  const struct fi_msg message = {.msg_iov = &part, .iov_count = 1, .addr = peer, .context = data};
  return fi_sendmsg(endpoint, &message, FI_INJECT);
}

static void inject_all(fi_addr_t peer, uint64_t key) {
  for (int index = 0; index < count; ++index) MUST(POST(inject(peer, key, index)));
}

static int receive_all(void) {
  static char buffers[count][length];
  int arrived = 0;
  for (int index = 0; index < count; ++index)
    MUST(POST(fi_recv(endpoint, buffers[index], length, NULL, FI_ADDR_UNSPEC, buffers[index])));
  while (arrived < count && outcome(20000) == 0) ++arrived;
  return arrived;
}

int main(int argc, char** argv) {
  int down[2], up[2], status;
  uint64_t key, arrived = 0;
  struct fid_mr* region;
  char word = 0;
  kind = argv[1];
  MUST(pipe(down)), MUST(pipe(up));
  const pid_t child = fork();
  const int in = child == 0 ? down[0] : up[0], out = child == 0 ? up[1] : down[1];
  alarm(80), open_all(FI_MSG | FI_RMA | FI_ATOMIC);
  MUST(fi_mr_reg(domain, words, sizeof words, FI_REMOTE_WRITE, 0, 0, 0, &region, NULL));
  key = fi_mr_key(region);
  tell_name(out), MUST(write(out, &key, sizeof key));
  const fi_addr_t peer = hear_name(in);
  MUST(read(in, &key, sizeof key));

  if (child == 0 || is("mutual")) inject_all(peer, key);
  if (child == 0 || is("mutual")) MUST(write(out, &word, 1));
  if (child != 0 || is("mutual")) MUST(read(in, &word, 1));
  if (child == 0 || is("mutual")) MUST(fi_close(&endpoint->fid));
  if (child == 0) return 0;

  if (strstr(kind, "sends")) arrived = receive_all();
  MUST(waitpid(child, &status, 0));
  if (is("mutual")) return puts("closed"), status != 0;
  for (int index = 0; index < count; ++index) arrived += words[index][0];
  printf("%lu of %d arrived\n", arrived, count);
  return arrived != count || status != 0;
}
