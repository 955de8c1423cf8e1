// window_verdicts messages|windows: the agent loses only that one of rank 1's two endpoints. The
// rank must then be lost to both. A stop of just the agent's patience does the same, but by chance.
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <set>
#include <string>

#include "mpi/osc/program.hpp"

namespace orrery::test {
namespace {

constexpr int victim = 1;
constexpr int length = 1 << 20;
const MPI_Comm world = MPI_COMM_WORLD;

/// Each endpoint has a connection to the agent.
std::set<int> connections() {
  std::set<int> found;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    sockaddr_un peer{};
    socklen_t peer_length = sizeof(peer);
    int type = 0;
    socklen_t type_length = sizeof(type);
    if (::getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &type_length) == 0 &&
        type == SOCK_SEQPACKET &&
        ::getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &peer_length) == 0 &&
        peer_length > sizeof(peer.sun_family)) {
      found.insert(descriptor);
    }
  }
  return found;
}

bool put(char value, MPI_Win window) {
  const std::vector<char> values(length, value);
  const int error = MPI_Put(values.data(), length, MPI_BYTE, 0, 0, length, MPI_BYTE, window);
  return MPI_Win_flush(0, window) == MPI_SUCCESS && error == MPI_SUCCESS;
}

bool receive(int from, int tag = 0) {
  return MPI_Recv(nullptr, 0, MPI_INT, from, tag, world, MPI_STATUS_IGNORE) == MPI_SUCCESS;
}

bool send(int to, int tag = 0) {
  return MPI_Send(nullptr, 0, MPI_INT, to, tag, world) == MPI_SUCCESS;
}

struct Part {
  char* memory = nullptr;
  MPI_Win window = MPI_WIN_NULL;

  [[nodiscard]] bool has_only(char value) const {
    MPI_Win_sync(window);
    return std::count(memory, memory + length, value) == length;
  }
};

using Parts = std::array<Part, 2>;

void be_lost(const Parts& parts, bool to_messages, const std::set<int>& of_messages) {
  require(receive(0) && receive(2));
  int cut = 0;
  for (const int connection : connections()) {
    if (of_messages.contains(connection) == to_messages)
      cut += ::shutdown(connection, SHUT_RDWR) + 1;
  }
  require(cut > 0);
  // The others must do without its help.
  ::usleep(700'000);
  while (to_messages ? send(0, 1) : put(1, parts[0].window)) ::usleep(1000);
  require(!send(0, 1) && !put(1, parts[0].window) && !put(1, parts[1].window));
}

void survive(const Parts& parts, bool to_messages) {
  MPI_Request named = MPI_REQUEST_NULL;
  MPI_Request wildcard = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_INT, victim, 2, world, &named);
  MPI_Irecv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 2, world, &wildcard);
  require(send(victim));
  while (!to_messages && MPI_Win_flush(victim, parts[0].window) == MPI_SUCCESS) ::usleep(1000);
  require(MPI_Wait(&named, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  for (const Part& part : parts) require(MPI_Win_flush(victim, part.window) != MPI_SUCCESS);
  require(MPI_Wait(&wildcard, MPI_STATUS_IGNORE) != MPI_SUCCESS && !send(victim));
  int is_found = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, 1, world, &is_found, MPI_STATUS_IGNORE);
  require(is_found == 0);
  if (rank == 2) {
    require(receive(0) && put(2, parts[0].window) && put(2, parts[1].window) && send(0) &&
            receive(0));
  } else {
    require(send(2) && receive(MPI_ANY_SOURCE) && parts[0].has_only(2) && parts[1].has_only(2) &&
            send(2));
  }
}

}  // namespace
}  // namespace orrery::test

int main(int, char** arguments) {
  using namespace orrery::test;
  const bool to_messages = arguments[1] == std::string("messages");
  begin();
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  const std::set<int> of_messages = connections();
  std::vector<char> memory(length);
  Parts parts{{{memory.data()}}};
  MPI_Win_create(parts[0].memory, length, 1, MPI_INFO_NULL, world, &parts[0].window);
  MPI_Win_allocate(length, 1, MPI_INFO_NULL, world, &parts[1].memory, &parts[1].window);
  for (const Part& part : parts) {
    MPI_Win_set_errhandler(part.window, MPI_ERRORS_RETURN);
    MPI_Win_lock_all(0, part.window);
  }
  if (rank == victim) require(send(0, 1));
  rank == victim ? be_lost(parts, to_messages, of_messages) : survive(parts, to_messages);
  require(MPI_Finalize() == MPI_SUCCESS);
  say("done");
}
