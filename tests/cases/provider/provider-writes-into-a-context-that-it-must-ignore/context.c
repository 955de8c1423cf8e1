// usage: context PROVIDER
// Posts a receive that asks for no completion, with the program's own counter as its context.
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(call) ((call) < 0 ? puts("failed: " #call), exit(2) : (void)0)

static struct fid_av* addresses;
static struct fid_cq* queue;
static struct fid_ep* endpoint;

static void open_endpoint(const char* provider, uint64_t mode, uint64_t send_flags,
                          uint64_t bind_flags) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  hints->caps = FI_TAGGED, hints->mode = mode, hints->ep_attr->type = FI_EP_RDM;
  hints->tx_attr->op_flags = send_flags, hints->fabric_attr->prov_name = strdup(provider);
  MUST(fi_getinfo(FI_VERSION(1, 17), "127.0.0.1", NULL, FI_SOURCE, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL)), MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_MAP}, &addresses, NULL));
  MUST(fi_cq_open(domain, &(struct fi_cq_attr){.wait_obj = FI_WAIT_UNSPEC}, &queue, NULL));
  MUST(fi_endpoint(domain, info, &endpoint, NULL)), MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV | bind_flags));
  MUST(fi_enable(endpoint));
}

int main(int argc, char** argv) {
  static long counter = 42;
  static char buffer[8];
  open_endpoint(argv[1], FI_CONTEXT, 0, FI_SELECTIVE_COMPLETION);
  MUST(fi_trecv(endpoint, buffer, sizeof buffer, NULL, FI_ADDR_UNSPEC, 0, 0, &counter));
  printf("%ld\n", counter);
  fi_close(&endpoint->fid);
}
