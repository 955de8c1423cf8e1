// One libfabric endpoint with its domain, address vector and queue. PROVIDER names another
// provider.
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(call) ((call) < 0 ? puts("failed: " #call), exit(2) : (void)0)

static struct fi_info* info;
static struct fid_domain* domain;
static struct fid_av* addresses;
static struct fid_cq* queue;
static struct fid_ep* endpoint;
static struct fi_cq_tagged_entry entry;

static void open_endpoint(void) {
  MUST(fi_endpoint(domain, info, &endpoint, NULL)), MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV)), MUST(fi_enable(endpoint));
}

static void open_all(uint64_t capabilities) {
  struct fi_info* hints = fi_allocinfo();
  struct fid_fabric* fabric;
  const char* other = getenv("PROVIDER");
  hints->caps = capabilities, hints->ep_attr->type = FI_EP_RDM;
  hints->fabric_attr->prov_name = strdup(other ? other : "orrery");
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  MUST(fi_getinfo(FI_VERSION(1, 17), other ? "127.0.0.1" : NULL, NULL, other ? FI_SOURCE : 0, hints,
                  &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL)), MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_TABLE}, &addresses, NULL));
  MUST(fi_cq_open(domain, &(struct fi_cq_attr){.format = FI_CQ_FORMAT_TAGGED}, &queue, NULL));
  open_endpoint();
}

static void tell_name(int pipe) {
  char name[64] = {0};
  size_t length = sizeof name;
  MUST(fi_getname(&endpoint->fid, name, &length)), MUST(write(pipe, name, sizeof name));
}

static fi_addr_t hear_name(int pipe) {
  char name[64];
  fi_addr_t peer;
  MUST(read(pipe, name, sizeof name)), MUST(fi_av_insert(addresses, name, 1, &peer, 0, NULL));
  return peer;
}

// 0 for a success, the error's number, or -1 if nothing came in time.
static int outcome(int milliseconds) {
  for (int waited = 0; waited < milliseconds; ++waited, usleep(1000)) {
    struct fi_cq_err_entry error = {0};
    const ssize_t count = fi_cq_read(queue, &entry, 1);
    if (count == 1) return 0;
    if (count == -FI_EAVAIL) return fi_cq_readerr(queue, &error, 0), error.err;
  }
  return -1;
}

// Repeats a post for as long as it says to try again.
#define POST(call)                                                    \
  ({                                                                  \
    ssize_t said;                                                     \
    while ((said = (call)) == -FI_EAGAIN) fi_cq_read(queue, NULL, 0); \
    said;                                                             \
  })
