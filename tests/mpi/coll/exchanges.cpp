// The collectives that move data: what each rank passes, and what it must find afterwards.
#include "mpi/coll/call.hpp"

// The arguments that describe `call.out` or `call.in`, in each form.
#define PLAIN(address, side) address, call.side.count, call.side.type
#define VARYING(address, side) \
  address, call.side.counts.data(), call.side.displacements.data(), call.side.type
#define TYPED(address, side, places) \
  address, call.side.counts.data(), call.side.places.data(), call.side.types.data()

namespace program {
namespace {

using Blocks = std::vector<Words>;

Blocks blocks(int count, const std::function<Words(int)>& block) {
  Blocks all;
  for (int index = 0; index < count; ++index) all.push_back(block(index));
  return all;
}

void draw(Call& call, Buffer& buffer, Form form, const Blocks& contents) {
  Ints lengths;
  for (const Words& words : contents) lengths.push_back(std::ssize(words));
  buffer.draw(call.own, form, lengths, call.unit);
}

void sends(Call& call, Form form, const Blocks& contents) {
  draw(call, call.out, form, contents);
  for (int block = 0; const Words& words : contents) call.out.fill(block++, words);
}

void receives(Call& call, Form form, const Blocks& contents) {
  draw(call, call.in, form, contents);
  for (int block = 0; const Words& words : contents) call.in.expect(block++, words);
}

/// The block of one member. In the plain form, all of a group's have one length.
Words part_of(const Call& call, Form form, int member) {
  return call.content(member, 0, call.length(form == Form::plain ? member % 2 : member, 0));
}

Blocks parts_of_peers(const Call& call, Form form) {
  return blocks(call.on.peers, [&](int peer) { return part_of(call, form, call.on.peer(peer)); });
}

/// Sets out a member's own block, which in place is already among those that it receives.
void contribute(Call& call, Form form) {
  const Words part = part_of(call, form, call.on.self());
  call.in_place ? call.in.fill(call.on.rank, part) : sends(call, Form::plain, {part});
}

void barrier(Call& call) {
  call.make(FORMS(Barrier, barrier));
}

void broadcast(Call& call) {
  const int root = call.draw_root();
  const Words data = part_of(call, Form::plain, 0);
  if (call.is_root || call.is_leaf) receives(call, Form::plain, {data});
  if (call.is_root) call.in.fill(0, data);
  call.make(FORMS(Bcast, bcast), call.in.base(), call.in.count, call.in.type, root);
}

template <Form form>
void gather(Call& call) {
  const int root = call.draw_root();
  if (call.is_root) receives(call, form, parts_of_peers(call, form));
  if (call.is_leaf) contribute(call, form);
  if (form == Form::plain) {
    call.make(FORMS(Gather, gather), PLAIN(call.source(), out), PLAIN(call.in.base(), in), root);
  } else {
    call.make(FORMS(Gatherv, gatherv), PLAIN(call.source(), out), VARYING(call.in.base(), in),
              root);
  }
}

template <Form form>
void scatter(Call& call) {
  const int root = call.draw_root();
  if (call.is_root) sends(call, form, parts_of_peers(call, form));
  if (call.is_leaf && !call.in_place) {
    receives(call, Form::plain, {part_of(call, form, call.on.self())});
  }
  void* part = call.in_place ? MPI_IN_PLACE : call.in.base();
  if (form == Form::plain) {
    call.make(FORMS(Scatter, scatter), PLAIN(call.out.base(), out), PLAIN(part, in), root);
  } else {
    call.make(FORMS(Scatterv, scatterv), VARYING(call.out.base(), out), PLAIN(part, in), root);
  }
}

template <Form form>
void allgather(Call& call) {
  receives(call, form, parts_of_peers(call, form));
  contribute(call, form);
  if (form == Form::plain) {
    call.make(FORMS(Allgather, allgather), PLAIN(call.source(), out), PLAIN(call.in.base(), in));
  } else {
    call.make(FORMS(Allgatherv, allgatherv), PLAIN(call.source(), out),
              VARYING(call.in.base(), in));
  }
}

template <Form form>
void alltoall(Call& call) {
  const auto block = [&](int from, int to) {
    if (form == Form::plain) return call.content(from, to, call.length(from % 2, 0));
    const bool swapped = call.in_place && from > to;
    return call.content(from, to, swapped ? call.length(to, from) : call.length(from, to));
  };
  const Communicator& on = call.on;
  const Blocks outgoing =
      blocks(on.peers, [&](int peer) { return block(on.self(), on.peer(peer)); });
  receives(call, form, blocks(on.peers, [&](int peer) { return block(on.peer(peer), on.self()); }));
  if (!call.in_place) sends(call, form, outgoing);
  for (int peer = 0; call.in_place && peer < on.peers; ++peer) {
    call.in.fill(peer, outgoing[peer]);
    call.in.expect(peer, block(on.peer(peer), on.self()));
  }
  const void* out = call.source();
  void* in = call.in.base();
  if (form == Form::plain) {
    call.make(FORMS(Alltoall, alltoall), PLAIN(out, out), PLAIN(in, in));
  } else if (form == Form::varying) {
    call.make(FORMS(Alltoallv, alltoallv), VARYING(out, out), VARYING(in, in));
  } else {
    call.make(FORMS(Alltoallw, alltoallw), TYPED(out, out, displacements),
              TYPED(in, in, displacements));
  }
}

/// A block from MPI_PROC_NULL stays as it was.
void receives_from_neighbours(Call& call, Form form,
                              const std::function<Words(const Neighbour&)>& block) {
  const std::vector<Neighbour>& sources = call.on.sources;
  const Blocks contents =
      blocks(std::ssize(sources), [&](int index) { return block(sources[index]); });
  draw(call, call.in, form, contents);
  for (int index = 0; index < std::ssize(sources); ++index) {
    if (sources[index].rank != MPI_PROC_NULL) call.in.expect(index, contents[index]);
  }
}

template <Form form>
void neighbor_allgather(Call& call) {
  sends(call, Form::plain, {part_of(call, form, call.on.self())});
  receives_from_neighbours(call, form, [&](const Neighbour& source) {
    return part_of(call, form, call.on.peer(source.rank));
  });
  const void* out = call.out.base();
  void* in = call.in.base();
  if (form == Form::plain) {
    if (call.on.sources.empty()) call.in.count = call.out.count, call.in.type = call.out.type;
    call.make(FORMS(Neighbor_allgather, neighbor_allgather), PLAIN(out, out), PLAIN(in, in));
  } else {
    call.make(FORMS(Neighbor_allgatherv, neighbor_allgatherv), PLAIN(out, out), VARYING(in, in));
  }
}

template <Form form>
void neighbor_alltoall(Call& call) {
  const auto block = [&](const Neighbour& other) {
    return call.content(other.edge, 0, call.length(form == Form::plain ? 0 : other.edge, 0));
  };
  const std::vector<Neighbour>& to = call.on.destinations;
  sends(call, form, blocks(std::ssize(to), [&](int index) { return block(to[index]); }));
  receives_from_neighbours(call, form, block);
  const void* out = call.out.base();
  void* in = call.in.base();
  if (form == Form::plain) {
    // MPI wants one length throughout, even where a rank has no use for one of the two.
    if (to.empty()) call.out.count = call.in.count, call.out.type = call.in.type;
    if (call.on.sources.empty()) call.in.count = call.out.count, call.in.type = call.out.type;
    call.make(FORMS(Neighbor_alltoall, neighbor_alltoall), PLAIN(out, out), PLAIN(in, in));
  } else if (form == Form::varying) {
    call.make(FORMS(Neighbor_alltoallv, neighbor_alltoallv), VARYING(out, out), VARYING(in, in));
  } else {
    call.make(FORMS(Neighbor_alltoallw, neighbor_alltoallw), TYPED(out, out, offsets),
              TYPED(in, in, offsets));
  }
}

}  // namespace

std::vector<Collective> exchanges() {
  return {{"barrier", barrier},
          {"bcast", broadcast},
          {"gather", gather<Form::plain>},
          {"gatherv", gather<Form::varying>},
          {"scatter", scatter<Form::plain>},
          {"scatterv", scatter<Form::varying>},
          {"allgather", allgather<Form::plain>},
          {"allgatherv", allgather<Form::varying>},
          {"alltoall", alltoall<Form::plain>},
          {"alltoallv", alltoall<Form::varying>},
          {"alltoallw", alltoall<Form::typed>},
          {"neighbor_allgather", neighbor_allgather<Form::plain>, true},
          {"neighbor_allgatherv", neighbor_allgather<Form::varying>, true},
          {"neighbor_alltoall", neighbor_alltoall<Form::plain>, true},
          {"neighbor_alltoallv", neighbor_alltoall<Form::varying>, true},
          {"neighbor_alltoallw", neighbor_alltoall<Form::typed>, true}};
}

}  // namespace program
