// The steps of that other program, with these changes:
// - With LINGER set, the second insertion stays at its first allocation until that file exists.
// - An insertion says if it has taken over 2 s.
// - A send of one byte is an injection.
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static __thread int lingers;

// This is `operator new`. Every library's calls come here.
void* _Znwm(size_t size) {
  if (lingers) {
    FILE* file = fopen("lingering", "w");
    fputs("\n", file), fclose(file);
    while (access(getenv("LINGER"), F_OK) != 0) usleep(10000);
  }
  lingers = 0;
  return malloc(size);
}

static int insert(struct fid_av* addresses, const void* name, fi_addr_t* peer) {
  static int insertions;
  struct timespec start, end;
  const int lingered = lingers = getenv("LINGER") && ++insertions == 2;
  clock_gettime(CLOCK_MONOTONIC, &start);
  const int count = fi_av_insert(addresses, name, 1, peer, 0, NULL);
  clock_gettime(CLOCK_MONOTONIC, &end);
  const double took = end.tv_sec - start.tv_sec + (end.tv_nsec - start.tv_nsec) / 1e9;
  if (!lingered && took > 2) printf("insert: took %.1f s\n", took);
  return count;
}

static ssize_t give(struct fid_ep* endpoint, void* data, size_t length, fi_addr_t peer) {
  if (length != 1) return fi_tsend(endpoint, data, length, NULL, peer, 0, data);
  ssize_t outcome;
  while ((outcome = fi_tinject(endpoint, data, length, peer, 0)) == -FI_EAGAIN) usleep(1000);
  return outcome;
}

#define fi_av_insert(addresses, name, count, peer, ...) insert(addresses, name, peer)
#define fi_tsend(endpoint, data, length, key, peer, ...) give(endpoint, data, length, peer)
#include "../provider-send-hangs-to-a-peer-that-keeps-it-lost/talk.c"
