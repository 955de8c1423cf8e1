// Makes random calls of every collective, on random communicators and with random datatypes, and
// compares each rank's memory afterwards with what the standard says.
//
//     mpi_collectives SEED ROUNDS THREADS [COLLECTIVE]
//
// A round has several calls on one communicator, of which the nonblocking ones overlap.
#include <chrono>
#include <list>
#include <thread>

#include "mpi/coll/call.hpp"
#include "mpi/completion.hpp"

namespace program {
namespace {

Communicator describe(const std::string& name, MPI_Comm comm) {
  Communicator on;
  on.name = name;
  on.comm = comm;
  int is_inter = 0;
  MPI_Comm_rank(comm, &on.rank);
  MPI_Comm_size(comm, &on.size);
  MPI_Comm_test_inter(comm, &is_inter);
  on.is_inter = is_inter != 0;
  on.peers = on.size;
  if (on.is_inter) MPI_Comm_remote_size(comm, &on.peers);
  return on;
}

Communicator split(const std::string& name, int colour, int key) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_split(world, colour, key, &comm);
  return describe(name, comm);
}

Communicator two_groups(int boundary) {
  Communicator on = describe("two groups", bridge(world, boundary));
  on.side = rank < boundary ? 0 : 1;
  return on;
}

/// An axis of one or two ranks that wraps around makes a rank's two neighbours the same.
Communicator grid(Dice& dice) {
  constexpr int axes = 3;
  Ints lengths(axes);
  const Ints wraps{1, dice.between(0, 1), dice.between(0, 1)};
  MPI_Dims_create(size, axes, lengths.data());
  std::ranges::rotate(lengths, lengths.begin() + dice.between(0, axes - 1));
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Cart_create(world, axes, lengths.data(), wraps.data(), 0, &comm);
  Communicator on = describe("a grid", comm);
  on.has_topology = true;
  for (int axis = 0; axis < axes; ++axis) {
    int lower = 0;
    int upper = 0;
    MPI_Cart_shift(comm, axis, 1, &lower, &upper);
    const auto edge = [&](int from, int upwards) { return (from * axes + axis) * 2 + upwards; };
    on.sources.insert(on.sources.end(), {{lower, edge(lower, 1)}, {upper, edge(upper, 0)}});
    on.destinations.insert(on.destinations.end(), {{lower, edge(rank, 0)}, {upper, edge(rank, 1)}});
  }
  return on;
}

/// It has loops, repeated edges, and ranks without sources or destinations.
Communicator directed_graph(Dice& dice) {
  std::vector<Neighbour> sources;
  std::vector<Neighbour> destinations;
  Ints from_ranks{};
  Ints to_ranks{};
  for (int edge = 0; edge < 3 * size / 2; ++edge) {
    const int from = dice.between(0, size - 1);
    const int to = dice.between(0, size - 1);
    if (to == rank) sources.push_back({from, edge}), from_ranks.push_back(from);
    if (from == rank) destinations.push_back({to, edge}), to_ranks.push_back(to);
  }
  MPI_Comm comm = MPI_COMM_NULL;
  const Ints weights(2 * size, 1);
  MPI_Dist_graph_create_adjacent(world, std::ssize(sources), from_ranks.data(), weights.data(),
                                 std::ssize(destinations), to_ranks.data(), weights.data(),
                                 MPI_INFO_NULL, 0, &comm);
  Communicator on = describe("a directed graph", comm);
  on.has_topology = true;
  on.sources = sources;
  on.destinations = destinations;
  return on;
}

/// Rank 0 is a neighbour of all the others.
Communicator star() {
  Ints edges = numbered(size - 1, 1);
  edges.resize(2 * size, 0);
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Graph_create(world, size, numbered(size, size - 1).data(), edges.data(), 0, &comm);
  Communicator on = describe("a star", comm);
  on.has_topology = true;
  for (int other = rank == 0 ? 1 : 0; other < (rank == 0 ? size : 1); ++other) {
    on.sources.push_back({other, other * size + rank});
    on.destinations.push_back({other, rank * size + other});
  }
  return on;
}

std::vector<Communicator> draw_communicators(Dice& dice) {
  std::vector<Communicator> all{split("all ranks", 0, -rank), split("one rank", rank, 0),
                                split("some ranks", rank < dice.between(1, size), rank), grid(dice),
                                directed_graph(dice)};
  if (size == 1) return all;
  all.insert(all.end(), {star(), two_groups(size / 2), two_groups(dice.between(1, size - 1))});
  return all;
}

struct Made {
  Made(const Communicator& on, std::uint64_t seed, const char* collective)
      : call(on, seed), name(collective) {}

  void check() {
    if (call.out.is_as_expected() && call.in.is_as_expected()) return;
    constexpr const char* modes[] = {"blocking", "nonblocking", "persistent"};
    std::fprintf(stderr, "wrong: %s %s%s on %s, at rank %d of %d, in units of %d words\n",
                 modes[static_cast<int>(call.mode)], name, call.in_place ? " in place" : "",
                 call.on.name.c_str(), call.on.rank, call.on.size, call.unit);
    MPI_Abort(world, 1);
  }

  Call call;
  const char* name;
};

/// The members start their persistent requests, and wait, each in an order of its own.
void play_round(const Communicator& on, const std::vector<Collective>& collectives, Dice& dice) {
  std::list<Made> calls;
  for (int left = dice.between(1, 6); left > 0; --left) {
    const Collective& chosen = collectives[dice.between(0, std::ssize(collectives) - 1)];
    const std::uint64_t seed = dice.bits();
    if ((chosen.needs_topology && !on.has_topology) || (chosen.needs_one_group && on.is_inter)) {
      continue;
    }
    Call& call = calls.emplace_back(on, seed, chosen.name).call;
    chosen.make(call);
    call.out.free_types();
    call.in.free_types();
  }
  if (on.rank % 2 == 1) calls.reverse();
  for (int start = 0; start < 2; ++start) {
    for (Made& made : calls) {
      if (made.call.mode != Mode::persistent) continue;
      made.call.reset();
      MPI_Start(&made.call.request);
    }
    for (Made& made : calls) {
      MPI_Wait(&made.call.request, MPI_STATUS_IGNORE);
      // This shows the thread sanitizer the order that MPI_Wait has given a persistent request.
      CHECK(orrery::mpi::has_ended(made.call.request));
      made.check();
    }
  }
  for (Made& made : calls) {
    if (made.call.mode == Mode::persistent) MPI_Request_free(&made.call.request);
  }
}

/// All ranks are on one host, and so read the same clock.
void check_barriers_between_groups() {
  const auto now = [] { return std::chrono::steady_clock::now().time_since_epoch().count(); };
  Communicator on = two_groups(size / 2);
  for (int late = 0; late < std::min(size, 6); ++late) {
    if (rank == late) std::this_thread::sleep_for(std::chrono::milliseconds(30));
    long entered = now();
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Ibarrier(on.comm, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    const long left = now();
    MPI_Bcast(&entered, 1, MPI_LONG, late, world);
    CHECK((late < size / 2) == (on.side == 0) || left >= entered);
  }
  MPI_Comm_free(&on.comm);
}

}  // namespace
}  // namespace program

int main(int argc, char** argv) {
  using namespace program;
  const int rounds = std::atoi(argv[2]);
  const int thread_count = std::atoi(argv[3]);
  begin(thread_count > 1);
  std::vector<Collective> collectives = exchanges();
  std::ranges::copy(reductions(), std::back_inserter(collectives));
  const std::string only = argc > 4 ? argv[4] : "";
  std::erase_if(collectives, [&](const auto& one) { return !only.empty() && one.name != only; });
  CHECK(!collectives.empty());
  if (size > 1 && (only.empty() || only == "barrier")) check_barriers_between_groups();

  Dice dice(std::atoi(argv[1]));
  std::vector<std::vector<Communicator>> communicators(thread_count);
  for (auto& of_thread : communicators) of_thread = draw_communicators(dice);
  const auto play = [&](const std::vector<Communicator>& own, std::uint64_t seed) {
    Dice thread_dice(seed);
    for (int round = 0; round < rounds; ++round) {
      play_round(own[round % own.size()], collectives, thread_dice);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (int index = 1; index < thread_count; ++index) {
      threads.emplace_back(play, communicators[index], dice.bits());
    }
    play(communicators[0], dice.bits());
  }
  for (auto& of_thread : communicators) {
    for (Communicator& on : of_thread) MPI_Comm_free(&on.comm);
  }
  MPI_Finalize();
  std::puts("done");
}
