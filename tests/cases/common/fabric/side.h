// One libfabric endpoint with a domain, a queue and a region of its own.
#define _GNU_SOURCE
#include <rdma/fi_cm.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define MUST(call) ((call) < 0 ? puts("failed: " #call), exit(2) : (void)0)

static struct fi_info* info;
static struct fid_domain* domain;
static struct fid_av* addresses;
static struct fid_cq* queue;
static struct fid_ep* endpoint;
static struct fid_mr* region;
static long memory[16];

static void open_domain(void) {
  struct fi_info* hints = fi_allocinfo();
  struct fid_fabric* fabric;
  setvbuf(stdout, NULL, _IOLBF, 0);
  hints->caps = FI_TAGGED | FI_RMA;
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  hints->tx_attr->op_flags = FI_DELIVERY_COMPLETE;
  hints->fabric_attr->prov_name = strdup("orrery");
  MUST(fi_getinfo(FI_VERSION(1, 17), NULL, NULL, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL));
  MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_TABLE}, &addresses, NULL));
  struct fi_cq_attr form = {.format = FI_CQ_FORMAT_DATA, .wait_obj = FI_WAIT_UNSPEC};
  MUST(fi_cq_open(domain, &form, &queue, NULL));
}

static void open_endpoint(void) {
  MUST(fi_endpoint(domain, info, &endpoint, NULL));
  MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV));
  MUST(fi_enable(endpoint));
}

static void register_memory(void) {
  MUST(fi_mr_reg(domain, memory, sizeof memory, FI_REMOTE_WRITE, 0, 0, 0, &region, NULL));
}

static void mark(const char* file) {
  fclose(fopen(file, "w"));
}

static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(10000);
}

// Trades names and keys through files. The other side gets the index 0. Returns its key.
static uint64_t meet(const char* own, const char* other) {
  struct {
    char name[64];
    uint64_t key;
  } card = {.key = region ? fi_mr_key(region) : 0};
  size_t length = sizeof card.name;
  MUST(fi_getname(&endpoint->fid, card.name, &length));
  FILE* file = fopen(own, "w");
  fwrite(&card, sizeof card, 1, file), fclose(file);
  await(other);
  file = fopen(other, "r");
  while (fread(&card, sizeof card, 1, file) != 1) rewind(file);
  fclose(file);
  MUST(fi_av_insert(addresses, card.name, 1, NULL, 0, NULL) - 1);
  return card.key;
}

// 0 for a success, FI_EAGAIN if nothing comes in time, and otherwise the entry's error.
static int next_completion(int milliseconds) {
  struct fi_cq_err_entry entry = {0};
  const ssize_t count = fi_cq_sread(queue, &entry, 1, NULL, milliseconds);
  if (count == -FI_EAVAIL) fi_cq_readerr(queue, &entry, 0);
  return count == -FI_EAGAIN ? FI_EAGAIN : entry.err;
}
