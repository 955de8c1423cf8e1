// The corners of MPI's point-to-point calls. Each rank has a partner in the other half of the
// world.
#include <orrery/orrery.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <barrier>
#include <filesystem>
#include <map>
#include <string>
#include <thread>

#include "program.hpp"

namespace {

using namespace program;

int partner() {
  return (rank + size / 2) % size;
}

bool was_cancelled(MPI_Request& request) {
  MPI_Status status;
  int cancelled = 0;
  CHECK(MPI_Wait(&request, &status) == MPI_SUCCESS);
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled != 0;
}

bool has_message(MPI_Comm comm) {
  int found = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &found, MPI_STATUS_IGNORE);
  return found != 0;
}

Ints receive(int count, int tag = 0, MPI_Comm comm = world) {
  Ints in(count, -1);
  CHECK(MPI_Recv(in.data(), count, MPI_INT, partner(), tag, comm, MPI_STATUS_IGNORE) == 0);
  return in;
}

void persistent_buffered_sends() {
  std::vector<char> space(2 * (large * sizeof(int) + MPI_BSEND_OVERHEAD));
  MPI_Buffer_attach(space.data(), static_cast<int>(space.size()));
  for (const int count : {0, 10, large}) {
    Ints out(count);
    MPI_Request request;
    MPI_Bsend_init(out.data(), count, MPI_INT, partner(), 0, world, &request);
    for (int round = 0; round < 6; ++round) {
      std::iota(out.begin(), out.end(), round);
      MPI_Start(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      std::ranges::fill(out, -2);
      CHECK(receive(count) == numbered(count, round));
    }
    MPI_Request_free(&request);
  }
  void* start = nullptr;
  int length = 0;
  MPI_Buffer_detach(&start, &length);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  CHECK(MPI_Bsend(numbered(large).data(), large, MPI_INT, partner(), 0, world) == MPI_ERR_BUFFER);
}

void synchronous_sends_wait() {
  MPI_Request request;
  MPI_Issend(&rank, 1, MPI_INT, partner(), 0, world, &request);
  MPI_Probe(partner(), 0, world, MPI_STATUS_IGNORE);
  int done = 0;
  MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  CHECK(done == 0);
  MPI_Barrier(world);
  MPI_Message message;
  int in = -1;
  MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, world, &message, MPI_STATUS_IGNORE);
  CHECK(!has_message(world));
  MPI_Mrecv(&in, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(in == partner());
}

void cancelled_receives() {
  int in = -1;
  MPI_Request request;
  MPI_Recv_init(&in, 1, MPI_INT, MPI_ANY_SOURCE, 0, world, &request);
  MPI_Start(&request);
  MPI_Cancel(&request);
  CHECK(was_cancelled(request));
  MPI_Barrier(world);
  MPI_Start(&request);
  MPI_Ssend(&rank, 1, MPI_INT, partner(), 0, world);
  MPI_Barrier(world);
  MPI_Cancel(&request);
  CHECK(!was_cancelled(request) && in == partner());
  MPI_Request_free(&request);
}

void cancelled_sends() {
  const Ints out = numbered(large);
  MPI_Request request;
  for (const int to : {partner(), rank}) {
    for (const int count : {1, large}) {
      MPI_Issend(out.data(), count, MPI_INT, to, 0, world, &request);
      MPI_Cancel(&request);
      CHECK(was_cancelled(request));
    }
  }
  MPI_Barrier(world);
  CHECK(!has_message(world));

  // One that has matched goes on, and the next in line is not taken for it.
  Ints in(large);
  MPI_Request others[2];
  MPI_Irecv(in.data(), large, MPI_INT, partner(), 0, world, &others[0]);
  MPI_Barrier(world);
  MPI_Isend(out.data(), large, MPI_INT, partner(), 0, world, &request);
  MPI_Isend(&rank, 1, MPI_INT, partner(), 0, world, &others[1]);
  MPI_Cancel(&request);
  CHECK(!was_cancelled(request));
  MPI_Waitall(2, others, MPI_STATUSES_IGNORE);
  CHECK(in == out && receive(1)[0] == partner());
}

void truncation() {
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  for (const int count : {4, large}) {
    for (const int stride : {1, 2}) {
      MPI_Datatype type;
      MPI_Type_vector(count / 2, 1, stride, MPI_INT, &type);
      Ints in(2 * count, -1);
      MPI_Status status;
      CHECK(MPI_Sendrecv(numbered(count).data(), count, MPI_INT, partner(), 5, in.data(), 1,
                         committed(type), MPI_ANY_SOURCE, MPI_ANY_TAG, world,
                         &status) == MPI_ERR_TRUNCATE);
      CHECK(status.MPI_SOURCE == partner() && status.MPI_TAG == 5);
      CHECK(in[(count / 2 - 1) * stride] == count / 2 - 1 && in[count / 2 * stride] == -1);
      MPI_Type_free(&type);
    }
  }
}

/// A message that nobody received must not turn up in the next communicator with that number.
void reused_numbers() {
  for (int round = 0; round < 20; ++round) {
    MPI_Comm comm;
    MPI_Comm_dup(world, &comm);
    MPI_Send(&round, 1, MPI_INT, partner(), 0, comm);
    MPI_Send(&rank, 1, MPI_INT, partner(), 0, comm);
    CHECK(receive(1, 0, comm)[0] == round);
    MPI_Probe(partner(), 0, comm, MPI_STATUS_IGNORE);
    MPI_Comm_free(&comm);
  }
}

/// The request, its type and its communicator all go while the send is under way, and then the
/// sender finalizes.
void freed_requests() {
  static const Ints out = numbered(2 * large);
  MPI_Comm comm;
  MPI_Comm_dup(world, &comm);
  if (rank < partner()) {
    MPI_Datatype type;
    MPI_Type_vector(large, 1, 2, MPI_INT, &type);
    MPI_Request request;
    MPI_Isend(out.data(), 1, committed(type), partner(), 0, comm, &request);
    MPI_Type_free(&type);
    MPI_Request_free(&request);
    MPI_Comm_free(&comm);
  }
  MPI_Barrier(world);
  if (rank > partner()) CHECK(receive(large, 0, comm).back() == 2 * large - 2);
}

/// Neither these nor a receive that is still posted may hold up MPI_Finalize.
void leftovers() {
  static Ints numbers = numbered(large);
  MPI_Request request;
  MPI_Isend(numbers.data(), large, MPI_INT, partner(), 1, world, &request);
  MPI_Irecv(numbers.data(), 1, MPI_INT, partner(), 2, world, &request);
  for (int sent = 0; sent < 3000; ++sent) MPI_Send(&numbers[1], 1000, MPI_INT, partner(), 3, world);
}

/// More than 4 GB, of which only the ends are touched here.
void huge_counts() {
  if (rank != 0 && partner() != 0) return;
  constexpr std::size_t count = (std::size_t{1} << 29) + 5;
  auto* words = static_cast<long*>(std::calloc(count, sizeof(long)));
  if (rank == 0) {
    words[0] = words[count - 1] = 7;
    MPI_Send(words, count, MPI_LONG, partner(), 0, world);
  } else {
    MPI_Status status;
    MPI_Count bytes = 0;
    MPI_Recv(words, count, MPI_LONG, 0, 0, world, &status);
    MPI_Get_elements_x(&status, MPI_BYTE, &bytes);
    CHECK(bytes == count * sizeof(long) && words[0] == 7 && words[count - 1] == 7);
  }
  std::free(words);
}

/// The ranks have used different numbers, the groups are uneven and out of order, and a wildcard
/// waits on the parent. What is made last is left to MPI_Finalize.
void made_communicators() {
  MPI_Comm made[3];
  for (int index = 0; index < 3; ++index) MPI_Comm_dup(MPI_COMM_SELF, &made[index]);
  MPI_Comm_free(&made[rank % 3]);
  MPI_Request wildcard;
  MPI_Irecv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, world, &wildcard);
  MPI_Group all;
  MPI_Group part;
  MPI_Comm_group(world, &all);
  const Ints members = rank == 1 ? Ints{1} : Ints{3, 0, 2};
  MPI_Group_incl(all, static_cast<int>(members.size()), members.data(), &part);
  MPI_Comm local;
  MPI_Comm_create_group(world, part, 0, &local);
  MPI_Cancel(&wildcard);
  CHECK(was_cancelled(wildcard));
  MPI_Barrier(world);

  MPI_Comm both;
  MPI_Comm merged;
  MPI_Intercomm_create(local, rank == 1 ? 0 : 2, world, rank == 1 ? 2 : 1, 7, &both);
  MPI_Intercomm_merge(both, rank == 1 ? 1 : 0, &merged);
  Ints order(size);
  MPI_Allgather(&rank, 1, MPI_INT, order.data(), 1, MPI_INT, merged);
  CHECK((order == Ints{3, 0, 2, 1}));
}

/// The second pair of sends is left to MPI_Finalize, where each waits for the other's receiver.
void discarded_synchronous_sends() {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_dup(world, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  if (rank < partner()) {
    CHECK(MPI_Ssend(&rank, 1, MPI_INT, partner(), 0, comm) == MPI_ERR_COMM);
  } else {
    MPI_Probe(partner(), 0, comm, MPI_STATUS_IGNORE);
  }
  MPI_Comm_free(&comm);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Issend(&rank, 1, MPI_INT, partner(), 0, world, &request);
  MPI_Request_free(&request);
}

/// Two sends are cancelled, the later first, and the receiver has freed their communicator.
void cancel_unwanted(decltype(MPI_Isend) begin_send, bool arrive_first, bool has_heir) {
  static const Ints out = numbered(large);
  const bool sender = rank < partner();
  const auto meet = [] {
    MPI_Sendrecv(nullptr, 0, MPI_INT, partner(), 1, nullptr, 0, MPI_INT, partner(), 1, world,
                 MPI_STATUS_IGNORE);
  };
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm heir = MPI_COMM_NULL;
  MPI_Request requests[2];
  MPI_Comm_dup(world, &comm);
  const auto send_both = [&] {
    for (MPI_Request& one : requests)
      begin_send(out.data(), large, MPI_INT, partner(), 0, comm, &one);
  };
  if (sender && arrive_first) send_both();
  meet();
  if (!sender) MPI_Comm_free(&comm);
  if (!sender && has_heir) MPI_Comm_dup(MPI_COMM_SELF, &heir);
  meet();
  if (sender) {
    if (!arrive_first) send_both();
    for (const int index : {1, 0}) {
      MPI_Cancel(&requests[index]);
      CHECK(was_cancelled(requests[index]));
    }
    MPI_Comm_free(&comm);
  }
  meet();
  if (heir != MPI_COMM_NULL) MPI_Comm_free(&heir);
}

void cancelled_unwanted_sends() {
  for (const auto begin_send : {MPI_Isend, MPI_Issend}) {
    for (const bool arrive_first : {false, true}) {
      for (const bool has_heir : {false, true}) cancel_unwanted(begin_send, arrive_first, has_heir);
    }
  }
}

/// Rank 0 describes a ring, and the last rank adds an edge from 0 to itself.
void distributed_graph(bool weighted, MPI_Info hints) {
  const int last = size - 1;
  const Ints sources = rank == 0 ? numbered(size) : Ints{0};
  const int count = rank == 0 ? size : rank == last ? 1 : 0;
  Ints destinations = rank == 0 ? numbered(size, 1) : Ints{last};
  for (int& destination : destinations) destination %= size;
  const Ints weights = numbered(size, rank == 0 ? 10 : 99);
  MPI_Comm graph = MPI_COMM_NULL;
  MPI_Dist_graph_create(world, count, sources.data(), Ints(size, 1).data(), destinations.data(),
                        weighted ? weights.data() : MPI_UNWEIGHTED, hints, 0, &graph);
  int in = 0;
  int out = 0;
  int has_weights = 0;
  MPI_Dist_graph_neighbors_count(graph, &in, &out, &has_weights);
  CHECK(in == (rank == last ? 2 : 1) && out == (rank == 0 ? 2 : 1));
  CHECK((has_weights != 0) == weighted);
  Ints from(in);
  Ints in_weights(in);
  Ints to(out);
  Ints out_weights(out);
  MPI_Dist_graph_neighbors(graph, in, from.data(), in_weights.data(), out, to.data(),
                           out_weights.data());
  CHECK(from[0] == (rank + last) % size && to[0] == (rank + 1) % size);
  CHECK(!weighted || (in_weights[0] == 10 + from[0] && out_weights[0] == 10 + rank));
  CHECK(rank != 0 || (to[1] == last && (!weighted || out_weights[1] == 99)));
  Ints heard(in);
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, heard.data(), 1, MPI_INT, graph);
  CHECK(heard == from);
  MPI_Comm_free(&graph);
}

void topologies() {
  MPI_Info hints = MPI_INFO_NULL;
  distributed_graph(false, hints);
  MPI_Info_create(&hints);
  distributed_graph(true, hints);
  MPI_Info_free(&hints);

  const int length = size - 1;
  const int periodic = 1;
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Cart_create(world, 1, &length, &periodic, 0, &ring);
  CHECK((ring == MPI_COMM_NULL) == (rank == length));
  if (ring == MPI_COMM_NULL) return;
  Ints heard(2);
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, heard.data(), 1, MPI_INT, ring);
  CHECK(heard[0] == (rank + length - 1) % length && heard[1] == (rank + 1) % length);
  MPI_Comm_free(&ring);
}

/// Every rank appends its number, alone and in order, and then they share out the reading.
void share_pointer(MPI_Comm comm) {
  constexpr int rounds = 50;
  int members = 0;
  int process = ::getpid();
  MPI_Comm_size(comm, &members);
  MPI_Bcast(&process, 1, MPI_INT, 0, comm);
  const std::string path =
      std::filesystem::temp_directory_path() / ("corners-" + std::to_string(process));
  MPI_File file = MPI_FILE_NULL;
  MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(comm, path.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 8, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  const int own = rank + 1;
  for (int round = 0; round < rounds; ++round) {
    MPI_File_write_shared(file, &own, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_write_ordered(file, &own, 1, MPI_INT, MPI_STATUS_IGNORE);
  }
  MPI_Offset end = 0;
  MPI_File_get_position_shared(file, &end);
  CHECK(end == MPI_Offset{2} * rounds * members);
  MPI_File_seek_shared(file, 0, MPI_SEEK_SET);
  int balance = 0;
  for (int round = 0; round < 2 * rounds; ++round) {
    int found = 0;
    MPI_File_read_shared(file, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
    balance += found - own;
  }
  MPI_Allreduce(MPI_IN_PLACE, &balance, 1, MPI_INT, MPI_SUM, comm);
  CHECK(balance == 0);
  MPI_File_close(&file);
}

/// Open MPI keeps the pointer in memory on one machine, and otherwise in a file.
void shared_pointers() {
  MPI_Comm machine = MPI_COMM_NULL;
  MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  share_pointer(machine);
  share_pointer(world);
  MPI_Comm_free(&machine);
}

/// Linux 6.3 has this, which its older headers don't name: no memory may be both written and run.
bool seal_code() {
  constexpr int set_memory_deny_write_execute = 65;
  return ::prctl(set_memory_deny_write_execute, 1L, 0L, 0L, 0L) == 0;
}

/// Such a message goes in slices, whose ends cut through its elements of 12 bytes.
void strided_messages() {
  struct Item {
    double value = -1;
    int index = -1;
  };
  constexpr int count = 2'900'000;
  if (rank != 0 && partner() != 0) return;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  std::vector<Item> items(count + 1);
  MPI_Status status;
  int number = 0;
  if (rank == 0) {
    for (int i = 0; i < count; ++i) items[i] = {i / 3.0, i};
    MPI_Request unwanted = MPI_REQUEST_NULL;
    MPI_Isend(items.data(), count, MPI_DOUBLE_INT, partner(), 1, world, &unwanted);
    MPI_Cancel(&unwanted);
    CHECK(MPI_Wait(&unwanted, &status) == 0 && MPI_Test_cancelled(&status, &number) == 0 && number);
    for (int turn = 0; turn < 3; ++turn)
      CHECK(MPI_Send(items.data(), count, MPI_DOUBLE_INT, partner(), 0, world) == 0);
    return;
  }
  const auto check_first = [&](int filled) {
    for (int i = 0; i < filled; ++i) CHECK(items[i].value == i / 3.0 && items[i].index == i);
    CHECK(items[filled].value == -1);
  };
  CHECK(MPI_Recv(items.data(), large, MPI_DOUBLE_INT, 0, 0, world, &status) == MPI_ERR_TRUNCATE);
  check_first(large);

  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Mprobe(MPI_ANY_SOURCE, 0, world, &message, &status);
  CHECK(MPI_Get_count(&status, MPI_DOUBLE_INT, &number) == 0 && number == count);
  CHECK(MPI_Mrecv(items.data(), count + 1, MPI_DOUBLE_INT, &message, &status) == 0);
  CHECK(MPI_Get_count(&status, MPI_DOUBLE_INT, &number) == 0 && number == count);
  check_first(count);

  constexpr int length = count * 12;
  std::vector<char> packed(length);
  CHECK(MPI_Recv(packed.data(), length, MPI_PACKED, MPI_ANY_SOURCE, 0, world, &status) == 0);
  items.assign(count + 1, {});
  int position = 0;
  MPI_Unpack(packed.data(), length, &position, items.data(), count, MPI_DOUBLE_INT, world);
  check_first(count);
}

/// As in a task scheduler, a request is tested by another thread than has started it. Beside that,
/// one thread waits for a receive that another cancels.
void threads_that_share_requests() {
  constexpr int threads = 3;
  constexpr int window = 8;
  std::array<std::array<MPI_Request, 2 * window>, threads> requests{};
  std::array<std::array<Ints, 2 * window>, threads> buffers;
  std::barrier all(threads);
  const auto work = [&](int own) {
    const int next = (own + 1) % threads;
    for (int round = 0; round < 60; ++round) {
      const int count = round % 10 == 9 ? 20'000 : 1 + round;
      for (int place = 0; place < window; ++place) {
        Ints& in = buffers[own][place] = Ints(count);
        Ints& out = buffers[own][window + place] = numbered(count, round + own + place);
        MPI_Irecv(in.data(), count, MPI_INT, partner(), own, world, &requests[own][place]);
        (round % 2 == 0 ? MPI_Issend : MPI_Isend)(out.data(), count, MPI_INT, partner(), own, world,
                                                  &requests[own][window + place]);
      }
      all.arrive_and_wait();
      if (round % 3 == 0) MPI_Waitall(2 * window, requests[next].data(), MPI_STATUSES_IGNORE);
      for (MPI_Request& request : requests[next]) {
        for (int is_over = 0; is_over == 0;) MPI_Test(&request, &is_over, MPI_STATUS_IGNORE);
      }
      for (int place = 0; place < window; ++place)
        CHECK(buffers[next][place] == numbered(count, round + next + place));
      all.arrive_and_wait();
    }
  };
  // It is persistent, so that its handle outlasts the wait.
  MPI_Request vain = MPI_REQUEST_NULL;
  MPI_Recv_init(nullptr, 0, MPI_INT, partner(), threads, world, &vain);
  MPI_Start(&vain);
  std::jthread waiter([copy = vain]() mutable {
    MPI_Status status;
    int is_cancelled = 0;
    CHECK(MPI_Wait(&copy, &status) == MPI_SUCCESS);
    CHECK(MPI_Test_cancelled(&status, &is_cancelled) == MPI_SUCCESS && is_cancelled != 0);
  });
  std::vector<std::jthread> workers;
  for (int own = 0; own < threads; ++own) workers.emplace_back(work, own);
  workers.clear();
  MPI_Cancel(&vain);
  waiter.join();
  MPI_Request_free(&vain);
}

orrery_endpoint* job = nullptr;

/// Neither library sees the other's messages, and MPI goes on after the program has left.
void joined_too() {
  if (job == nullptr) CHECK(orrery_join(&job, nullptr) == ORRERY_OK);
  int in = -1;
  orrery_request* native =
      orrery_receive(orrery_world(job), ORRERY_ANY_SOURCE, 0, ORRERY_ANY_TAG, &in, sizeof(in));
  MPI_Send(&size, 1, MPI_INT, partner(), 0, world);
  CHECK(receive(1)[0] == size && !orrery_test(native));
  MPI_Barrier(world);
  CHECK(orrery_finish(orrery_send(orrery_world(job), partner(), 0, &rank, sizeof(rank), nullptr),
                      nullptr, nullptr) == ORRERY_OK);
  CHECK(orrery_finish(native, nullptr, nullptr) == ORRERY_OK && in == partner());
  CHECK(!has_message(world) && orrery_leave(job, nullptr) == ORRERY_OK);
  orrery_endpoint_free(job);
  CHECK(MPI_Barrier(world) == MPI_SUCCESS);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string name = arguments[1];
  if (name == "joined_before") CHECK(orrery_join(&job, nullptr) == ORRERY_OK);
  if (name == "sealed_code" && !seal_code()) return 77;
  begin(name.starts_with("threads"));
  const std::map<std::string, void (*)()> cases{
      {"persistent_buffered_sends", persistent_buffered_sends},
      {"synchronous_sends_wait", synchronous_sends_wait},
      {"cancelled_receives", cancelled_receives},
      {"cancelled_sends", cancelled_sends},
      {"cancelled_unwanted_sends", cancelled_unwanted_sends},
      {"topologies", topologies},
      {"shared_pointers", shared_pointers},
      {"strided_messages", strided_messages},
      {"truncation", truncation},
      {"reused_numbers", reused_numbers},
      {"freed_requests", freed_requests},
      {"discarded_synchronous_sends", discarded_synchronous_sends},
      {"leftovers", leftovers},
      {"made_communicators", made_communicators},
      {"threads_that_share_requests", threads_that_share_requests},
      {"huge_counts", huge_counts},
      {"joined_before", joined_too},
      {"joined_after", joined_too}};
  cases.at(name)();
  CHECK(MPI_Finalize() == MPI_SUCCESS);
  std::puts("done");
}
