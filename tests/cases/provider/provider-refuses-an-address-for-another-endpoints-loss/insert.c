// usage: insert [control]
// The agent is killed. The program opens another endpoint on the same address vector, inserts its
// name and sends to it. The control closes the old endpoint first.
#include <orrery/orrery.h>

#include "../../common/fabric/party.h"

enum { rounds = 4 };

static pid_t find_agent(void) {
  orrery_endpoint* visitor;
  orrery_statistics counters;
  MUST(-(int)orrery_open(&visitor, NULL));
  MUST(-(int)orrery_endpoint_statistics(visitor, &counters, NULL));
  orrery_endpoint_free(visitor);
  return (pid_t)counters.agent_process;
}

// After the pause, the old endpoints look for a new agent only now and then.
static void lose_agent(void) {
  static int never;
  MUST(POST(fi_trecv(endpoint, &never, sizeof never, NULL, FI_ADDR_UNSPEC, 0, 0, &never)));
  MUST(kill(find_agent(), SIGKILL));
  MUST(outcome(20000) == FI_ENETDOWN ? 0 : -1);
  sleep(1);
}

static int reaches_itself(void) {
  char name[64];
  size_t length = sizeof name;
  fi_addr_t self;
  int sent = 7, received = 0;
  MUST(fi_getname(&endpoint->fid, name, &length));
  if (fi_av_insert(addresses, name, 1, &self, 0, NULL) != 1) return 0;
  MUST(POST(fi_trecv(endpoint, &received, sizeof received, NULL, self, 1, 0, &received)));
  MUST(POST(fi_tinject(endpoint, &sent, sizeof sent, self, 1)));
  return outcome(20000) == 0 && received == sent && fi_av_remove(addresses, &self, 1, 0) == 0;
}

int main(int argc, char** argv) {
  int failures = 0;
  open_all(FI_TAGGED | FI_DIRECTED_RECV);
  for (int round = 0; round < rounds; ++round) {
    lose_agent();
    if (argc > 1) MUST(fi_close(&endpoint->fid));
    open_endpoint();
    failures += !reaches_itself();
  }
  printf("%d of %d new endpoints could not insert and reach a live address\n", failures, rounds);
  return failures != 0;
}
