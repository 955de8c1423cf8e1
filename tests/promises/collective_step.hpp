// One member's part in one collective that returns a request: its buffers, and what they must hold.
#pragma once

#include <orrery/orrery.hpp>
#include <vector>

#include "record.hpp"

// record.py mirrors these. The blocking collectives of ranks.cpp have the numbers below them.
enum class Call : short {
  barrier = 8,
  broadcast,
  reduce,
  allreduce,
  scan,
  exclusive_scan,
  reduce_scatter,
  gather,
  scatter,
  allgather,
  alltoall,
  sparse_exchange,
  split,
  duplicate
};

// What all members of a collective must agree on.
struct Shape {
  enum Arithmetic { sum, exclusive_or, maximum_of_16_bits, product_of_8_bits, composition, kinds };
  Call call;
  u64 root, words, arithmetic;
  bool varies, in_place;

  static Shape draw(std::mt19937_64& plan, u64 size) {
    const Call call{short(short(Call::barrier) + plan() % 12)};
    const u64 most = u64{1} << plan() % (plan() % 12 ? 12 : 19);
    return {call,
            plan() % size,
            1 + plan() % most / (call >= Call::reduce_scatter ? size : 1),
            plan() % kinds,
            plan() % 3 == 0,
            plan() % 3 == 0};
  }
  bool reduces() const { return call >= Call::reduce && call <= Call::reduce_scatter; }
};

class CollectiveStep {
 public:
  CollectiveStep(const orrery::Group& group, u64 id, Shape shape)
      : group_(group), id_(id), size_(group.size()), place_(group.rank().value), shape_(shape) {
    if (shape.reduces()) prepare_reduction();
    if (shape.call == Call::broadcast) prepare_broadcast();
    if (shape.call == Call::gather || shape.call == Call::allgather) prepare_gather();
    if (shape.call == Call::scatter || shape.call == Call::alltoall) prepare_scatter();
    if (shape.call == Call::sparse_exchange) prepare_parcels();
    if (out_.empty()) out_.assign(expected_.size(), guard_word);
    out_.push_back(guard_word), given_ = in_;
  }

  orrery::Request start() {
    using namespace orrery;
    const Rank root(shape_.root);
    const Bytes out{out_.data(), out_.size() * 8 - 8};
    const ConstBytes in =
        !own_ ? ConstBytes{std::span{in_}} : ConstBytes{out.data() + own_->offset, own_->length};
    const ConstBlocks from = shape_.varies ? ConstBlocks{in, in_parts_} : ConstBlocks{in};
    const Blocks to = shape_.varies ? Blocks{out, out_parts_} : Blocks{out};
    const Operator how = std::array{
        Operator{Element::uint64, Reduction::sum}, Operator{Element::int32, Reduction::bitwise_xor},
        Operator{Element::uint16, Reduction::maximum}, Operator{Element::uint8, Reduction::product},
        Operator{compose_all, 8}}[shape_.arithmetic];
    switch (shape_.call) {
      case Call::broadcast: return group_.start_broadcast(root, out);
      case Call::reduce: return group_.start_reduce(root, in, out, how);
      case Call::allreduce: return group_.start_allreduce(in, out, how);
      case Call::scan: return group_.start_scan(in, out, how);
      case Call::exclusive_scan: return group_.start_exclusive_scan(in, out, how);
      case Call::reduce_scatter:
        return group_.start_reduce_scatter(from, {out.data(), expected_.size() * 8}, how);
      case Call::gather: return group_.start_gather(root, in, to);
      case Call::scatter: return group_.start_scatter(root, from, out);
      case Call::allgather: return group_.start_allgather(in, to);
      case Call::alltoall: return group_.start_alltoall(from, to);
      case Call::sparse_exchange: return group_.start_sparse_exchange(parcels_, received_);
      default: return group_.start_barrier();
    }
  }

  // This one makes no call, and may be asked while the collective runs.
  bool has_its_result() const {
    return std::equal(expected_.begin(), expected_.end(), out_.begin());
  }
  bool is_right() const {
    const auto same = [](const orrery::ReceivedParcel& got, const auto& owed) {
      return u64(got.source.value) == owed.first &&
             std::ranges::equal(got.data, std::as_bytes(std::span{owed.second}));
    };
    return has_its_result() && out_.back() == guard_word && in_ == given_ &&
           std::ranges::equal(received_, owed_, same);
  }
  bool has_failed_cleanly() const { return out_.back() == guard_word && received_.empty(); }

  // A late read then gives a peer a wrong result, and a late write shows here.
  void spoil() {
    std::ranges::fill(in_, guard_word), std::ranges::fill(out_, guard_word), received_.clear();
  }
  bool is_untouched() const {
    return guarded(in_.data(), in_.size() * 8) && guarded(out_.data(), out_.size() * 8) &&
           received_.empty();
  }

 private:
  using Words = std::vector<u64>;

  // A word's halves are a and b of the map ax + b. Such maps are associative, and don't commute.
  static u64 compose(u64 lower, u64 upper) {
    return (lower >> 32) * (upper >> 32) << 32 | std::uint32_t(lower * (upper >> 32) + upper);
  }
  static void compose_all(const void* lower, const void* upper, void* result, std::size_t count,
                          void* /*state*/) {
    const auto* const first = static_cast<const u64*>(lower);
    std::transform(first, first + count, static_cast<const u64*>(upper), static_cast<u64*>(result),
                   compose);
  }
  template <typename Number>
  static u64 by_element(u64 lower, u64 upper, auto combine) {
    using Numbers = std::array<Number, 8 / sizeof(Number)>;
    Numbers result;
    std::ranges::transform(std::bit_cast<Numbers>(lower), std::bit_cast<Numbers>(upper),
                           result.begin(), combine);
    return std::bit_cast<u64>(result);
  }
  u64 combine(u64 lower, u64 upper) const {
    switch (shape_.arithmetic) {
      case Shape::sum: return lower + upper;
      case Shape::exclusive_or: return lower ^ upper;
      case Shape::maximum_of_16_bits:
        return by_element<std::uint16_t>(lower, upper, std::ranges::max);
      case Shape::product_of_8_bits:
        return by_element<std::uint8_t>(lower, upper, std::multiplies{});
      default: return compose(lower, upper);
    }
  }

  u64 seed_of(u64 from, u64 to) const {
    const u64 mixed = ((id_ * 64 + from) * 256 + to) * 0x9e3779b97f4a7c15;
    return (mixed ^ mixed >> 29) * 0x9e3779b97f4a7c15 >> 8;
  }
  u64 length_of(u64 from, u64 to) const {
    return shape_.varies ? seed_of(from, to) % (shape_.words + 1) : shape_.words;
  }
  // Every byte is odd, so that no product forgets a factor.
  Words values(u64 from, u64 to, u64 length) const {
    Words words(length);
    for (u64 at = 0, start = seed_of(from, to); at < length; ++at)
      words[at] = (start + at) * 0x9e3779b97f4a7c15 | ~u64{0} / 255;
    return words;
  }
  Words block(u64 from, u64 to) const { return values(from, to, length_of(from, to)); }

  // Blocks that vary lie in reverse order, with a guard behind each.
  std::vector<orrery::Part> lay_out(Words& all, auto block_of) const {
    std::vector<orrery::Part> parts(size_);
    for (u64 n = 0; n < size_; ++n) {
      const u64 member = shape_.varies ? size_ - 1 - n : n;
      const Words words = block_of(member);
      parts[member] = {all.size() * 8, words.size() * 8};
      all.insert(all.end(), words.begin(), words.end());
      if (shape_.varies) all.push_back(guard_word);
    }
    return parts;
  }
  void work_in_place() { own_ = {0, in_.size() * 8}, out_ = std::exchange(in_, {}); }

  void prepare_broadcast() {
    expected_ = values(shape_.root, 0, shape_.words);
    if (place_ == shape_.root) out_ = expected_;
  }
  void prepare_reduction() {
    u64 total = 0;
    for (u64 member = 0; shape_.call == Call::reduce_scatter && member < size_; ++member)
      in_parts_.push_back({total * 8, length_of(0, member) * 8}), total += length_of(0, member);
    if (in_parts_.empty()) total = shape_.words;
    const auto mine = in_parts_.empty() ? orrery::Part{0, total * 8} : in_parts_[place_];
    const u64 members = shape_.call == Call::scan                              ? place_ + 1
                        : shape_.call == Call::exclusive_scan                  ? place_
                        : shape_.call == Call::reduce && place_ != shape_.root ? 0
                                                                               : size_;
    in_ = values(place_, 0, total);
    expected_ = shape_.in_place && !members ? in_ : Words(mine.length / 8, guard_word);
    for (u64 member = 0; member < members; ++member) {
      const Words theirs = values(member, 0, total);
      const u64* next = theirs.data() + mine.offset / 8;
      for (u64& word : expected_) word = member ? combine(word, *next) : *next, ++next;
    }
    if (shape_.in_place) work_in_place();
  }
  void prepare_gather() {
    in_ = block(place_, 0);
    if (shape_.call == Call::gather && place_ != shape_.root) return;
    out_parts_ = lay_out(expected_, [&](u64 member) { return block(member, 0); });
    if (!shape_.in_place) return;
    own_ = out_parts_[place_], out_.assign(expected_.size(), guard_word);
    std::ranges::copy(in_, out_.begin() + own_->offset / 8);
  }
  void prepare_scatter() {
    if (shape_.call == Call::alltoall || place_ == shape_.root)
      in_parts_ = lay_out(in_, [&](u64 member) { return block(place_, member); });
    if (shape_.call == Call::scatter) {
      expected_ = block(shape_.root, place_);
      return;
    }
    out_parts_ = lay_out(expected_, [&](u64 member) { return block(member, place_); });
    if (shape_.in_place && !shape_.varies) work_in_place();
  }
  // A pair has up to two parcels, and a member lists its first ones before its second ones.
  void prepare_parcels() {
    const auto exists = [&](u64 from, u64 slot) { return (seed_of(from, slot) >> 30) % 3 == 0; };
    in_.reserve(2 * size_ * shape_.words);
    for (u64 slot = 0; slot < 2 * size_; ++slot) {
      if (!exists(place_, slot)) continue;
      const Words words = block(place_, slot);
      const auto first = in_.insert(in_.end(), words.begin(), words.end());
      parcels_.push_back({orrery::Rank(slot % size_), std::as_bytes(std::span{first, in_.end()})});
    }
    for (u64 from = 0; from < size_; ++from)
      for (const u64 slot : {place_, place_ + size_})
        if (exists(from, slot)) owed_.emplace_back(from, block(from, slot));
  }

  const orrery::Group& group_;  // It is used only until the start.
  const u64 id_, size_, place_;
  const Shape shape_;
  Words in_, given_, out_, expected_;
  std::optional<orrery::Part> own_;  // Where the values lie in `out_`, if they are in place.
  std::vector<orrery::Part> in_parts_, out_parts_;
  std::vector<orrery::Parcel> parcels_;
  std::vector<orrery::ReceivedParcel> received_;
  std::vector<std::pair<u64, Words>> owed_;
};
