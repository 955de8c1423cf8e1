// Buffers of random datatypes, each with its own account of where its words lie.
#pragma once

#include <algorithm>

#include "mpi/dice.hpp"
#include "mpi/pml/program.hpp"

namespace program {

using orrery::test::Dice;
using Word = std::uint32_t;
using Words = std::vector<Word>;

/// One item of a datatype. Places and extents are counted in words.
struct Item {
  MPI_Datatype type = MPI_UINT32_T;
  std::vector<long> places{0};
  long extent = 1;
  bool is_derived = false;
};

/// A datatype of `length` words. No two of its first `most` items overlap.
inline Item draw_item(Dice& dice, int length, int most) {
  if (length == 1 && dice.one_in(2)) return {};
  const long shift = dice.one_in(3) ? dice.between(-3000, 3000) : 0;
  const int kind = dice.between(0, 6);
  long stride = 1;
  Item item{.places = {}, .extent = length, .is_derived = true};
  if (kind == 1 || kind == 2) item.extent = length + dice.between(1, 3);  // Gaps between items.
  if (kind == 3) stride = 2, item.extent = 2 * length;                    // Gaps within an item.
  if (kind == 4) stride = std::max(most, 1), item.extent = 1;             // A matrix's columns.
  if (kind == 5) stride = -1;                                             // Words backwards.
  if (kind == 6) item.extent = -length - dice.between(0, 1);              // Items backwards.
  for (long word = 0; word < length; ++word) item.places.push_back(shift + word * stride);

  MPI_Datatype row = MPI_DATATYPE_NULL;
  MPI_Datatype shifted = MPI_DATATYPE_NULL;
  const MPI_Aint offset = shift * MPI_Aint{sizeof(Word)};
  MPI_Type_vector(length, 1, static_cast<int>(stride), MPI_UINT32_T, &row);
  MPI_Type_create_hindexed_block(1, 1, &offset, row, &shifted);
  const MPI_Aint lower_bound = dice.one_in(2) ? offset : 4 * dice.between(-2, 2);
  MPI_Type_create_resized(shifted, lower_bound, item.extent * MPI_Aint{sizeof(Word)}, &item.type);
  MPI_Type_commit(&item.type);
  MPI_Type_free(&row);
  MPI_Type_free(&shifted);
  return item;
}

inline int draw_divisor(Dice& dice, int number) {
  Ints divisors;
  for (int candidate = 1; candidate <= number; ++candidate) {
    if (number % candidate == 0) divisors.push_back(candidate);
  }
  if (dice.one_in(2)) return dice.one_in(2) ? 1 : number;
  return divisors[dice.between(0, std::ssize(divisors) - 1)];
}

/// How the blocks of a buffer are described to MPI.
enum class Form { plain, varying, typed };

/// The blocks that one rank passes to a call, with everything around them.
class Buffer {
 public:
  /// No buffer, as for an argument that MPI ignores.
  Buffer() = default;
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { free_types(); }

  /// Each block gets as many words as `lengths` says. Those are multiples of `unit`.
  void draw(Dice& dice, Form form, const Ints& lengths, int unit) {
    if (form != Form::typed) return draw_of_one_type(dice, form, lengths, unit);
    long end = 0;
    for (const int length : lengths) {
      const int words = length == 0 && dice.one_in(2) ? 0 : draw_divisor(dice, unit);
      const int items = words == 0 ? dice.between(0, 3) : length / words;
      const Item item = own(draw_item(dice, words, items));
      const auto [low, high] = bounds(places_of(item, 0, items));
      const long start = end + dice.between(0, 2) - low;
      add(item, start, items, start * long{sizeof(Word)});
      end = start + high + 1;
    }
    allocate();
  }

  /// Blocks of as many items as `item_counts` says, in a row.
  void lay_out(const Item& item, const Ints& item_counts) {
    type = own(item).type;
    for (long first = 0; const int items : item_counts) {
      add(item, first * item.extent, items, first);
      first += items;
    }
    allocate();
  }

  void* base() { return memory_.empty() ? nullptr : at(memory_, 0); }
  /// What the block holds before the call, and unless `expect` follows also after it.
  void fill(int block, const Words& words) {
    store(initial_, block, words);
    store(expected_, block, words);
  }
  void expect(int block, const Words& words) { store(expected_, block, words); }
  /// MPI doesn't say what the first block holds after the call, from this word on.
  void ignore_from(long word) { ignored_.assign(places_[0].begin() + word, places_[0].end()); }
  void reset() { std::ranges::copy(initial_, memory_.begin()); }
  bool is_as_expected() {
    for (const long place : ignored_) *at(memory_, place) = *at(expected_, place);
    return memory_ == expected_;
  }
  void free_types() {
    for (MPI_Datatype& derived : derived_) MPI_Type_free(&derived);
    derived_.clear();
  }

  int count = 0;
  MPI_Datatype type = MPI_UINT32_T;
  // These have room for one, since Open MPI refuses a null array even for no neighbours.
  Ints counts = with_room<int>();
  Ints displacements = with_room<int>();
  std::vector<MPI_Aint> offsets = with_room<MPI_Aint>();
  std::vector<MPI_Datatype> types = with_room<MPI_Datatype>();

 private:
  using Places = std::vector<long>;

  template <typename Element>
  static std::vector<Element> with_room() {
    std::vector<Element> list;
    list.reserve(1);
    return list;
  }

  static Places places_of(const Item& item, long start, int items) {
    Places places;
    for (long index = 0; index < items; ++index) {
      for (const long place : item.places) places.push_back(start + index * item.extent + place);
    }
    return places;
  }

  static std::pair<long, long> bounds(const Places& places) {
    if (places.empty()) return {0, 0};
    const auto [low, high] = std::ranges::minmax(places);
    return {low, high};
  }

  void draw_of_one_type(Dice& dice, Form form, const Ints& lengths, int unit) {
    const int total = std::accumulate(lengths.begin(), lengths.end(), 0);
    const int words = total == 0 && dice.one_in(2) ? 0 : draw_divisor(dice, unit);
    const int blocks = std::ssize(lengths);
    const int of_nothing = dice.between(0, 3);
    Ints item_counts;
    for (const int length : lengths)
      item_counts.push_back(words == 0 ? of_nothing : length / words);
    const int items = std::accumulate(item_counts.begin(), item_counts.end(), 0);
    const Item item = draw_item(dice, words, items + blocks);
    if (form == Form::plain) return lay_out(item, item_counts);
    // The blocks lie last to first, with gaps between some.
    type = own(item).type;
    long first = items + blocks;
    for (const int block_items : item_counts) {
      first -= block_items + dice.between(0, 1);
      add(item, first * item.extent, block_items, first);
    }
    allocate();
  }

  Item own(const Item& item) {
    if (item.is_derived) derived_.push_back(item.type);
    return item;
  }

  void add(const Item& item, long start, int items, long displacement) {
    places_.push_back(places_of(item, start, items));
    count = items;
    counts.push_back(items);
    displacements.push_back(static_cast<int>(displacement));
    offsets.push_back(displacement);
    types.push_back(item.type);
  }

  void allocate() {
    constexpr long margin = 64;
    long low = 0;
    long high = 0;
    for (const Places& places : places_) {
      low = std::min(low, bounds(places).first);
      high = std::max(high, bounds(places).second);
    }
    origin_ = (margin - low) & -4;
    memory_ = initial_ = expected_ = Words(origin_ + high + margin, 0xdeadbeef);
  }

  Word* at(Words& memory, long place) const { return &memory[origin_ + place]; }

  void store(Words& memory, int block, const Words& words) {
    CHECK(words.size() <= places_[block].size());
    for (std::size_t index = 0; index < words.size(); ++index) {
      *at(memory, places_[block][index]) = words[index];
    }
  }

  std::vector<Places> places_;
  std::vector<MPI_Datatype> derived_;
  Places ignored_;
  long origin_ = 0;
  Words memory_;
  Words initial_;
  Words expected_;
};

}  // namespace program
