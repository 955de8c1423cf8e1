// usage: ranks FOLDER
// Amid a long put, rank 1 has its agent lose only the endpoint of its messages. Rank 0 computes a
// little, and is then told of the loss by a receive. It fills its part, and counts the changes.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { length = 16 << 20, descriptors = 1024, mark = 9 };
static char part[length], data[length];

static int leads_to_agent(int descriptor) {
  struct sockaddr_un peer;
  socklen_t peer_length = sizeof(peer);
  int type = 0;
  socklen_t type_length = sizeof(type);
  return getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &type_length) == 0 &&
         type == SOCK_SEQPACKET &&
         getpeername(descriptor, (struct sockaddr*)&peer, &peer_length) == 0 &&
         peer_length > sizeof(peer.sun_family);
}

static void await(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

static void announce(const char* name) {
  fclose(fopen(name, "w"));
}

static void be_lost(const char* of_messages, MPI_Win window) {
  memset(data, 1, length);
  MPI_Put(data, length, MPI_CHAR, 0, 0, length, MPI_CHAR, window);
  await("landing");
  for (int each = 0; each < descriptors; ++each) {
    if (of_messages[each]) shutdown(each, SHUT_RDWR);
  }
  announce("lost");
  if (getenv("CONTROL")) await("watched");
  MPI_Win_flush(0, window);
  await("watched");
}

static void survive(void) {
  while (memchr(part, 1, length) == NULL) usleep(1000);
  usleep(500000);
  announce("landing");
  await("lost");
  // The origin's farewell then comes while this rank waits for the verdict on its windows.
  usleep(200000);
  const int error = MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  memset(part, mark, length);
  sleep(1);
  int changes = 0;
  for (int at = 0; at < length; ++at) changes += part[at] != mark;
  if (error != MPI_SUCCESS) printf("result %d\n", changes);
  announce("watched");
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  if (chdir(argv[1]) != 0) return 1;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char of_messages[descriptors];
  for (int each = 0; each < descriptors; ++each) of_messages[each] = (char)leads_to_agent(each);
  MPI_Win window;
  MPI_Win_create(part, length, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  MPI_Barrier(MPI_COMM_WORLD);
  rank == 1 ? be_lost(of_messages, window) : survive();
  MPI_Finalize();
}
