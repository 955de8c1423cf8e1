// mpi_survivors CASE SIGNAL [threads]: the last rank gives itself the signal, and the others make
// calls that involve it. Each survivor says when it was through MPI_Finalize.
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <thread>

#include "program.hpp"

namespace {

using namespace program;

int fatal_signal = 0;
int victim = 0;

double seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

/// The victim hears from each survivor first, so that no earlier collective is still under way.
void lose_victim() {
  if (rank != victim) {
    MPI_Send(nullptr, 0, MPI_INT, victim, 99, world);
    return;
  }
  for (int heard = 1; heard < size; ++heard) {
    MPI_Recv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 99, world, MPI_STATUS_IGNORE);
  }
  std::printf("the victim is process %d, lost at %.2f s\n", ::getpid(), seconds());
  std::raise(fatal_signal);
  // It was stopped for longer than a lease, and is now lost to all.
  CHECK(MPI_Recv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 0, world, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  CHECK(MPI_Send(nullptr, 0, MPI_INT, 0, 0, world) != MPI_SUCCESS);
  MPI_Finalize();
  std::exit(0);
}

/// Those in which every rank needs something from every other.
int wait(auto begin) {
  MPI_Request request;
  const int error = begin(&request);
  return error != MPI_SUCCESS ? error : MPI_Wait(&request, MPI_STATUS_IGNORE);
}

std::vector<std::function<int()>> collectives(MPI_Comm comm, int count) {
  static Ints out;
  static Ints in;
  out.resize(large * static_cast<std::size_t>(size));
  in.resize(out.size());
  return {
      [=] { return MPI_Allreduce(out.data(), in.data(), count, MPI_INT, MPI_SUM, comm); },
      [=] { return MPI_Barrier(comm); },
      [=] { return MPI_Allgather(out.data(), count, MPI_INT, in.data(), count, MPI_INT, comm); },
      [=] { return MPI_Alltoall(out.data(), count, MPI_INT, in.data(), count, MPI_INT, comm); },
      [=] {
        return wait(
            std::bind_front(MPI_Iallreduce, out.data(), in.data(), count, MPI_INT, MPI_SUM, comm));
      },
      [=] {
        return wait(std::bind_front(MPI_Ialltoall, out.data(), count, MPI_INT, in.data(), count,
                                    MPI_INT, comm));
      },
      [=] {
        MPI_Comm made;
        return MPI_Comm_dup(comm, &made);
      },
      [=] {
        MPI_Comm made;
        return MPI_Comm_split(comm, 0, 0, &made);
      },
      [=] {
        const Ints counts(size, count);
        Ints starts = numbered(size);
        for (int& start : starts) start *= count;
        return MPI_Allgatherv(out.data(), count, MPI_INT, in.data(), counts.data(), starts.data(),
                              MPI_INT, comm);
      },
      [] {
        MPI_Group all;
        MPI_Comm made;
        MPI_Comm_group(world, &all);
        return MPI_Comm_create_group(world, all, 1, &made);
      }};
}

/// Those that Orrery does by schedules of its own, and in which each rank needs every other.
std::vector<std::function<int()>> scheduled_collectives(MPI_Comm comm, int count) {
  static Ints out(large * static_cast<std::size_t>(size));
  static Ints in(out.size());
  static const Ints counts(size, count);
  int between_groups = 0;
  MPI_Comm_test_inter(comm, &between_groups);
  const void* source = between_groups != 0 ? out.data() : MPI_IN_PLACE;
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create([](void*, void*, int*, MPI_Datatype*) {}, 0, &op);
  return {
      [=] { return wait(std::bind_front(MPI_Ibarrier, comm)); },
      [=] {
        return wait(std::bind_front(MPI_Ialltoall, source, count, MPI_INT, in.data(), count,
                                    MPI_INT, comm));
      },
      [=] {
        return wait(std::bind_front(MPI_Iallreduce, source, in.data(), count, MPI_INT, op, comm));
      },
      [=] { return MPI_Allreduce(source, in.data(), count, MPI_INT, op, comm); },
      [=] { return MPI_Reduce_scatter(source, in.data(), counts.data(), MPI_INT, op, comm); }};
}

/// A barrier among the survivors, on a communicator that they make after the loss.
MPI_Comm recover() {
  MPI_Group all;
  MPI_Group rest;
  MPI_Comm survivors;
  MPI_Comm_group(world, &all);
  MPI_Group_excl(all, 1, &victim, &rest);
  CHECK(MPI_Comm_create_group(world, rest, 0, &survivors) == MPI_SUCCESS);
  int count = 1;
  CHECK(MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_SUM, survivors) == MPI_SUCCESS);
  CHECK(count == size - 1);
  return survivors;
}

/// One of them is under way when the loss is found, and all are tried afterwards. Nobody leaves
/// before the end, so no survivor is freed from a collective by another's MPI_Finalize.
void fail_collectives(MPI_Comm comm, std::size_t first, int count) {
  auto all = collectives(comm, count);
  std::ranges::copy(scheduled_collectives(comm, count), std::back_inserter(all));
  lose_victim();
  CHECK(all[first]() != MPI_SUCCESS);
  for (const auto& collective : all) CHECK(collective() != MPI_SUCCESS);
  recover();
}

/// The victim's own group needs nothing of it, and so may succeed, but only with the right result.
void allgather_between_groups() {
  const int boundary = size / 2;
  MPI_Comm both = bridge(world, boundary);
  Ints ranks(size, -1);
  lose_victim();
  const int error = MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, both);
  ranks.resize(boundary);
  CHECK(error != MPI_SUCCESS || (rank >= boundary && ranks == numbered(boundary)));
  for (const auto& collective : collectives(both, 1)) CHECK(collective() != MPI_SUCCESS);
  recover();
}

/// The victim's agent may take the message back before it knows of the loss.
bool fails_or_is_cancelled(MPI_Request& send) {
  MPI_Status status;
  if (MPI_Wait(&send, &status) != MPI_SUCCESS) return true;
  int cancelled = 0;
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled != 0;
}

void messages() {
  MPI_Comm without;
  MPI_Comm with;
  MPI_Comm_split(world, rank == victim ? 1 : 0, 0, &without);
  MPI_Comm_dup(world, &with);
  const Ints out = numbered(large);
  int in = -1;
  MPI_Request unharmed;
  MPI_Irecv(&in, 1, MPI_INT, MPI_ANY_SOURCE, 0, without, &unharmed);
  MPI_Request requests[3];
  MPI_Irecv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 2, world, &requests[2]);
  lose_victim();

  MPI_Isend(out.data(), large, MPI_INT, victim, 0, world, &requests[0]);
  MPI_Issend(nullptr, 0, MPI_INT, victim, 0, world, &requests[1]);
  MPI_Request racing = MPI_REQUEST_NULL;
  MPI_Issend(nullptr, 0, MPI_INT, victim, 0, world, &racing);
  MPI_Cancel(&racing);
  CHECK(MPI_Probe(victim, 0, world, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  CHECK(fails_or_is_cancelled(racing));
  // After the loss, nobody knows whether the message was received.
  MPI_Cancel(&requests[1]);
  for (MPI_Request& request : requests) CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  CHECK(MPI_Send(nullptr, 0, MPI_INT, victim, 0, world) != MPI_SUCCESS);
  CHECK(MPI_Bsend(nullptr, 0, MPI_INT, victim, 0, world) != MPI_SUCCESS);
  // A loss that was reported on one communicator is still news on another.
  CHECK(MPI_Recv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 0, with, MPI_STATUS_IGNORE) != MPI_SUCCESS);

  // The receive of a failed MPI_Sendrecv doesn't stay behind to take the next message.
  int abandoned = -1;
  CHECK(MPI_Sendrecv(nullptr, 0, MPI_INT, victim, 0, &abandoned, 1, MPI_INT, rank, 1, world,
                     MPI_STATUS_IGNORE) != MPI_SUCCESS);
  MPI_Status statuses[2];
  MPI_Irecv(nullptr, 0, MPI_INT, victim, 0, world, &requests[0]);
  int later = -1;
  MPI_Irecv(&later, 1, MPI_INT, rank, 1, world, &requests[1]);
  CHECK(MPI_Waitall(2, requests, statuses) == MPI_ERR_IN_STATUS);
  CHECK(statuses[0].MPI_ERROR != MPI_SUCCESS && statuses[1].MPI_ERROR == MPI_ERR_PENDING);
  MPI_Send(&rank, 1, MPI_INT, rank, 1, world);
  CHECK(MPI_Wait(&requests[1], MPI_STATUS_IGNORE) == MPI_SUCCESS);
  CHECK(later == rank && abandoned == -1);

  MPI_Send(&size, 1, MPI_INT, (rank + 1) % victim, 0, without);
  CHECK(MPI_Wait(&unharmed, MPI_STATUS_IGNORE) == MPI_SUCCESS && in == size);
}

/// Each waits in its own way for the first of two requests, or for both.
std::vector<std::function<int(MPI_Request*)>> waits() {
  static MPI_Status statuses[2];
  static int indices[2];
  static int over = 0;
  const auto polling = [](auto test) {
    return [=](MPI_Request* two) {
      int error = MPI_SUCCESS;
      for (over = 0; over == 0 && error == MPI_SUCCESS;) error = test(two);
      return error;
    };
  };
  std::vector<std::function<int(MPI_Request*)>> all;
  for (MPI_Status* to : {&statuses[0], MPI_STATUSES_IGNORE}) {
    all.insert(
        all.end(),
        {[=](MPI_Request* two) { return MPI_Wait(two, to); },
         [=](MPI_Request* two) { return MPI_Waitall(2, two, to); },
         [=](MPI_Request* two) { return MPI_Waitany(2, two, indices, to); },
         [=](MPI_Request* two) { return MPI_Waitsome(2, two, &over, indices, to); },
         polling([=](MPI_Request* two) { return MPI_Test(two, &over, to); }),
         polling([=](MPI_Request* two) { return MPI_Testall(2, two, &over, to); }),
         polling([=](MPI_Request* two) { return MPI_Testany(2, two, indices, &over, to); }),
         polling([=](MPI_Request* two) { return MPI_Testsome(2, two, &over, indices, to); }),
         polling([=](MPI_Request* two) { return MPI_Request_get_status(*two, &over, to); })});
  }
  return all;
}

void start_two(MPI_Request* two, bool persistent) {
  (persistent ? MPI_Recv_init : MPI_Irecv)(nullptr, 0, MPI_INT, victim, 0, world, &two[0]);
  (persistent ? MPI_Send_init : MPI_Isend)(nullptr, 0, MPI_INT, victim, 0, world, &two[1]);
  if (persistent) MPI_Startall(2, two);
}

void fail_every_wait() {
  lose_victim();
  CHECK(MPI_Probe(victim, 0, world, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  MPI_Request two[2];
  for (const bool persistent : {false, true}) {
    for (const auto& wait : waits()) {
      start_two(two, persistent);
      CHECK(wait(two) != MPI_SUCCESS);
      for (MPI_Request& left : two) {
        if (left != MPI_REQUEST_NULL) CHECK(MPI_Wait(&left, MPI_STATUS_IGNORE) != MPI_SUCCESS);
      }
    }
    // A call that names one failed request leaves the other to be reported.
    int index = -1;
    int over = 0;
    start_two(two, persistent);
    CHECK(MPI_Waitany(2, two, &index, MPI_STATUS_IGNORE) != MPI_SUCCESS && index == 0);
    CHECK(MPI_Testany(2, two, &index, &over, MPI_STATUS_IGNORE) != MPI_SUCCESS && index == 1);
    start_two(two, persistent);
    CHECK(MPI_Testany(2, two, &index, &over, MPI_STATUS_IGNORE) != MPI_SUCCESS && index == 0);
    CHECK(MPI_Waitany(2, two, &index, MPI_STATUS_IGNORE) != MPI_SUCCESS && index == 1);
    CHECK(MPI_Testany(2, two, &index, &over, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    CHECK(over != 0 && index == MPI_UNDEFINED);
  }
}

/// Rank 0 has heard of the loss and doesn't come, so the others must not wait for it.
void make_without_one() {
  MPI_Group all;
  MPI_Comm made;
  MPI_Comm_group(world, &all);
  lose_victim();
  CHECK((rank == 0 ? MPI_Barrier(world) : MPI_Comm_create_group(world, all, 0, &made)) !=
        MPI_SUCCESS);
  recover();
}

/// The victim is in the upper half, and leads it or not. The rest of that half may have heard of
/// the loss, and not come. The survivors then make an intercommunicator of their own.
void make_intercommunicators(int leader, bool all_come) {
  const bool lower = rank < size / 2;
  MPI_Comm half;
  MPI_Comm rest;
  MPI_Comm both;
  MPI_Comm_split(world, lower ? 0 : 1, 0, &half);
  MPI_Comm_split(world, rank == victim ? 2 : lower ? 0 : 1, 0, &rest);
  lose_victim();
  const int other_half = lower ? size / 2 : 0;
  CHECK((lower || all_come
             ? MPI_Intercomm_create(half, leader, world, other_half + leader, 0, &both)
             : MPI_Barrier(half)) != MPI_SUCCESS);
  CHECK(MPI_Intercomm_create(rest, 0, recover(), other_half, 0, &both) == MPI_SUCCESS);
  const int one = 1;
  int others = 0;
  CHECK(MPI_Allreduce(&one, &others, 1, MPI_INT, MPI_SUM, both) == MPI_SUCCESS);
  CHECK(others == (lower ? victim - size / 2 : size / 2));
}

/// Each survivor gives up with a buffered send that the next will never receive.
void strand_buffered_sends() {
  static std::vector<char> space(large * sizeof(int) + MPI_BSEND_OVERHEAD);
  MPI_Buffer_attach(space.data(), static_cast<int>(space.size()));
  lose_victim();
  MPI_Bsend(numbered(large).data(), large, MPI_INT, (rank + 1) % victim, 0, world);
  CHECK(MPI_Barrier(world) != MPI_SUCCESS);
}

/// The file is deleted as soon as it is open.
void use_file() {
  int process = ::getpid();
  MPI_Bcast(&process, 1, MPI_INT, 0, world);
  const std::string path =
      std::filesystem::temp_directory_path() / ("survivors-" + std::to_string(process));
  const auto open = [&](MPI_File* file) {
    return MPI_File_open(world, path.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, file);
  };
  MPI_File file = MPI_FILE_NULL;
  CHECK(open(&file) == MPI_SUCCESS);
  const MPI_Offset place = rank * MPI_Offset{sizeof(int)};
  const auto write_all = [&] {
    return MPI_File_write_at_all(file, place, &size, 1, MPI_INT, MPI_STATUS_IGNORE);
  };
  CHECK(write_all() == MPI_SUCCESS && MPI_File_sync(file) == MPI_SUCCESS);
  if (rank == 0) ::unlink(path.c_str());
  lose_victim();

  int found = 0;
  CHECK(MPI_File_set_size(file, 100) != MPI_SUCCESS);
  CHECK(write_all() != MPI_SUCCESS);
  CHECK(MPI_File_read_all(file, &found, 1, MPI_INT, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  CHECK(MPI_File_read_at(file, place, &found, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  CHECK(found == size);
  CHECK(MPI_File_close(&file) != MPI_SUCCESS && file == MPI_FILE_NULL);
  CHECK(open(&file) != MPI_SUCCESS);
}

/// Each thread trades messages with the victim on a communicator of its own, until that fails.
void lose_victim_amid_threads() {
  std::vector<std::jthread> threads;
  const auto trade = [](MPI_Comm comm, int other) {
    for (int number = 0, in = -1;; ++number) {
      if (MPI_Sendrecv(&number, 1, MPI_INT, other, 0, &in, 1, MPI_INT, other, 0, comm,
                       MPI_STATUS_IGNORE) != MPI_SUCCESS) {
        return;
      }
      CHECK(in == number);
    }
  };
  std::array<MPI_Comm, 3> comms{};
  for (MPI_Comm& comm : comms) MPI_Comm_dup(world, &comm);
  for (MPI_Comm comm : comms) {
    if (rank >= victim - 1) threads.emplace_back(trade, comm, rank == victim ? rank - 1 : victim);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  lose_victim();
}

int class_in_handler = MPI_SUCCESS;

// NOLINTNEXTLINE(cert-dcl50-cpp, readability-non-const-parameter): MPI prescribes the signature.
void note_error(MPI_Comm* /*comm*/, int* error, ...) {
  MPI_Error_class(*error, &class_in_handler);
}

void note_errors_in_handler() {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(note_error, &handler);
  MPI_Comm_set_errhandler(world, handler);
  MPI_Errhandler_free(&handler);
}

void check_that_error_names_victim() {
  CHECK(MPI_Recv(nullptr, 0, MPI_INT, victim, 0, world, MPI_STATUS_IGNORE) == MPI_ERR_OTHER);
  std::string text(MPI_MAX_ERROR_STRING, ' ');
  int length = 0;
  MPI_Error_string(MPI_ERR_OTHER, text.data(), &length);
  CHECK(text.starts_with("MPI_ERR_OTHER: rank " + std::to_string(victim) + " of"));
}

}  // namespace

int main(int count, char** arguments) {
  const std::string name = arguments[1];
  fatal_signal = std::atoi(arguments[2]);
  begin(count > 3);
  victim = size - 1;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  if (name == "messages") {
    messages();
  } else if (name == "waits") {
    fail_every_wait();
  } else if (name == "busy") {
    lose_victim_amid_threads();
  } else if (name == "stranded") {
    strand_buffered_sends();
  } else if (name == "file") {
    use_file();
  } else if (name == "inter_allgather") {
    allgather_between_groups();
  } else if (name == "absent") {
    make_without_one();
  } else if (name.starts_with("leader") || name == "absent_leader0") {
    make_intercommunicators(name.back() - '0', name.starts_with("leader"));
  } else if (name == "finalize") {
    note_errors_in_handler();
    lose_victim();
  } else {
    // As in "small3", or "inter0": the size of the messages or the communicator, and an index.
    MPI_Comm comm = name.starts_with("inter") ? bridge(world, size / 2) : world;
    const std::size_t first = std::stoul(std::string(name.substr(5)));
    fail_collectives(comm, first, name.starts_with("large") ? large / 4 : 1);
  }
  if (name != "finalize") check_that_error_names_victim();
  // It fails only if no other call has told of the loss.
  CHECK((MPI_Finalize() == MPI_SUCCESS) == (name != "finalize"));
  CHECK(name != "finalize" || class_in_handler == MPI_ERR_OTHER);
  std::printf("finalized at %.2f s\n", seconds());
}
