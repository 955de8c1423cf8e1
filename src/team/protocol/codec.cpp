#include "team/protocol/codec.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <tuple>
#include <utility>

#include "team/protocol/squeeze.hpp"

namespace orrery::team {
namespace {

template <typename Value, typename... Kinds>
concept Among = (std::is_same_v<Value, Kinds> || ...);

/// The fields of these are written in the order of their declarations.
template <typename Value>
concept Simple =
    Among<Value, Label, Checkpoint, Transfer, Relief, Ballot, Doubt, Hop, Casualty, Deaths, Revoke,
          Released, CatchUp, Hello, Ready, Confirmed, Paces::Trial, Paces, Probe, Ended>;

struct AnyField {
  template <typename Field>
  operator Field() const;  // NOLINT(*-explicit-*)
};

/// The fields of a structure, in their order on the wire. It has as many as it takes initializers.
template <Simple Value>
auto fields([[maybe_unused]] Value& it) {
  constexpr AnyField any;
  if constexpr (requires { Value{any, any, any, any}; }) {
    auto& [first, second, third, fourth] = it;
    return std::tie(first, second, third, fourth);
  } else if constexpr (requires { Value{any, any, any}; }) {
    auto& [first, second, third] = it;
    return std::tie(first, second, third);
  } else if constexpr (requires { Value{any, any}; }) {
    auto& [first, second] = it;
    return std::tie(first, second);
  } else if constexpr (!std::is_empty_v<Value>) {
    auto& [only] = it;
    return std::tie(only);
  } else {
    return std::tie();
  }
}
/// All but the entries and the holders, which are written as differences.
auto fields(View& it) {
  return std::tie(it.number, it.outcome, it.shape, it.base, it.agreed, it.transfers, it.lost,
                  it.needed, it.lacks_copies, it.cramped, it.futile_views, it.deaths,
                  it.repair_after, it.slow, it.reliefs);
}
auto fields(Promise& it) {
  // The lists come last, so that they shift no other field from its column.
  return std::tie(it.rank, it.token, it.address, it.machine, it.rack, it.checkpoint_bytes,
                  it.accepted_in, it.accepted, it.ready, it.confirmed, it.agreed, it.saw_fault,
                  it.repairs, it.is_newcomer, it.follows_crash, it.is_leaving, it.lost_at_start,
                  it.suspects, it.silent, it.unreliable, it.cramped, it.held, it.slow, it.sound);
}
auto fields(SweepRequest& it) {
  return std::tie(it.phase, it.ballot, it.proposal, it.obstacle, it.targets, it.path);
}
auto fields(SweepReply& it) {
  return std::tie(it.phase, it.ballot, it.path, it.promises, it.acks, it.refused_for,
                  it.is_partial);
}
auto fields(Paces::Machine& it) {
  return std::tie(it.speaker, it.pace.stolen, it.pace.ranks, it.pace.links);
}
template <typename Value>
concept Structure = requires(Value& value) { fields(value); };

template <typename Value>
constexpr std::size_t words_in = (sizeof(Value) + 3) / 4;

/// The elements of a list as rows of words, one after another. A row may have any length.
struct Table {
  Words words;
  std::vector<std::size_t> starts{0};  ///< Of each row, and then the end.

  [[nodiscard]] std::size_t rows() const { return starts.size() - 1; }
  [[nodiscard]] std::size_t length_of(std::size_t row) const {
    return starts[row + 1] - starts[row];
  }
  /// Gives `visit` each word, column by column, and the word in that place of `other`, or 0.
  void for_each_word(const Table& other, auto visit) {
    std::vector<std::size_t> left(rows());
    std::iota(left.begin(), left.end(), 0);
    for (std::size_t column = 0; !left.empty(); ++column) {
      std::erase_if(left, [&](std::size_t row) { return length_of(row) <= column; });
      for (const std::size_t row : left) {
        const bool is_known = row < other.rows() && column < other.length_of(row);
        visit(words[starts[row] + column], is_known ? other.words[other.starts[row] + column] : 0);
      }
    }
  }
};

/// Each blob is written once, as many promises in one reply may have accepted the same view.
using Blobs = std::vector<Blob>;

class Writer {
 public:
  template <typename Value>
  void put(const Value& value) {
    if constexpr (Structure<Value>) {
      std::apply([&](const auto&... field) { (put(field), ...); },
                 fields(const_cast<Value&>(value)));
    } else {
      static_assert(std::has_unique_object_representations_v<Value>);
      words_.resize(words_.size() + words_in<Value>);
      std::memcpy(&words_[words_.size() - words_in<Value>], &value, sizeof(value));
    }
  }
  template <typename Value>
  void put(const std::vector<Value>& values, const std::vector<Value>& known = {}) {
    put(static_cast<std::uint32_t>(values.size()));
    if (is_in_row_) {
      for (const Value& value : values) put(value);
      return;
    }
    Table table = table_of(values);
    for (std::size_t row = 0; row < table.rows(); ++row) words_.push_back(table.length_of(row));
    table.for_each_word(table_of(known), [&](std::uint32_t word, std::uint32_t before) {
      words_.push_back(word - before);
    });
  }
  void put(const Blob& blob) {
    const std::uint32_t index = std::ranges::find(blobs_, blob) - blobs_.begin();
    put(index);
    if (index < blobs_.size()) return;
    blobs_.push_back(blob);
    blob_lengths_.push_back(blob->size());
  }

  template <typename Value>
  Table table_of(const std::vector<Value>& values) {
    Table table;
    std::swap(words_, table.words);
    is_in_row_ = true;
    for (const Value& value : values) {
      put(value);
      table.starts.push_back(words_.size());
    }
    is_in_row_ = false;
    std::swap(words_, table.words);
    return table;
  }

  /// The words, the lengths of the blobs, and the blobs.
  [[nodiscard]] std::vector<std::byte> bytes() const {
    std::vector<std::byte> all = squeeze(words_);
    std::ranges::copy(squeeze(blob_lengths_), std::back_inserter(all));
    for (const Blob& blob : std::span(blobs_).subspan(1)) {
      all.insert(all.end(), blob->begin(), blob->end());
    }
    return all;
  }

 private:
  Words words_;
  bool is_in_row_ = false;
  Blobs blobs_{nullptr};
  Words blob_lengths_;
};

class Reader {
 public:
  Reader(std::span<const std::byte> bytes, int rank_count) : rank_count_(rank_count) {
    auto words = expand(bytes);
    const auto blob_lengths = expand(bytes);
    if (!require(words && blob_lengths)) return;
    for (const std::uint32_t length : *blob_lengths) {
      if (!require(length > 0 && length <= bytes.size())) return;
      blobs_.push_back(
          std::make_shared<std::vector<std::byte>>(bytes.begin(), bytes.begin() + length));
      bytes = bytes.subspan(length);
    }
    require(bytes.empty());
    rest_ = words_ = std::move(*words);
  }

  [[nodiscard]] bool succeeded() const { return sound_ && rest_.empty(); }

  template <typename Value>
  void get(Value& value) {
    if constexpr (Structure<Value>) {
      std::apply([&](auto&... field) { (get(field), ...); }, fields(value));
    } else if (require(rest_.size() >= words_in<Value>)) {
      std::memcpy(static_cast<void*>(&value), rest_.data(), sizeof(value));
      rest_ = rest_.subspan(words_in<Value>);
    }
    require(is_sound(value));
  }
  template <typename Value>
  void get(std::vector<Value>& values, const std::vector<Value>& known = {}) {
    const auto count = take<std::uint32_t>();
    if (!require(count <= rest_.size())) return;
    const auto get_elements = [&] {
      values.reserve(count);
      while (values.size() < count && sound_) get(values.emplace_back());
    };
    if (is_in_row_) return get_elements();

    Table table;
    while (table.rows() < count)
      table.starts.push_back(table.starts.back() + take<std::uint32_t>());
    if (!require(table.starts.back() <= rest_.size())) return;
    table.words.resize(table.starts.back());
    const auto after = rest_.subspan(table.words.size());
    table.for_each_word(Writer().table_of(known),
                        [next = rest_.begin()](std::uint32_t& word, std::uint32_t before) mutable {
                          word = *next++ + before;
                        });
    rest_ = table.words;
    is_in_row_ = true;
    get_elements();
    is_in_row_ = false;
    require(std::exchange(rest_, after).empty());
  }
  void get(bool& value) { value = take<std::uint8_t>() != 0; }
  void get(Blob& blob) {
    const auto index = take<std::uint32_t>();
    if (require(index < blobs_.size())) blob = blobs_[index];
  }
  template <typename... Kinds>
  void get(std::variant<Kinds...>& body) {
    const auto kind = take<std::uint8_t>();
    std::uint8_t index = 0;
    require(((index++ == kind && (get(body.template emplace<Kinds>()), true)) || ...));
  }
  template <typename Number>
  Number take() {
    Number number = 0;
    get(number);
    return number;
  }

 private:
  bool require(bool condition) { return sound_ = sound_ && condition; }

  static bool is_sound(const auto& /*value*/) { return true; }
  [[nodiscard]] bool is_sound(const Shape& shape) const {
    return shape.copies > 0 && shape.fewest_slots > 0 && shape.storage <= Storage::disk &&
           shape.slots <= static_cast<std::uint32_t>(rank_count_);
  }
  static bool is_sound(const Phase& phase) { return phase <= Phase::decide; }
  static bool is_sound(const Ending& outcome) { return outcome <= Ending::folder_unusable; }
  static bool is_sound(const Repair& repair) { return repair <= Repair::urgent; }
  static bool is_sound(const Alert& alert) { return alert.concern <= Concern::failed_pause; }
  static bool is_sound(const SweepReply& reply) { return !reply.path.empty(); }
  static bool is_sound(const Ended& ended) { return ended.outcome != Ending::running; }
  static bool is_sound(const SweepRequest& request) {
    return !request.path.empty() && request.obstacle != Ending::running &&
           (request.phase != Phase::accept || request.proposal);
  }
  static bool is_sound(const CatchUp& catch_up) { return catch_up.view != nullptr; }
  [[nodiscard]] bool is_sound(const Rank& rank) const {
    return rank.value >= 0 && rank.value < rank_count_;
  }
  [[nodiscard]] bool is_sound(const Checkpoint& checkpoint) const {
    return checkpoint.shard_count <= static_cast<std::uint32_t>(rank_count_);
  }
  [[nodiscard]] bool is_sound(const Casualty& casualty) const {
    return casualty.missing_from == no_slot ||
           casualty.missing_from < static_cast<Slot>(rank_count_);
  }

  Words words_;
  std::span<const std::uint32_t> rest_;
  bool is_in_row_ = false;
  Blobs blobs_{nullptr};
  int rank_count_;
  bool sound_ = true;
};

bool is_sound(const View& view) {
  const auto is_member = [&](Rank rank) { return view.has_member(rank); };
  return std::ssize(view.entries) == view.layout->rank_count() &&
         (!view.holders.empty() || view.outcome != Ending::running) &&
         std::ranges::all_of(view.holders, [&](const std::vector<Rank>& holders) {
           return !holders.empty() && std::ranges::all_of(holders, is_member);
         });
}

}  // namespace

std::vector<std::byte> encode(const Message& message) {
  Writer writer;
  writer.put(message.view);
  writer.put(static_cast<std::uint8_t>(message.body.index()));
  std::visit([&](const auto& body) { writer.put(body); }, message.body);
  return writer.bytes();
}

std::optional<Message> decode(std::span<const std::byte> bytes, int rank_count) {
  Reader reader(bytes, rank_count);
  Message message;
  reader.get(message.view);
  reader.get(message.body);
  return reader.succeeded() ? std::optional(std::move(message)) : std::nullopt;
}

PackedView pack(const View& view, const View* known) {
  const View nothing;
  const View& before = known != nullptr ? *known : nothing;
  Writer writer;
  writer.put(known != nullptr ? known->number + 1 : 0);
  writer.put(view);
  writer.put(view.entries, before.entries);
  writer.put(view.holders, before.holders);
  return std::make_shared<std::vector<std::byte>>(writer.bytes());
}

SharedView unpack(const PackedView& packed, const View& own) {
  Reader reader(*packed, own.layout->rank_count());
  const auto follows = reader.take<std::uint32_t>();
  if (follows != 0 && follows != own.number + 1) return nullptr;
  const View nothing;
  const View& before = follows != 0 ? own : nothing;
  auto view = std::make_shared<View>(View{.layout = own.layout});
  reader.get(*view);
  reader.get(view->entries, before.entries);
  reader.get(view->holders, before.holders);
  if (!reader.succeeded() || !is_sound(*view)) return nullptr;
  view->derive();
  return view;
}

}  // namespace orrery::team
