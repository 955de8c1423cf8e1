// The calls that the simulated members make, and the results that those must have.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "core/collective/sparse_exchange.hpp"

namespace orrery::collective::sim {

using Bytes = std::vector<std::byte>;

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}
  std::size_t below(std::size_t limit) { return engine_() % limit; }
  bool one_in(std::size_t count) { return below(count) == 0; }

 private:
  std::mt19937_64 engine_;
};

/// One collective of the whole group. Every member's data follows from it.
struct Order {
  static constexpr std::size_t width = 8;

  static Order draw(Random& random, Kind kind, int size);

  /// The bytes that one member has for another.
  [[nodiscard]] std::size_t length_between(int from, int to) const;
  [[nodiscard]] Bytes block(int from, int to) const;
  /// Whom a member sends to in a sparse exchange. A member may come more than once.
  [[nodiscard]] std::vector<int> partners_of(int from) const;

  Kind kind{};
  int size = 0;
  int root = 0;
  std::size_t count = 0;  ///< Of values in a block, or the most if blocks vary.
  bool varies = false;
  bool in_place = false;
  bool commutative = true;
  std::uint64_t seed = 0;
};

/// What is worked out once for all the members that follow one order.
struct Answers {
  explicit Answers(const Order& order);

  std::vector<Bytes> totals;              ///< Of a reduction: up to each rank.
  std::vector<std::vector<int>> senders;  ///< Of a sparse exchange: to each rank.
  /// Of a reduction, by rank. All members of an allreduce share one.
  std::map<int, Bytes> first_results;
};

/// One member's arguments and buffers for an order.
class Arguments final : public ParcelStore {
 public:
  Arguments(const Order& order, int self);

  std::optional<ByteSpan> make_room(int from, std::size_t length) override;
  /// What is wrong with the result, or null.
  const char* judge(Answers& answers);

  Call call;
  Buffers buffers;
  std::vector<Parcel> parcels;

 private:
  /// Lays a block for each member out in `buffer`: backwards and with gaps, if they vary.
  std::vector<Part> lay_out(Bytes& buffer, bool sending) const;
  void prepare_reduction();
  void prepare_blocks();
  const char* judge_reduction(Answers& answers);
  [[nodiscard]] bool has_blocks() const;

  const Order order_;
  const int self_;
  Bytes input_;
  Bytes output_;
  Bytes original_input_;
  std::vector<Part> input_parts_;
  std::vector<Part> output_parts_;
  std::deque<Bytes> sent_;
  std::deque<std::pair<int, Bytes>> received_;
};

/// Its result shows the order of the terms, or if it commutes, how they were grouped.
Reducer reducer_for(const Order& order);

}  // namespace orrery::collective::sim
