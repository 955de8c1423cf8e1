// usage: swap PROVIDER delivery|transmit
// Two processes each send 8 bytes, wait for that completion, and only then receive.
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
  char name[64] = {0}, text[8] = "hello";
  size_t length = sizeof name;
  int up[2], down[2];
  MUST(pipe(up)), MUST(pipe(down));
  const pid_t child = fork();
  alarm(30);
  open_endpoint(argv[1], 0, argv[2][0] == 'd' ? FI_DELIVERY_COMPLETE : FI_TRANSMIT_COMPLETE, 0);
  MUST(fi_getname(&endpoint->fid, name, &length));
  MUST(write(child ? down[1] : up[1], name, sizeof name));
  MUST(read(child ? up[0] : down[0], name, sizeof name));
  fi_addr_t peer;
  MUST(fi_av_insert(addresses, name, 1, &peer, 0, NULL) - 1);
  while (fi_tsend(endpoint, text, sizeof text, NULL, peer, 0, text) == -FI_EAGAIN)
    fi_cq_read(queue, NULL, 0);
  struct fi_cq_entry entry;
  const int sent = fi_cq_sread(queue, &entry, 1, NULL, 8000) == 1;
  if (!child && !sent) sleep(1);
  if (child) puts(sent ? "completed" : "waits");
  MUST(fi_trecv(endpoint, name, sizeof name, NULL, FI_ADDR_UNSPEC, 0, 0, name));
  fi_cq_sread(queue, &entry, 1, NULL, 2000);
  if (child) wait(NULL);
}
