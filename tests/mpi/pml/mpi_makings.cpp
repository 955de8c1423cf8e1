// mpi_makings NAME: communicators that Open MPI makes wrongly or never. It needs four ranks.
#include <algorithm>
#include <array>
#include <chrono>
#include <string>
#include <thread>

#include "program.hpp"

namespace {

using namespace program;
using namespace std::chrono_literals;

MPI_Group part_of(MPI_Comm comm, const Ints& ranks) {
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Group part = MPI_GROUP_NULL;
  MPI_Comm_group(comm, &all);
  MPI_Group_incl(all, static_cast<int>(ranks.size()), ranks.data(), &part);
  return part;
}

void inherit_nothing() {
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Comm made = MPI_COMM_NULL;
  int key = 0;
  MPI_Cart_create(world, 1, &size, &size, 0, &ring);
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
  MPI_Comm_set_attr(ring, key, &size);
  MPI_Comm_create_group(ring, part_of(ring, {3, 2, 1, 0}), 0, &made);
  void* value = nullptr;
  int is_found = 0;
  int topology = 0;
  MPI_Comm_get_attr(made, key, static_cast<void*>(&value), &is_found);
  MPI_Topo_test(made, &topology);
  CHECK(is_found == 0 && topology == MPI_UNDEFINED);
}

void choose_from_both_groups() {
  MPI_Comm both = bridge(world, 2);
  const std::vector<Ints> choices{{}, {1}, {0, 1}, {1, 0}};
  for (const Ints& lower : choices) {
    for (const Ints& upper : choices) {
      const Ints& own = rank < 2 ? lower : upper;
      const Ints& remote = rank < 2 ? upper : lower;
      const int in_half = rank % 2;
      MPI_Comm made = MPI_COMM_NULL;
      MPI_Comm_create(both, part_of(both, own), &made);
      CHECK((made == MPI_COMM_NULL) == (remote.empty() || std::ranges::count(own, in_half) == 0));
      if (made == MPI_COMM_NULL) continue;
      Ints heard(remote.size());
      MPI_Allgather(&in_half, 1, MPI_INT, heard.data(), 1, MPI_INT, made);
      CHECK(heard == remote);
      MPI_Comm_free(&made);
    }
  }
}

void map_too_many() {
  const Ints ends{1, 2, 3};
  const Ints edges{1, 2, 0};
  int place = 0;
  MPI_Cart_map(world, 1, &ends[2], edges.data(), &place);
  CHECK(place == (rank < 3 ? rank : MPI_UNDEFINED));
  MPI_Graph_map(world, 3, ends.data(), edges.data(), &place);
  CHECK(place == (rank < 3 ? rank : MPI_UNDEFINED));
}

MPI_Comm duplicate(MPI_Comm parent) {
  MPI_Comm made = MPI_COMM_NULL;
  MPI_Comm_dup(parent, &made);
  return made;
}

MPI_Comm split(MPI_Comm parent) {
  MPI_Comm made = MPI_COMM_NULL;
  MPI_Comm_split(parent, 0, -rank, &made);
  return made;
}

MPI_Comm regroup(MPI_Comm parent) {
  MPI_Comm made = MPI_COMM_NULL;
  MPI_Comm_create_group(parent, part_of(parent, {1, 0, 3, 2}), 0, &made);
  return made;
}

MPI_Comm halve(MPI_Comm parent) {
  return bridge(parent, 2);
}

/// Neighbours start their two threads in opposite orders. So the first waits in its making, while
/// the second must finish one of its own before it joins the neighbour's.
void make_crosswise(MPI_Comm (*make_parent)(MPI_Comm), MPI_Comm (*make)(MPI_Comm)) {
  const std::array together{make_parent(world), make_parent(world)};
  const std::array alone{duplicate(MPI_COMM_SELF), duplicate(MPI_COMM_SELF)};
  const auto work = [&](int thread) {
    duplicate(alone.at(thread));
    int highest = 0;
    MPI_Allreduce(&thread, &highest, 1, MPI_INT, MPI_MAX, make(together.at(thread)));
    CHECK(highest == thread);
  };
  const std::jthread first(work, rank % 2);
  std::this_thread::sleep_for(100ms);
  work(1 - rank % 2);
}

/// Only their tags tell these makings apart.
void join_by_tags() {
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(world, rank / 2, 0, &half);
  const auto work = [](MPI_Comm local, int tag) {
    for (int round = 0; round < 5; ++round) {
      MPI_Comm both = MPI_COMM_NULL;
      MPI_Intercomm_create(local, 0, world, rank < 2 ? 2 : 0, tag, &both);
      int heard = 0;
      MPI_Allreduce(&tag, &heard, 1, MPI_INT, MPI_MAX, both);
      CHECK(heard == tag);
    }
  };
  MPI_Comm copy = duplicate(half);
  const std::jthread other(work, copy, 1);
  work(half, 2);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string name = arguments[1];
  begin(name == "threads");
  if (name == "threads") {
    for (const auto make : {duplicate, split, regroup, halve}) make_crosswise(duplicate, make);
    for (const auto make : {duplicate, split}) make_crosswise(halve, make);
    join_by_tags();
  } else if (name == "maps") {
    map_too_many();
  } else {
    inherit_nothing();
    choose_from_both_groups();
  }
  CHECK(MPI_Finalize() == MPI_SUCCESS);
  std::puts("done");
}
