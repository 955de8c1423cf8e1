// The public collectives, each put into the one form that the library checks and runs.
#include "rank/collective/collective.hpp"

namespace orrery {
namespace {

using collective::Kind;
using rank::start_collective;

Result<> finish(Request request) {
  return request.wait().map([](const Completion&) {});
}

}  // namespace

Request Group::start_barrier() const {
  return start_collective(state_, {{.kind = Kind::barrier}});
}

Request Group::start_broadcast(Rank root, Bytes data) const {
  return start_collective(state_, {{.kind = Kind::broadcast, .root = root.value}, {}, data});
}

Request Group::start_reduce(Rank root, ConstBytes values, Bytes result,
                            const Operator& combine) const {
  return start_collective(state_, {{.kind = Kind::reduce, .root = root.value}, values, result},
                          &combine);
}

Request Group::start_allreduce(ConstBytes values, Bytes result, const Operator& combine) const {
  return start_collective(state_, {{.kind = Kind::allreduce}, values, result}, &combine);
}

Request Group::start_scan(ConstBytes values, Bytes result, const Operator& combine) const {
  return start_collective(state_, {{.kind = Kind::scan}, values, result}, &combine);
}

Request Group::start_exclusive_scan(ConstBytes values, Bytes result,
                                    const Operator& combine) const {
  return start_collective(state_, {{.kind = Kind::exclusive_scan}, values, result}, &combine);
}

Request Group::start_reduce_scatter(ConstBlocks values, Bytes mine, const Operator& combine) const {
  const collective::Call call{
      .kind = Kind::reduce_scatter, .varies = values.vary, .input_parts = values.parts};
  return start_collective(state_, {call, values.bytes, mine}, &combine);
}

Request Group::start_gather(Rank root, ConstBytes mine, Blocks all) const {
  const collective::Call call{
      .kind = Kind::gather, .varies = all.vary, .root = root.value, .output_parts = all.parts};
  return start_collective(state_, {call, mine, all.bytes});
}

Request Group::start_scatter(Rank root, ConstBlocks all, Bytes mine) const {
  const collective::Call call{
      .kind = Kind::scatter, .varies = all.vary, .root = root.value, .input_parts = all.parts};
  return start_collective(state_, {call, all.bytes, mine});
}

Request Group::start_allgather(ConstBytes mine, Blocks all) const {
  const collective::Call call{
      .kind = Kind::allgather, .varies = all.vary, .output_parts = all.parts};
  return start_collective(state_, {call, mine, all.bytes});
}

Request Group::start_alltoall(ConstBlocks outgoing, Blocks incoming) const {
  const collective::Call call{.kind = Kind::alltoall,
                              .varies = outgoing.vary || incoming.vary,
                              .input_parts = outgoing.parts,
                              .output_parts = incoming.parts};
  return start_collective(state_, {call, outgoing.bytes, incoming.bytes});
}

Request Group::start_sparse_exchange(std::span<const Parcel> outgoing,
                                     std::vector<ReceivedParcel>& incoming) const {
  return start_collective(state_, {.call{.kind = Kind::sparse_exchange},
                                   .outgoing = outgoing,
                                   .incoming{std::shared_ptr<void>(), &incoming}});
}

Result<> Group::barrier() const {
  return finish(start_barrier());
}

Result<> Group::broadcast(Rank root, Bytes data) const {
  return finish(start_broadcast(root, data));
}

Result<> Group::allgather(ConstBytes mine, Bytes all) const {
  return finish(start_allgather(mine, all));
}

Result<> Group::allreduce(Bytes values, Element element, Reduction reduction) const {
  return finish(start_allreduce(values, values, {element, reduction}));
}

}  // namespace orrery
