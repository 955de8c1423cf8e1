#include "collective/sim/workload.hpp"

#include "wire/blame.hpp"

namespace orrery::collective::sim {
namespace {

using wire::stir;

struct Value {
  std::uint32_t first;
  std::uint32_t second;
};

/// Composes the maps x -> first * x + second.
Value compose(Value lower, Value upper) {
  return {lower.first * upper.first, lower.second * upper.first + upper.second};
}

/// Like a sum of floating-point numbers, the second half depends on how the terms are grouped.
Value add(Value lower, Value upper) {
  return {lower.first + upper.first, static_cast<std::uint32_t>(stir(lower.second, upper.second))};
}

template <auto combine>
void apply(const void* lower, const void* upper, void* result, std::size_t count, void*) {
  for (std::size_t index = 0; index < count; ++index) {
    static_cast<Value*>(result)[index] =
        combine(static_cast<const Value*>(lower)[index], static_cast<const Value*>(upper)[index]);
  }
}

bool is_reduction(Kind kind) {
  return kind == Kind::allreduce || kind == Kind::reduce || kind == Kind::reduce_scatter ||
         kind == Kind::scan || kind == Kind::exclusive_scan;
}

/// Whether a member has a block of its own for each receiver.
bool is_personal(Kind kind) {
  return kind == Kind::scatter || kind == Kind::alltoall || kind == Kind::reduce_scatter ||
         kind == Kind::sparse_exchange;
}

Bytes terms_of(const Order& order, int rank) {
  Bytes terms;
  for (int to = 0; to < (order.kind == Kind::reduce_scatter ? order.size : 1); ++to)
    std::ranges::copy(order.block(rank, to), std::back_inserter(terms));
  return terms;
}

bool holds(const std::byte* buffer, std::size_t offset, ByteView expected) {
  return expected.empty() || std::memcmp(buffer + offset, expected.data(), expected.size()) == 0;
}

}  // namespace

Reducer reducer_for(const Order& order) {
  return *Reducer::of(
      {order.commutative ? apply<add> : apply<compose>, Order::width, order.commutative});
}

Order Order::draw(Random& random, Kind kind, int size) {
  const bool has_root = kind == Kind::broadcast || kind == Kind::reduce || kind == Kind::gather ||
                        kind == Kind::scatter;
  const bool has_blocks = is_personal(kind) || kind == Kind::gather || kind == Kind::allgather;
  const std::size_t most = has_blocks ? 8 : random.one_in(2) ? 6 : 300;
  return {.kind = kind,
          .size = size,
          .root = has_root ? static_cast<int>(random.below(size)) : 0,
          .count = kind == Kind::barrier ? 0 : random.below(most),
          .varies = has_blocks && (random.one_in(2) || kind == Kind::sparse_exchange),
          .in_place = random.one_in(2),
          .commutative = !is_reduction(kind) || random.one_in(2),
          .seed = random.below(~std::size_t{0})};
}

std::size_t Order::length_between(int from, int to) const {
  if (!varies) return count * width;
  if (!is_personal(kind)) to = 0;
  if (kind == Kind::reduce_scatter) from = 0;
  if (kind == Kind::alltoall && in_place && from > to) std::swap(from, to);
  return stir(stir(seed, from), to) % (count + 1) * width;
}

Bytes Order::block(int from, int to) const {
  Bytes bytes(length_between(from, to));
  std::uint64_t state = stir(stir(~seed, from), is_personal(kind) ? to : 0);
  for (std::size_t offset = 0; offset < bytes.size(); offset += width)
    copy_bytes(&bytes[offset], bytes_of((state = stir(state, 1)) | 1));
  return bytes;
}

/// All send to one member, and one sends more than a window holds.
std::vector<int> Order::partners_of(int from) const {
  const int busiest = static_cast<int>(seed % size);
  std::vector<int> partners(count % 2, busiest);
  const std::size_t more = from == busiest && count > 4 ? 80 : stir(seed, from) % 4;
  for (std::size_t index = 0; index < more; ++index)
    partners.push_back(static_cast<int>(stir(stir(seed, from), index) % size));
  return partners;
}

Answers::Answers(const Order& order) : senders(order.size) {
  for (int rank = 0; rank < order.size; ++rank) {
    for (const int partner : order.partners_of(rank)) senders[partner].push_back(rank);
    if (!is_reduction(order.kind)) continue;
    Bytes total = terms_of(order, rank);
    if (rank > 0) {
      reducer_for(order).function(totals.back().data(), total.data(), total.data(),
                                  total.size() / Order::width, nullptr);
    }
    totals.push_back(std::move(total));
  }
}

Arguments::Arguments(const Order& order, int self)
    : call{.kind = order.kind, .root = order.root}, order_(order), self_(self) {
  if (order.kind == Kind::sparse_exchange) {
    for (const int to : order.partners_of(self))
      parcels.push_back({Rank{to}, sent_.emplace_back(order.block(self, to))});
    return;
  }
  call.varies = order.varies;
  call.length = order.length_between(order.kind == Kind::scatter ? order.root : self, self);
  is_reduction(order.kind) ? prepare_reduction() : prepare_blocks();
  if (order.varies) {
    call.input_parts = input_parts_;
    call.output_parts = output_parts_;
  }
  if (!order.in_place) original_input_ = input_;
}

void Arguments::prepare_reduction() {
  call.commutative = order_.commutative;
  call.operator_code = reducer_for(order_).code;
  call.width = Order::width;
  input_ = terms_of(order_, self_);
  output_.resize(call.length);
  buffers = {input_.data(), order_.in_place ? input_.data() : output_.data()};
  if (order_.kind == Kind::reduce && self_ != order_.root) buffers.output = nullptr;
  for (std::size_t offset = 0;
       order_.kind == Kind::reduce_scatter && std::ssize(input_parts_) < order_.size;
       offset += input_parts_.back().length) {
    input_parts_.push_back(
        {offset, order_.length_between(0, static_cast<int>(input_parts_.size()))});
  }
}

std::vector<Part> Arguments::lay_out(Bytes& buffer, bool sending) const {
  std::vector<Part> parts(order_.size);
  for (int index = 0; index < order_.size; ++index) {
    const int peer = order_.varies ? order_.size - 1 - index : index;
    const Bytes block =
        sending ? order_.block(self_, peer) : Bytes(order_.length_between(peer, self_));
    parts[peer] = {buffer.size(), block.size()};
    buffer.insert(buffer.end(), block.begin(), block.end());
    if (order_.varies) buffer.emplace_back();
  }
  return parts;
}

void Arguments::prepare_blocks() {
  const Kind kind = order_.kind;
  const bool is_root = self_ == order_.root;
  if (kind == Kind::alltoall || (kind == Kind::scatter && is_root)) {
    input_parts_ = lay_out(input_, true);
  } else if (kind == Kind::gather || kind == Kind::allgather) {
    input_ = order_.block(self_, 0);
  }
  if (kind == Kind::alltoall || kind == Kind::allgather || (kind == Kind::gather && is_root)) {
    output_parts_ = lay_out(output_, false);
  } else if (kind != Kind::gather) {
    output_ = kind == Kind::broadcast && is_root ? order_.block(self_, 0) : Bytes(call.length);
  }
  buffers = {input_.data(), output_.data()};
  if (!order_.in_place) return;
  if (kind == Kind::alltoall) {
    call.in_place = true;
    buffers.output = input_.data();
  } else if (!input_parts_.empty()) {
    buffers.output = input_.data() + input_parts_[self_].offset;
  } else if (!output_parts_.empty()) {
    buffers.input = output_.data() + output_parts_[self_].offset;
    copy_bytes(output_.data() + output_parts_[self_].offset, input_);
  }
}

std::optional<ByteSpan> Arguments::make_room(int from, std::size_t length) {
  return received_.emplace_back(from, length).second;
}

bool Arguments::has_blocks() const {
  if (order_.kind == Kind::broadcast || order_.kind == Kind::scatter)
    return holds(buffers.output, 0, order_.block(order_.root, self_));
  for (int from = 0; from < std::ssize(output_parts_); ++from) {
    if (!holds(buffers.output, output_parts_[from].offset, order_.block(from, self_))) return false;
  }
  return true;
}

const char* Arguments::judge(Answers& answers) {
  if (!order_.in_place && input_ != original_input_) return "has changed its input";
  if (is_reduction(order_.kind)) return judge_reduction(answers);
  if (order_.kind != Kind::sparse_exchange) return has_blocks() ? nullptr : "has a wrong block";
  std::vector<int> senders;
  for (const auto& [from, bytes] : received_) {
    if (bytes != order_.block(from, self_)) return "has the wrong parcels";
    senders.push_back(from);
  }
  std::ranges::sort(senders);
  return senders == answers.senders[self_] ? nullptr : "has the wrong parcels";
}

const char* Arguments::judge_reduction(Answers& answers) {
  const Kind kind = order_.kind;
  if (buffers.output == nullptr || (kind == Kind::exclusive_scan && self_ == 0)) return nullptr;
  const int last = kind == Kind::scan             ? self_
                   : kind == Kind::exclusive_scan ? self_ - 1
                                                  : order_.size - 1;
  const ByteView expected = std::span{answers.totals[last]}.subspan(
      kind == Kind::reduce_scatter ? input_parts_[self_].offset : 0, call.length);
  const std::size_t exact_bytes = order_.commutative ? sizeof(Value::first) : sizeof(Value);
  for (std::size_t offset = 0; offset < expected.size(); offset += Order::width) {
    if (!holds(buffers.output, offset, expected.subspan(offset, exact_bytes)))
      return "has a wrong total";
  }
  const auto first = answers.first_results
                         .try_emplace(kind == Kind::allreduce ? 0 : self_, buffers.output,
                                      buffers.output + call.length)
                         .first;
  return holds(buffers.output, 0, first->second) ? nullptr
                                                 : "has other bits than an earlier result";
}

}  // namespace orrery::collective::sim
