// One member of a collective fails by itself, in each way and each form. No other may wait for it,
// or take its next call for this one.
#include <sys/mman.h>

#include <algorithm>
#include <functional>

#include "mpi/pml/program.hpp"

#if OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#define PERSISTENT(Name) MPIX_##Name##_init
#else
#define PERSISTENT(Name) MPI_##Name##_init
#endif

#define IN_FORM(Name, name, ...) in_form(MPI_##Name, MPI_I##name, PERSISTENT(Name), __VA_ARGS__)

namespace {

using namespace program;

enum class Form { blocking, nonblocking, persistent };

constexpr int culprit = 1;
Form form = Form::blocking;
Ints out;
Ints in;

int in_form(auto blocking, auto nonblocking, auto persistent, auto... arguments) {
  if (form == Form::blocking) return blocking(arguments...);
  MPI_Request request = MPI_REQUEST_NULL;
  int error = form == Form::nonblocking ? nonblocking(arguments..., &request)
                                        : persistent(arguments..., MPI_INFO_NULL, &request);
  if (error != MPI_SUCCESS) return error;
  if (form == Form::persistent) MPI_Start(&request);
  error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  return error;
}

/// It is told whether this member is to make the mistake.
using Collective = std::function<int(MPI_Comm, bool errs)>;

int allgather(int wrong_count, MPI_Comm comm, bool errs) {
  return IN_FORM(Allgather, allgather, out.data(), errs ? wrong_count : 2, MPI_INT, in.data(), 2,
                 MPI_INT, comm);
}

int allgatherv(int wrong_count, MPI_Comm comm, bool errs) {
  const Ints counts(size, 2);
  const Ints starts{0, 2, 4, 6};
  return IN_FORM(Allgatherv, allgatherv, out.data(), errs ? wrong_count : 2, MPI_INT, in.data(),
                 counts.data(), starts.data(), MPI_INT, comm);
}

int alltoall(int wrong_count, MPI_Comm comm, bool errs) {
  return IN_FORM(Alltoall, alltoall, out.data(), errs ? wrong_count : 2, MPI_INT, in.data(), 2,
                 MPI_INT, comm);
}

int scatter_into_too_little(MPI_Comm comm, bool errs) {
  return IN_FORM(Scatter, scatter, out.data(), 2, MPI_INT, in.data(), errs ? 1 : 2, MPI_INT,
                 culprit, comm);
}

int broadcast_into_too_little(MPI_Comm comm, bool errs) {
  return IN_FORM(Bcast, bcast, in.data(), errs ? 1 : 2, MPI_INT, 0, comm);
}

int broadcast_from_nobody(MPI_Comm comm, bool errs) {
  return IN_FORM(Bcast, bcast, in.data(), 2, MPI_INT, errs ? size : culprit, comm);
}

int reduce_without_operator(MPI_Comm comm, bool errs) {
  return IN_FORM(Allreduce, allreduce, out.data(), in.data(), 2, MPI_INT,
                 errs ? MPI_OP_NULL : MPI_SUM, comm);
}

int exchange_from_a_bad_buffer(MPI_Comm comm, bool errs) {
  static const void* unreadable =
      ::mmap(nullptr, out.size() * sizeof(int), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Ints counts(size, large);
  counts[rank] = 0;
  Ints starts(size);
  std::exclusive_scan(counts.begin(), counts.end(), starts.begin(), 0);
  return IN_FORM(Alltoallv, alltoallv, errs ? unreadable : out.data(), counts.data(), starts.data(),
                 MPI_INT, in.data(), counts.data(), starts.data(), MPI_INT, comm);
}

MPI_Comm copy_of_world() {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK(MPI_Comm_dup(world, &comm) == MPI_SUCCESS);
  return comm;
}

/// A failure may also end an earlier collective that is still under way at a slow member.
void await_all() {
  for (int peer = 0; peer < size; ++peer) MPI_Send(nullptr, 0, MPI_INT, peer, 0, world);
  for (int peer = 0; peer < size; ++peer)
    MPI_Recv(nullptr, 0, MPI_INT, peer, 0, world, MPI_STATUS_IGNORE);
}

void expect_breakage(MPI_Comm comm, const Collective& call, int warm_ups) {
  for (int round = 0; round < warm_ups; ++round) CHECK(call(comm, false) == MPI_SUCCESS);
  await_all();
  CHECK(call(comm, rank == culprit) != MPI_SUCCESS || rank != culprit);
  // The others must come back whether or not the culprit makes another call there.
  if (warm_ups == 0) CHECK(MPI_Barrier(world) == MPI_SUCCESS);
  CHECK(allgather(2, comm, false) != MPI_SUCCESS);
  CHECK(MPI_Barrier(comm) != MPI_SUCCESS);
  CHECK(MPI_Barrier(world) == MPI_SUCCESS);
  MPI_Comm_free(&comm);
}

void fail_in_each_way(int warm_ups) {
  for (const auto call : {allgather, allgatherv, alltoall}) {
    for (const int count : {1, 3, -1})
      expect_breakage(copy_of_world(), std::bind_front(call, count), warm_ups);
  }
  for (const auto call : {scatter_into_too_little, broadcast_into_too_little, broadcast_from_nobody,
                          reduce_without_operator, exchange_from_a_bad_buffer}) {
    expect_breakage(copy_of_world(), call, warm_ups);
  }
  expect_breakage(bridge(world, 2), reduce_without_operator, warm_ups);
}

int exchange_long_blocks(MPI_Comm comm, bool errs) {
  return MPI_Alltoall(out.data(), errs ? -1 : large, MPI_INT, in.data(), large, MPI_INT, comm);
}

void be_refused_in_blocking_calls() {
  for (const int warm_ups : {0, 24}) {
    for (const auto call : {allgather, allgatherv, alltoall})
      expect_breakage(copy_of_world(), std::bind_front(call, -1), warm_ups);
    for (const auto call : {broadcast_from_nobody, reduce_without_operator, exchange_long_blocks})
      expect_breakage(copy_of_world(), call, warm_ups);
  }
}

/// Such members are still in step.
void let_all_be_refused() {
  for (const auto call : {broadcast_from_nobody, reduce_without_operator}) {
    CHECK(call(world, true) != MPI_SUCCESS && call(world, true) != MPI_SUCCESS);
    CHECK(call(world, false) == MPI_SUCCESS);
  }
}

}  // namespace

/// With an argument, it makes only the mistakes that a job on Open MPI's transports survives.
int main(int argc, char** /*argv*/) {
  begin(false);
  CHECK(size == 4);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  out = in = numbered(size * large);
  if (argc > 1) be_refused_in_blocking_calls();
  for (const Form each : {Form::blocking, Form::nonblocking, Form::persistent}) {
    form = each;
    let_all_be_refused();
    if (argc > 1) continue;
    // After about 20 calls, the members of a machine share a segment.
    for (const int warm_ups : {0, each == Form::persistent ? 1 : 24}) fail_in_each_way(warm_ups);
  }
  // Nobody is lost, so the ranks still meet at the end.
  await_all();
  CHECK(argc > 1 || alltoall(1, world, rank == culprit) != MPI_SUCCESS);
  CHECK(MPI_Finalize() == MPI_SUCCESS);
  std::puts("done");
}
