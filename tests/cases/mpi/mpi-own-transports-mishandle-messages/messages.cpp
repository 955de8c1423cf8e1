// Correct programs that Open MPI's own transports get wrong. Run one as `messages NAME` on two
// ranks. It prints WRONG for each wrong result, then "done".
#include <mpi.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <map>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

namespace {

const MPI_Comm world = MPI_COMM_WORLD;
int self = 0;
int other = 0;

void expect(bool right, const char* what) {
  static std::atomic<int> told = 0;
  if (!right && told++ < 3) std::printf("WRONG: %s\n", what);
}

/// Every second int.
MPI_Datatype spaced() {
  MPI_Datatype type;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &type);
  MPI_Type_commit(&type);
  return type;
}

void restart_with(int peer, int length, int step) {
  std::vector<int> out(length * step);
  std::vector<int> in(length);
  MPI_Request request;
  MPI_Bsend_init(out.data(), length, step == 1 ? MPI_INT : spaced(), peer, 0, world, &request);
  for (int round = 0; round < 6; ++round) {
    std::iota(out.begin(), out.end(), round);
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    std::ranges::fill(out, -1);
    MPI_Recv(in.data(), length, MPI_INT, peer, 0, world, MPI_STATUS_IGNORE);
    for (int at = 0; at < length; ++at) expect(in[at] == round + at * step, "a restarted send");
    // Some starts find the last send over, and some may not.
    if (round % 3 != 0) MPI_Barrier(world);
  }
  MPI_Request_free(&request);
}

void restart() {
  static std::vector<char> attached(16 << 20);
  MPI_Buffer_attach(attached.data(), attached.size());
  for (const int peer : {other, self}) {
    for (const int length : {1, 2000, 20000, 300000}) {
      for (const int step : {1, 2}) restart_with(peer, length, step);
    }
  }
}

enum class Way { posted_first, sent_first, matched, persistent };

int receive(Way way, void* in, int room, MPI_Datatype type, int peer, const auto& send) {
  MPI_Request request;
  MPI_Message message;
  if (way == Way::posted_first) {
    MPI_Irecv(in, room, type, MPI_ANY_SOURCE, 0, world, &request);
    MPI_Barrier(world);
    send();
    return MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  send();
  if (way == Way::matched) {
    MPI_Mprobe(peer, 0, world, &message, MPI_STATUS_IGNORE);
    return MPI_Mrecv(in, room, type, &message, MPI_STATUS_IGNORE);
  }
  MPI_Probe(peer, 0, world, MPI_STATUS_IGNORE);
  if (way == Way::sent_first) return MPI_Recv(in, room, type, peer, 0, world, MPI_STATUS_IGNORE);
  MPI_Recv_init(in, room, type, peer, 0, world, &request);
  MPI_Start(&request);
  return MPI_Wait(&request, MPI_STATUS_IGNORE);
}

void truncate_with(Way way, int peer, int length, int room, int step) {
  std::vector<int> out(length);
  std::iota(out.begin(), out.end(), 0);
  std::vector<int> in(length * step, -1);
  MPI_Request sending;
  const int error = receive(way, in.data(), room, step == 1 ? MPI_INT : spaced(), peer, [&] {
    MPI_Isend(out.data(), length, MPI_INT, peer, 0, world, &sending);
  });
  expect(error == (room < length ? MPI_ERR_TRUNCATE : MPI_SUCCESS), "the receive's error");
  expect(MPI_Wait(&sending, MPI_STATUS_IGNORE) == MPI_SUCCESS, "the send's error");
  for (int at = 0; at < length * step; ++at) {
    const bool inside = at < room * step && at % step == 0;
    if (!inside) expect(in[at] == -1, "a byte outside the buffer was written");
    if (inside && room == length) expect(in[at] == at / step, "a message that fits");
  }
  MPI_Barrier(world);
}

void truncation() {
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  for (const Way way : {Way::posted_first, Way::sent_first, Way::matched, Way::persistent}) {
    for (const int peer : {other, self}) {
      for (const int length : {100, 5000, 400000}) {
        for (const int room : {0, 1, length / 2, length - 1, length}) {
          for (const int step : {1, 2}) truncate_with(way, peer, length, room, step);
        }
      }
    }
  }
}

/// Each message's tag is its length. Threads probe for one tag while others take the messages.
void threads_probe() {
  constexpr int longest = 3;
  std::atomic<bool> over = false;
  std::vector<std::jthread> probers;
  for (int thread = 0; thread < 3; ++thread) {
    probers.emplace_back([&] {
      while (!over) {
        int found = 0;
        int length = 0;
        MPI_Status status;
        MPI_Iprobe(self, 1, world, &found, &status);
        if (found == 0) continue;
        MPI_Get_count(&status, MPI_CHAR, &length);
        expect(status.MPI_TAG == 1 && length == 1, "a probe has described another message");
      }
    });
  }
  char bytes[longest] = {};
  for (const double start = MPI_Wtime(); MPI_Wtime() < start + 2;) {
    for (int length = 1; length <= longest; ++length) {
      MPI_Request request;
      MPI_Isend(bytes, length, MPI_CHAR, self, length, world, &request);
      char in[longest];
      MPI_Recv(in, length, MPI_CHAR, self, length, world, MPI_STATUS_IGNORE);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
  }
  over = true;
}

void create_group() {
  MPI_Group group;
  MPI_Comm_group(world, &group);
  for (const int tag : {0, 7, INT32_MAX}) {
    int got[2] = {};
    MPI_Request requests[2];
    MPI_Irecv(&got[0], 1, MPI_INT, other, tag, world, &requests[0]);
    MPI_Irecv(&got[1], 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, world, &requests[1]);
    MPI_Comm made;
    MPI_Comm_create_group(world, group, tag, &made);
    for (const int word : {41, 42}) MPI_Send(&word, 1, MPI_INT, other, tag, world);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    expect(got[0] == 41 && got[1] == 42, "a receive beside MPI_Comm_create_group");
    MPI_Barrier(made);
    MPI_Comm_free(&made);
  }
}

/// The intercommunicator gets a lower number than the communicator that it is made from.
void free_inter() {
  MPI_Comm placeholders[4];
  for (MPI_Comm& comm : placeholders) MPI_Comm_dup(world, &comm);
  MPI_Comm alone;
  MPI_Comm_split(world, self, 0, &alone);
  for (MPI_Comm& comm : placeholders) MPI_Comm_free(&comm);
  for (int round = 0; round < 20; ++round) {
    MPI_Comm both;
    MPI_Intercomm_create(alone, 0, world, other, 0, &both);
    int got = -1;
    MPI_Request request;
    if (self == 0) MPI_Irecv(&got, 1, MPI_INT, 0, 0, both, &request);
    if (self == 0) MPI_Comm_free(&both);
    MPI_Barrier(world);
    if (self == 1) MPI_Issend(&round, 1, MPI_INT, 0, 0, both, &request);
    if (self == 1) MPI_Comm_free(&both);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    expect(self == 1 || got == round, "a receive on a freed intercommunicator");
  }
}

/// Making an intercommunicator sets up the messaging component again.
void truncation_after_inter() {
  MPI_Comm both;
  MPI_Intercomm_create(MPI_COMM_SELF, 0, world, other, 0, &both);
  truncation();
}

/// The arrival of the message ends the communicator. Each length has a protocol of its own.
void last_receive() {
  static std::vector<int> words(100000);
  for (const int length : {1, 1000, 100000}) {
    for (const auto send : {MPI_Send, MPI_Ssend}) {
      MPI_Comm comm;
      MPI_Request request;
      MPI_Comm_dup(world, &comm);
      std::ranges::fill(words, self);
      if (self == 0) {
        MPI_Irecv(words.data(), length, MPI_INT, other, 0, comm, &request);
        MPI_Request_free(&request);
        MPI_Comm_free(&comm);
      }
      MPI_Barrier(world);
      if (self == 1) {
        send(words.data(), length, MPI_INT, other, 0, comm);
        MPI_Comm_free(&comm);
      }
      const volatile int& last = words[length - 1];
      for (int found = 0; last != 1;) MPI_Iprobe(other, 0, world, &found, MPI_STATUS_IGNORE);
      MPI_Barrier(world);
    }
  }
}

}  // namespace

int main(int, char** arguments) {
  const std::string name = arguments[1];
  const std::map<std::string, void (*)()> programs{
      {"restart", restart},
      {"truncation", truncation},
      {"threads_probe", threads_probe},
      {"create_group", create_group},
      {"free_inter", free_inter},
      {"truncation_after_inter", truncation_after_inter},
      {"last_receive", last_receive}};
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr,
                  name.starts_with("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  MPI_Comm_rank(world, &self);
  other = 1 - self;
  programs.at(name)();
  MPI_Barrier(world);
  std::puts("done");
  return MPI_Finalize();
}
