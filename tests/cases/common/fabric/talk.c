// usage: talk FOLDER NAME STEP...
// Opens an endpoint, writes its address to FOLDER/NAME, takes the steps, and stays until killed.
//   insert=NAME  await=FILE  mark=FILE  send=BYTES  receive=any|named
//   post=any (a receive that is not waited for)  wait=posted  jab=COUNT (injections, 0.1 s apart)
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
static char data[1 << 22];

static void open_endpoint(void) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  hints->caps = FI_TAGGED | FI_DIRECTED_RECV, hints->fabric_attr->prov_name = strdup("orrery");
  MUST(fi_getinfo(FI_VERSION(1, 17), NULL, NULL, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL)), MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_MAP}, &addresses, NULL));
  MUST(fi_cq_open(domain, &(struct fi_cq_attr){.wait_obj = FI_WAIT_UNSPEC}, &queue, NULL));
  MUST(fi_endpoint(domain, info, &endpoint, NULL)), MUST(fi_ep_bind(endpoint, &addresses->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV)), MUST(fi_enable(endpoint));
}

static void conclude(const char* step, ssize_t posted) {
  struct fi_cq_err_entry entry = {0};
  const ssize_t count = posted < 0 ? -FI_EAVAIL : fi_cq_sread(queue, &entry, 1, NULL, 12000);
  if (count == -FI_EAVAIL) fi_cq_readerr(queue, &entry, 0);
  printf("%s: %s\n", step, count == 1 ? "success" : count == -FI_EAVAIL ? "error" : "nothing");
}

int main(int argc, char** argv) {
  char name[64];
  size_t length = sizeof name;
  fi_addr_t peer;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MUST(chdir(argv[1]));
  open_endpoint();
  MUST(fi_getname(&endpoint->fid, name, &length));
  FILE* file = fopen(argv[2], "w");
  fwrite(name, length, 1, file), fclose(file);
  for (char** step = argv + 3; *step; ++step) {
    const char* value = strchr(*step, '=') + 1;
    if (**step == 'a')
      while (access(value, F_OK) != 0) usleep(10000);
    if (**step == 'm') file = fopen(value, "w"), fputs("\n", file), fclose(file);
    if (**step == 'i') {
      while (!(file = fopen(value, "r")) || fread(name, length, 1, file) != 1) usleep(50000);
      MUST(fi_av_insert(addresses, name, 1, &peer, 0, NULL) - 1);
    }
    if (**step == 's') conclude(*step, fi_tsend(endpoint, data, atoi(value), NULL, peer, 0, data));
    if (**step == 'p')
      MUST(fi_trecv(endpoint, data, sizeof data, NULL, FI_ADDR_UNSPEC, 0, 0, data));
    if (**step == 'w') conclude(*step, 0);
    if (**step == 'j') {
      int accepted = 0;
      for (int i = 0; i < atoi(value); ++i, usleep(100000))
        accepted += fi_tinject(endpoint, data, 8, peer, 0) == 0, fi_cq_read(queue, NULL, 0);
      printf("%s: %d accepted\n", *step, accepted);
    }
    if (**step == 'r') {
      const fi_addr_t from = *value == 'a' ? FI_ADDR_UNSPEC : peer;
      conclude(*step, fi_trecv(endpoint, data, sizeof data, NULL, from, 0, 0, data));
    }
  }
  for (;;) pause();
}
