// usage: wildcard messages | everything
// A libfabric endpoint's only peer is killed. The endpoint polls its queue, and then posts a
// receive from any source.
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(call) ((call) < 0 ? puts("failed: " #call), exit(2) : (void)0)

static struct fid_av* addresses;
static struct fid_cq* queue;
static struct fid_ep* endpoint;

static void open_endpoint(uint64_t capabilities) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  hints->caps = capabilities, hints->fabric_attr->prov_name = strdup("orrery"),
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  MUST(fi_getinfo(FI_VERSION(1, 17), NULL, NULL, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL)), MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_MAP}, &addresses, NULL));
  MUST(fi_cq_open(domain,
                  &(struct fi_cq_attr){.format = FI_CQ_FORMAT_TAGGED, .wait_obj = FI_WAIT_UNSPEC},
                  &queue, NULL));
  MUST(fi_endpoint(domain, info, &endpoint, NULL)), MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV)), MUST(fi_enable(endpoint));
}

static int fails_within(int milliseconds) {
  struct fi_cq_tagged_entry entry;
  return fi_cq_sread(queue, &entry, 1, NULL, milliseconds) == -FI_EAVAIL;
}

int main(int argc, char** argv) {
  char name[64], buffer[8];
  size_t length = sizeof name;
  int ends[2];
  MUST(pipe(ends));
  const pid_t peer = fork();
  alarm(30);
  open_endpoint(FI_TAGGED | (strcmp(argv[1], "everything") == 0 ? FI_RMA : 0));
  if (peer == 0) {
    MUST(fi_getname(&endpoint->fid, name, &length)), MUST(write(ends[1], name, length));
    for (;;) pause();
  }
  MUST(read(ends[0], name, length)), MUST(fi_av_insert(addresses, name, 1, NULL, 0, NULL));
  kill(peer, SIGKILL), waitpid(peer, NULL, 0);
  if (fails_within(1500)) return puts("told"), 0;
  MUST(fi_trecv(endpoint, buffer, sizeof buffer, NULL, FI_ADDR_UNSPEC, 0, 0, buffer));
  puts(fails_within(8000) ? "told" : "never told");
}
