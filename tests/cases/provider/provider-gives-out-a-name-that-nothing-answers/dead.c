// usage: dead [control]
// An endpoint inserts an address. Its agent is killed, and another program starts a new one, which
// has no ledger. A new peer on another host gets the endpoint's name, and each sends to the other.
// In the control, the endpoint has inserted nothing before the agent is killed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <orrery/orrery.h>
#include <sched.h>

#include "../../common/fabric/party.h"

// This starts an agent if there is none, and keeps it alive.
static pid_t visit_agent(void) {
  orrery_endpoint* visitor;
  orrery_statistics counters;
  MUST(-(int)orrery_open(&visitor, NULL));
  MUST(-(int)orrery_endpoint_statistics(visitor, &counters, NULL));
  return (pid_t)counters.agent_process;
}

static void replace_agent(void) {
  static int never;
  MUST(POST(fi_trecv(endpoint, &never, sizeof never, NULL, FI_ADDR_UNSPEC, 0, 0, &never)));
  MUST(kill(visit_agent(), SIGKILL));
  MUST(outcome(20000) == FI_ENETDOWN ? 0 : -1);
  visit_agent();
}

// An endpoint has a new name once it has attached again. Returns the error if it gives none.
static int await_new_name(const char* former) {
  char name[64] = {0};
  int refusal;
  do {
    usleep(1000), refusal = -fi_getname(&endpoint->fid, name, &(size_t){sizeof name});
  } while (refusal == 0 && memcmp(name, former, sizeof name) == 0);
  return refusal;
}

// Returns whether the receive neither finished nor failed.
static int exchange(const char* who, fi_addr_t peer) {
  static int sent = 7, received;
  ssize_t failure = -POST(fi_trecv(endpoint, &received, sizeof received, NULL, peer, 1, 0, &sent));
  if (failure == 0) failure = -POST(fi_tinject(endpoint, &sent, sizeof sent, peer, 1));
  if (failure == 0) failure = outcome(20000);
  printf("%s: %s. ", who, failure < 0 ? "nothing came" : fi_strerror(failure)), fflush(stdout);
  return failure < 0;
}

static int be_peer(int in, int out) {
  if (read(in, &(char){0}, 1) != 1) return 0;
  MUST(setns(open(getenv("OTHER_HOST"), O_RDONLY), CLONE_NEWNET));
  open_all(FI_TAGGED | FI_DIRECTED_RECV);
  tell_name(out);
  const int hung = exchange("The peer", hear_name(in));
  MUST(write(out, "", 1)), MUST(read(in, &(char){0}, 1));
  return hung;
}

int main(int argc, char** argv) {
  int down[2], up[2], status;
  MUST(pipe2(down, O_CLOEXEC)), MUST(pipe2(up, O_CLOEXEC));
  if (fork() == 0) return close(down[1]), be_peer(down[0], up[1]);
  close(up[1]);

  open_all(FI_TAGGED | FI_DIRECTED_RECV);
  char former[64] = {0};
  MUST(fi_getname(&endpoint->fid, former, &(size_t){sizeof former}));
  if (argc == 1) MUST(fi_av_insert(addresses, former, 1, NULL, 0, NULL) - 1);
  replace_agent();
  const int refusal = await_new_name(former);
  if (refusal != 0) {
    printf("fi_getname: %s.", fi_strerror(refusal));
    return argc > 1 || refusal != FI_ENETDOWN;
  }

  MUST(write(down[1], "", 1));
  const fi_addr_t peer = hear_name(up[0]);
  tell_name(down[1]);
  const int hung = exchange("The endpoint", peer);
  MUST(read(up[0], &(char){0}, 1)), close(down[1]), MUST(wait(&status));
  return hung || status != 0;
}
