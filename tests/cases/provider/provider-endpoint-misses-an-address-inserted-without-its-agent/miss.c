// usage: miss [control]
// The agent is killed. The program opens another endpoint on the same address vector, and inserts
// a new peer before the old endpoint has attached to the new agent. The control inserts it after.
// The old endpoint and the peer then each send to the other. The peer has an agent of its own.
#define _GNU_SOURCE
#include <fcntl.h>
#include <orrery/orrery.h>
#include <sched.h>

#include "../../common/fabric/party.h"

static pid_t find_agent(void) {
  orrery_endpoint* visitor;
  orrery_statistics counters;
  MUST(-(int)orrery_open(&visitor, NULL));
  MUST(-(int)orrery_endpoint_statistics(visitor, &counters, NULL));
  orrery_endpoint_free(visitor);
  return (pid_t)counters.agent_process;
}

// After the pause, the old endpoint looks for a new agent only now and then.
static void lose_agent(void) {
  static int never;
  MUST(POST(fi_trecv(endpoint, &never, sizeof never, NULL, FI_ADDR_UNSPEC, 0, 0, &never)));
  MUST(kill(find_agent(), SIGKILL));
  MUST(outcome(20000) == FI_ENETDOWN ? 0 : -1);
  sleep(1);
}

// An endpoint has a new name once it has attached again.
static void await_new_name(struct fid_ep* old, const char* former) {
  char name[64] = {0};
  size_t length = sizeof name;
  do {
    usleep(1000), MUST(fi_getname(&old->fid, name, &length));
  } while (memcmp(name, former, length) == 0);
}

// The old endpoint loses every peer that its new agent knows of, so a loss is a right answer too.
static int exchange(const char* who, fi_addr_t peer) {
  static int sent = 7, received;
  ssize_t failure = -POST(fi_trecv(endpoint, &received, sizeof received, NULL, peer, 1, 0, &sent));
  if (failure == 0) failure = -POST(fi_tinject(endpoint, &sent, sizeof sent, peer, 1));
  if (failure == 0) failure = outcome(20000);
  printf("%s: %s. ", who, failure < 0 ? "nothing came" : fi_strerror(failure)), fflush(stdout);
  return failure == 0 ? received != sent : failure < 0 || failure == FI_EINVAL;
}

static int be_peer(int in, int out) {
  MUST(setns(open(getenv("OTHER_HOST"), O_RDONLY), CLONE_NEWNET));
  open_all(FI_TAGGED | FI_DIRECTED_RECV);
  tell_name(out);
  const int failed = exchange("The peer", hear_name(in));
  MUST(write(out, "", 1)), MUST(read(in, &(char){0}, 1));
  return failed;
}

int main(int argc, char** argv) {
  int down[2], up[2], status;
  MUST(pipe2(down, O_CLOEXEC)), MUST(pipe2(up, O_CLOEXEC));
  if (fork() == 0) return close(down[1]), be_peer(down[0], up[1]);
  close(up[1]);

  open_all(FI_TAGGED | FI_DIRECTED_RECV);
  struct fid_ep* const old = endpoint;
  char former[64] = {0};
  MUST(fi_getname(&old->fid, former, &(size_t){sizeof former}));
  lose_agent();
  open_endpoint();
  if (argc > 1) await_new_name(old, former);
  const fi_addr_t peer = hear_name(up[0]);
  MUST(peer == FI_ADDR_NOTAVAIL ? -1 : 0);
  await_new_name(old, former);

  endpoint = old;
  tell_name(down[1]);
  const int failed = exchange("The old endpoint", peer);
  MUST(read(up[0], &(char){0}, 1)), close(down[1]), MUST(wait(&status));
  return failed || status != 0;
}
