// usage: talk FOLDER send|receive
// Opens an endpoint, and waits for the file FOLDER/go. The sender then sends one message to the
// receiver, who takes it from any source, and asks again after an error. Both stay until killed.
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define MUST(call) ((call) < 0 ? puts("failed: " #call), exit(2) : (void)0)

static struct fid_av* addresses;
static struct fid_cq* queue;
static struct fid_ep* endpoint;

static void open_endpoint(void) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  hints->caps = FI_TAGGED, hints->fabric_attr->prov_name = strdup("orrery");
  MUST(fi_getinfo(FI_VERSION(1, 17), NULL, NULL, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL)), MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_MAP}, &addresses, NULL));
  MUST(fi_cq_open(domain, &(struct fi_cq_attr){.wait_obj = FI_WAIT_UNSPEC}, &queue, NULL));
  MUST(fi_endpoint(domain, info, &endpoint, NULL)), MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV)), MUST(fi_enable(endpoint));
}

/// Prints the outcome, and says whether it was an error.
static int fails(void) {
  struct fi_cq_err_entry entry = {0};
  const ssize_t count = fi_cq_sread(queue, &entry, 1, NULL, 10000);
  if (count != -FI_EAVAIL) return puts(count == 1 ? "success" : "nothing"), 0;
  fi_cq_readerr(queue, &entry, 0);
  return puts(fi_cq_strerror(queue, entry.prov_errno, NULL, NULL, 0)), 1;
}

int main(int argc, char** argv) {
  char name[64], text[8] = "hello";
  size_t length = sizeof name;
  const int sends = strcmp(argv[2], "send") == 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MUST(chdir(argv[1]));
  open_endpoint();
  MUST(fi_getname(&endpoint->fid, name, &length));
  FILE* file = fopen(sends ? "sender" : "receiver", "w");
  fwrite(name, length, 1, file), fclose(file);
  while (access("go", F_OK) != 0) usleep(10000);
  fi_addr_t peer;
  if (sends) {
    fread(name, length, 1, fopen("receiver", "r"));
    MUST(fi_av_insert(addresses, name, 1, &peer, 0, NULL) - 1);
  }
  for (int tries = 0; tries < 3; ++tries, sleep(1)) {
    MUST(sends ? fi_tsend(endpoint, text, sizeof text, NULL, peer, 0, text)
               : fi_trecv(endpoint, text, sizeof text, NULL, FI_ADDR_UNSPEC, 0, 0, text));
    if (!fails()) break;
  }
  for (;;) pause();
}
