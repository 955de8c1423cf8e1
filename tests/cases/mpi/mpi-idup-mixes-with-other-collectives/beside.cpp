// Runs another call while an MPI_Comm_idup is pending. Run one as `beside NAME` on four ranks.
// It prints WRONG for each wrong result, then "done".
#include <mpi.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

const MPI_Comm world = MPI_COMM_WORLD;
int self = 0;

void expect(bool right, const char* what) {
  static std::atomic<int> told = 0;
  if (!right && told++ < 3) std::printf("WRONG: %s\n", what);
}

int sum_over(MPI_Comm comm) {
  int inter = 0;
  int size = 0;
  MPI_Comm_test_inter(comm, &inter);
  inter != 0 ? MPI_Comm_remote_size(comm, &size) : MPI_Comm_size(comm, &size);
  return 1000 * size;
}

void check_and_free(MPI_Comm comm) {
  const int term = 1000;
  int sum = 0;
  MPI_Allreduce(&term, &sum, 1, MPI_INT, MPI_SUM, comm);
  expect(sum == sum_over(comm), "a sum on the new communicator");
  MPI_Comm_free(&comm);
}

void allreduce(MPI_Comm parent) {
  const int term = 1000;
  int sum = 0;
  MPI_Request request;
  MPI_Iallreduce(&term, &sum, 1, MPI_INT, MPI_SUM, parent, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  expect(sum == sum_over(parent), "a sum on the parent");
}

void alltoallv(MPI_Comm parent) {
  const int ones[] = {1, 1, 1, 1};
  const int places[] = {0, 1, 2, 3};
  int got[4] = {};
  MPI_Alltoallv(ones, ones, places, MPI_INT, got, ones, places, MPI_INT, parent);
  expect(got[0] == 1, "an exchange on the parent");
}

void duplicate(MPI_Comm parent) {
  MPI_Comm copy;
  MPI_Comm_dup(parent, &copy);
  check_and_free(copy);
}

void duplicate_too(MPI_Comm parent) {
  MPI_Comm copy;
  MPI_Request request;
  MPI_Comm_idup(parent, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  check_and_free(copy);
}

/// The groups are rank 0 and the rest.
MPI_Comm join_parts() {
  MPI_Comm part;
  MPI_Comm both;
  MPI_Comm_split(world, self == 0, 0, &part);
  MPI_Intercomm_create(part, 0, world, self == 0 ? 1 : 0, 0, &both);
  MPI_Comm_free(&part);
  return both;
}

void intercomm(MPI_Comm /*parent*/) {
  check_and_free(join_parts());
}

/// The members begin duplications of different parents in different orders, and have different
/// numbers free. Each copy must have its parent's attribute.
void many(MPI_Comm /*parent*/) {
  constexpr int count = 6;
  std::vector<MPI_Comm> own(self);
  for (MPI_Comm& comm : own) MPI_Comm_dup(MPI_COMM_SELF, &comm);
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
  MPI_Comm parents[count];
  MPI_Comm copies[count];
  MPI_Request requests[count];
  for (MPI_Comm& parent : parents) {
    MPI_Comm_dup(world, &parent);
    MPI_Comm_set_attr(parent, key, &parent);
  }
  for (int step = 0; step < count; ++step) {
    const int at = self % 2 == 0 ? (step + self) % count : count - 1 - step;
    MPI_Comm_idup(parents[at], &copies[at], &requests[at]);
  }
  MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
  for (int at = 0; at < count; ++at) {
    void* value = nullptr;
    int found = 0;
    MPI_Comm_get_attr(copies[at], key, &value, &found);
    expect(found != 0 && value == &parents[at], "the attribute of a copy");
    check_and_free(copies[at]);
    MPI_Comm_free(&parents[at]);
  }
  for (MPI_Comm& comm : own) MPI_Comm_free(&comm);
}

void threads(MPI_Comm parent) {
  MPI_Comm parents[3];
  for (MPI_Comm& comm : parents) MPI_Comm_dup(parent, &comm);
  {
    const std::jthread first(duplicate_too, parents[0]);
    const std::jthread second(duplicate_too, parents[1]);
    duplicate(parents[2]);
  }
  for (MPI_Comm& comm : parents) MPI_Comm_free(&comm);
}

}  // namespace

int main(int, char** arguments) {
  const std::map<std::string, void (*)(MPI_Comm)> calls{
      {"allreduce", allreduce}, {"alltoallv", alltoallv}, {"dup", duplicate},
      {"idup", duplicate_too},  {"intercomm", intercomm}, {"many", many},
      {"threads", threads}};
  const std::string name = arguments[1];
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr, name == "threads" ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE,
                  &provided);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  MPI_Comm_rank(world, &self);
  for (MPI_Comm parent : {world, join_parts()}) {
    for (int round = 0; round < 12; ++round) {
      MPI_Comm copy;
      MPI_Request request;
      MPI_Comm_idup(parent, &copy, &request);
      // One rank lets the duplication take some steps before the other call starts.
      for (int step = 0, over = 0; self == round % 4 && step < 2 * round; ++step) {
        MPI_Request_get_status(request, &over, MPI_STATUS_IGNORE);
        usleep(200);
      }
      calls.at(name)(parent);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      check_and_free(copy);
    }
  }
  // A copy may be left to MPI_Finalize, and its parent may be freed while it is being made.
  for (MPI_Comm parent : {join_parts(), join_parts()}) {
    MPI_Comm copy;
    MPI_Request request;
    MPI_Comm_idup(parent, &copy, &request);
    MPI_Comm_free(&parent);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    allreduce(copy);
  }
  std::puts("done");
  return MPI_Finalize();
}
