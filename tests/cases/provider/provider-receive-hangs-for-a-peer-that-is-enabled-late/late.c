// usage: late [control]
// The agent of rank 1 is killed and replaced before either rank has inserted the other. Rank 0
// inserts rank 1's new name, sends to it, and posts a receive that names it. Only then does rank 1
// enable its endpoint, insert rank 0 and answer. In the control, it is enabled from the start.
#include <fcntl.h>
#include <orrery/orrery.h>

#include "../../common/fabric/party.h"

static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(1000);
}

static void publish(const char* file) {
  char draft[32];
  snprintf(draft, sizeof draft, "%s.draft", file);
  tell_name(creat(draft, 0600)), MUST(rename(draft, file));
}

static fi_addr_t insert(const char* file) {
  return await(file), hear_name(open(file, O_RDONLY));
}

static const char* describe(int failure) {
  return failure < 0 ? "nothing" : fi_strerror(failure);
}

static int send_to(fi_addr_t peer) {
  static int sent = 7;
  const struct fi_msg_tagged message = {.msg_iov = &(struct iovec){&sent, sizeof sent},
                                        .iov_count = 1,
                                        .addr = peer,
                                        .context = &sent};
  const int refusal = -POST(fi_tsendmsg(endpoint, &message, FI_COMPLETION));
  return refusal != 0 ? refusal : outcome(20000);
}

// The pause lets the new agent hear of the other rank's endpoint before this one attaches.
static void kill_behind_back(pid_t rank, pid_t agent) {
  kill(rank, SIGSTOP), kill(agent, SIGKILL), sleep(1), kill(rank, SIGCONT);
}

// An endpoint has a new name once it has attached again.
static void replace_agent(void) {
  orrery_endpoint* visitor;
  orrery_statistics counters;
  char former[64] = {0}, name[64] = {0};
  MUST(fi_getname(&endpoint->fid, former, &(size_t){sizeof former}));
  MUST(-(int)orrery_open(&visitor, NULL));
  MUST(-(int)orrery_endpoint_statistics(visitor, &counters, NULL));
  orrery_endpoint_free(visitor);
  if (fork() == 0) kill_behind_back(getppid(), (pid_t)counters.agent_process), _exit(0);
  do {
    usleep(1000), MUST(fi_getname(&endpoint->fid, name, &(size_t){sizeof name}));
  } while (memcmp(name, former, sizeof name) == 0);
  sleep(1);
}

static void ask(void) {
  static int received;
  publish("asker");
  const fi_addr_t peer = insert("answerer");
  printf("request: %s\n", describe(send_to(peer)));
  const int refusal =
      -POST(fi_trecv(endpoint, &received, sizeof received, NULL, peer, 0, 0, &received));
  publish("asked"), await("answered");
  printf("receive: %s\n", describe(refusal != 0 ? refusal : outcome(15000)));
  publish("done");
}

static void answer(int control) {
  MUST(fi_close(&endpoint->fid)), MUST(fi_endpoint(domain, info, &endpoint, NULL));
  MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV));
  if (control) MUST(fi_enable(endpoint));
  await("asker");
  replace_agent();
  publish("answerer"), await("asked");
  if (!control) MUST(fi_enable(endpoint));
  const fi_addr_t peer = insert("asker");
  printf("answer: %s\n", describe(send_to(peer)));
  publish("answered"), await("done");
}

int main(int argc, char** argv) {
  setlinebuf(stdout);
  open_all(FI_TAGGED | FI_DIRECTED_RECV);
  atoi(getenv("ORRERY_RANK")) == 0 ? ask() : answer(argc > 1);
}
