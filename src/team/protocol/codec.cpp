#include "team/protocol/codec.hpp"

#include <algorithm>
#include <cstring>
#include <tuple>

namespace orrery::team {
namespace {

// The fields of each structure, in their order on the wire.
auto fields(Label& it) {
  return std::tie(it.step, it.last);
}
auto fields(Checkpoint& it) {
  return std::tie(it.id, it.label, it.shard_count);
}
auto fields(Transfer& it) {
  return std::tie(it.shard, it.from, it.to);
}
auto fields(Ballot& it) {
  return std::tie(it.round, it.leader);
}
auto fields(Doubt& it) {
  return std::tie(it.peer, it.age_milliseconds, it.passes_probes);
}
auto fields(Hop& it) {
  return std::tie(it.rank, it.cookie);
}
auto fields(Casualty& it) {
  return std::tie(it.rank, it.missing_from, it.machine, it.toll);
}
auto fields(Deaths& it) {
  return std::tie(it.ranks, it.slots);
}
auto fields(View& it) {
  return std::tie(it.number, it.outcome, it.shape, it.base, it.agreed, it.entries, it.holders,
                  it.transfers, it.lost, it.needed, it.lacks_copies, it.cramped, it.futile_views,
                  it.deaths, it.repair_after);
}
auto fields(Promise& it) {
  return std::tie(it.rank, it.token, it.address, it.machine, it.rack, it.checkpoint_bytes,
                  it.accepted_in, it.accepted, it.ready, it.confirmed, it.agreed, it.held,
                  it.suspects, it.unreliable, it.cramped, it.saw_fault, it.repairs, it.is_newcomer,
                  it.follows_crash, it.is_leaving);
}
auto fields(SweepRequest& it) {
  return std::tie(it.phase, it.ballot, it.proposal, it.obstacle, it.targets, it.path);
}
auto fields(SweepReply& it) {
  return std::tie(it.phase, it.ballot, it.path, it.promises, it.acks, it.refused_for);
}
auto fields(Revoke& /*it*/) {
  return std::tie();
}
auto fields(Released& /*it*/) {
  return std::tie();
}
auto fields(CatchUp& it) {
  return std::tie(it.view);
}
auto fields(Hello& it) {
  return std::tie(it.token, it.repair);
}
auto fields(Ready& it) {
  return std::tie(it.sequence, it.label, it.repair);
}
auto fields(Probe& it) {
  return std::tie(it.failed_in, it.is_answer, it.padding);
}
auto fields(Ended& it) {
  return std::tie(it.outcome, it.finished_in, it.is_answer);
}

template <typename Value>
concept Structure = requires(Value& value) { fields(value); };

/// Writes each view once. Many promises in one reply may have accepted the same.
class Writer {
 public:
  template <typename Value>
  void put(const Value& value) {
    if constexpr (Structure<Value>) {
      std::apply([&](const auto&... field) { (put(field), ...); },
                 fields(const_cast<Value&>(value)));
    } else {
      static_assert(std::has_unique_object_representations_v<Value>);
      std::ranges::copy(std::as_bytes(std::span(&value, 1)), std::back_inserter(bytes));
    }
  }
  template <typename Value>
  void put(const std::vector<Value>& values) {
    put(static_cast<std::uint32_t>(values.size()));
    for (const Value& value : values) put(value);
  }
  void put(const SharedView& view) {
    const std::uint32_t index = std::ranges::find(views_, view) - views_.begin();
    put(index);
    if (index < views_.size()) return;
    views_.push_back(view);
    put(*view);
  }

  std::vector<std::byte> bytes;

 private:
  std::vector<SharedView> views_{nullptr};
};

class Reader {
 public:
  Reader(std::span<const std::byte> bytes, int rank_count)
      : rest_(bytes), rank_count_(rank_count) {}

  [[nodiscard]] bool succeeded() const { return sound_ && rest_.empty(); }

  template <typename Value>
  void get(Value& value) {
    if constexpr (Structure<Value>) {
      std::apply([&](auto&... field) { (get(field), ...); }, fields(value));
    } else if (require(rest_.size() >= sizeof(value))) {
      std::memcpy(&value, rest_.data(), sizeof(value));
      rest_ = rest_.subspan(sizeof(value));
    }
    require(is_sound(value));
  }
  template <typename Value>
  void get(std::vector<Value>& values) {
    for (auto left = take<std::uint32_t>(); left > 0 && sound_; --left) get(values.emplace_back());
  }
  void get(bool& value) { value = take<std::uint8_t>() != 0; }
  void get(SharedView& shared) {
    const auto index = take<std::uint32_t>();
    if (index == views_.size()) {
      auto view = std::make_shared<View>();
      get(*view);
      if (sound_) view->derive();
      views_.push_back(std::move(view));
    }
    if (require(index < views_.size())) shared = views_[index];
  }
  template <typename... Kinds>
  void get(std::variant<Kinds...>& body) {
    const auto kind = take<std::uint8_t>();
    std::uint8_t index = 0;
    require(((index++ == kind && (get(body.template emplace<Kinds>()), true)) || ...));
  }

 private:
  template <typename Number>
  Number take() {
    Number number = 0;
    get(number);
    return number;
  }
  bool require(bool condition) { return sound_ = sound_ && condition; }

  static bool is_sound(const auto& /*value*/) { return true; }
  [[nodiscard]] bool is_sound(const Shape& shape) const {
    return shape.copies > 0 && shape.fewest_slots > 0 &&
           shape.slots <= static_cast<std::uint32_t>(rank_count_);
  }
  static bool is_sound(const Phase& phase) { return phase <= Phase::decide; }
  static bool is_sound(const Ending& outcome) { return outcome <= Ending::keeps_crashing; }
  static bool is_sound(const Repair& repair) { return repair <= Repair::urgent; }
  static bool is_sound(const SweepReply& reply) { return !reply.path.empty(); }
  static bool is_sound(const Ended& ended) { return ended.outcome != Ending::running; }
  static bool is_sound(const SweepRequest& request) {
    return !request.path.empty() && request.obstacle != Ending::running &&
           (request.phase == Phase::prepare || request.proposal);
  }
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
  [[nodiscard]] bool is_sound(const View& view) const {
    const auto is_member = [&](Rank rank) { return view.has_member(rank); };
    return sound_ && std::ssize(view.entries) == rank_count_ &&
           (!view.holders.empty() || view.outcome != Ending::running) &&
           std::ranges::all_of(view.holders, [&](const std::vector<Rank>& holders) {
             return !holders.empty() && std::ranges::all_of(holders, is_member);
           });
  }

  std::span<const std::byte> rest_;
  int rank_count_;
  bool sound_ = true;
  std::vector<SharedView> views_{nullptr};
};

}  // namespace

std::vector<std::byte> encode(const Message& message) {
  Writer writer;
  writer.put(message.view);
  writer.put(static_cast<std::uint8_t>(message.body.index()));
  std::visit([&](const auto& body) { writer.put(body); }, message.body);
  return std::move(writer.bytes);
}

std::optional<Message> decode(std::span<const std::byte> bytes, int rank_count) {
  Reader reader(bytes, rank_count);
  Message message;
  reader.get(message.view);
  reader.get(message.body);
  return reader.succeeded() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace orrery::team
