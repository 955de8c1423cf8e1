#include <utility>

#include "core/collective/algorithms.hpp"

namespace orrery::collective {
namespace {

/// Node-aware aggregation (Bienz, Gropp and Olson, 2019): all blocks from one machine to another
/// cross in one message. The first few members of a machine are its relays, and divide the machines
/// among them. A relay collects the blocks for its machines, swaps them with the relays there, and
/// hands out what it has got. It deals with its own machine in the same way, without a message.
class Aggregation {
 public:
  Aggregation(Builder& builder, bool in_segment)
      : builder_(builder),
        in_segment_(in_segment),
        topology_(builder.topology),
        block_(builder.call.length),
        machines_(topology_.machine_count()),
        machine_(topology_.own_machine()),
        beside_(topology_.members_of(machine_)),
        index_(topology_.index_on_machine()),
        outgoing_(builder.scratch(topology_.size() * block_)),
        incoming_(builder.scratch(topology_.size() * block_)) {}

  void run() {
    for (std::size_t at = 0; at < topology_.size(); ++at)
      builder_.copy(input + topology_.rank_at(at) * block_, outgoing_ + at * block_, block_);
    if (in_segment_) builder_.publish_and_meet(0, outgoing_, topology_.size() * block_);
    builder_.check_with_neighbours(in_segment_);
    // The receives come first, since a send may let its receiver finish, and exit.
    const bool is_relay = index_ < relays_on(machine_);
    const Rows rows = is_relay ? collect(topology_.positions_of(served_by(index_))) : Rows{};
    if (!in_segment_) get_from_other_relays();
    for_each_other_relay([&](std::size_t relay, Range served) {
      if (!in_segment_)
        builder_.send(beside_[relay], outgoing_ + served.begin * block_, served.size() * block_);
    });
    if (is_relay) {
      builder_.await(rows.arrivals);
      relay(served_by(index_), rows.place);
    }
    if (in_segment_) get_from_other_relays();
    builder_.await_all();
    for (std::size_t at = 0; at < topology_.size(); ++at)
      builder_.copy(incoming_ + at * block_, output + topology_.rank_at(at) * block_, block_);
  }

 private:
  struct Rows {
    Place place;
    Messages arrivals;
  };

  [[nodiscard]] std::size_t relays_on(std::size_t machine) const {
    return std::min(topology_.members_of(machine).size(), machines_);
  }
  /// The machines with which a relay of this machine deals.
  [[nodiscard]] Range served_by(std::size_t relay) const {
    return Range{0, machines_}.share(relay, relays_on(machine_));
  }
  /// The relay of another machine whose share has this one.
  [[nodiscard]] int relay_on(std::size_t machine) const {
    return topology_.members_of(machine)[((machine_ + 1) * relays_on(machine) - 1) / machines_];
  }

  template <typename Visit>
  void for_each_other_relay(const Visit& visit) {
    for (std::size_t relay = 0; relay < relays_on(machine_); ++relay) {
      if (relay != index_) visit(relay, topology_.positions_of(served_by(relay)));
    }
  }

  void get_from_other_relays() {
    for_each_other_relay([&](std::size_t relay, Range served) {
      const std::size_t row = served.size() * block_;
      get({relay, 1, index_ * row}, incoming_ + served.begin * block_, row);
    });
  }

  Rows collect(Range served) {
    const std::size_t row = served.size() * block_;
    const Place rows = builder_.scratch(beside_.size() * row);
    builder_.copy(outgoing_ + served.begin * block_, rows + index_ * row, row);
    return {rows, with_neighbours([&](std::size_t other) {
              get({other, 0, served.begin * block_}, rows + other * row, row);
            })};
  }

  /// `rows` has a row for each neighbour, with a block for each position that is served. A message
  /// between machines is the same for one machine's positions, with the senders' rows.
  void relay(Range machines, Place rows) {
    const Range served = topology_.positions_of(machines);
    const std::size_t row = served.size() * block_;
    const Place sent = builder_.scratch(beside_.size() * row);
    const Place received = builder_.scratch(beside_.size() * row);
    const auto columns_of = [&](std::size_t machine) {
      const Range positions = topology_.positions_of(machine);
      return Part{(positions.begin - served.begin) * block_, positions.size() * block_};
    };

    builder_.await(builder_.batch([&] {
      for (std::size_t machine = machines.begin; machine < machines.end; ++machine) {
        const auto [column, width] = columns_of(machine);
        const std::size_t start = column * beside_.size();
        for (std::size_t from = 0; from < beside_.size(); ++from)
          builder_.copy(rows + from * row + column, sent + start + from * width, width);
        swap_with(machine, sent + start, received + start, width * beside_.size());
      }
    }));
    for (std::size_t to = 0; to < beside_.size(); ++to) {
      for (std::size_t from = 0; from < served.size(); ++from) {
        builder_.copy(received + (from * beside_.size() + to) * block_,
                      rows + to * row + from * block_, block_);
      }
    }
    if (in_segment_) {
      builder_.publish(1, rows, beside_.size() * row);
    } else {
      with_neighbours(
          [&](std::size_t other) { builder_.send(beside_[other], rows + other * row, row); });
    }
    builder_.copy(rows + index_ * row, incoming_ + served.begin * block_, row);
  }

  /// From the segment, or else from a message of that member's.
  void get(Builder::Published source, Place target, std::size_t length) {
    if (in_segment_) return builder_.read(source, target, length);
    builder_.receive(beside_[source.member], target, length);
  }

  template <typename Post>
  Messages with_neighbours(const Post& post) {
    return builder_.batch([&] {
      for (std::size_t other = 0; other < beside_.size(); ++other) {
        if (other != index_) post(other);
      }
    });
  }

  void swap_with(std::size_t machine, Place sent, Place received, std::size_t length) {
    if (machine == machine_) return builder_.copy(sent, received, length);
    builder_.receive(relay_on(machine), received, length);
    builder_.send(relay_on(machine), sent, length);
  }

  Builder& builder_;
  const bool in_segment_;
  const Topology& topology_;
  const std::size_t block_;
  const std::size_t machines_;
  const std::size_t machine_;
  const std::span<const int> beside_;
  const std::size_t index_;  ///< This member's, in `beside_`.
  const Place outgoing_;     ///< Like the next, by position.
  const Place incoming_;
};

/// In a two-level exchange, a member gets all the blocks of
/// another machine in one message. Each machine's members divide the other machines' members among
/// them, and first swap blocks so that each has all that are for its share.
class TwoLevels {
 public:
  TwoLevels(Builder& builder, bool in_segment)
      : builder_(builder),
        in_segment_(in_segment),
        topology_(builder.topology),
        block_(builder.call.length),
        beside_(topology_.beside()),
        index_(topology_.index_on_machine()),
        incoming_(topology_.in_rank_order() ? output : builder.scratch(topology_.size() * block_)) {
  }

  /// The input is read whole before any receive is posted, as it may be the output.
  void run() {
    if (in_segment_) builder_.publish_and_meet(0, input, topology_.size() * block_);
    builder_.check_with_neighbours(in_segment_);
    const Place outgoing = in_segment_ ? Place{} : sort_by_relay();
    for (std::size_t machine = 0; machine < topology_.machine_count(); ++machine) {
      const auto members = topology_.members_of(machine);
      if (machine != topology_.own_machine())
        builder_.receive(members[index_ % members.size()], from(machine), members.size() * block_);
    }
    const std::vector<int> served = served_by(index_);
    const std::size_t row = served.size() * block_;
    const Place rows = in_segment_ ? Place{} : swap_with_neighbours(outgoing, row);
    for (std::size_t column = 0; column < served.size(); ++column) {
      const bool is_own = served[column] == builder_.self;
      const std::size_t length = beside_.size() * block_;
      const Place joined = is_own ? from(topology_.own_machine()) : builder_.scratch(length);
      for (std::size_t source = 0; source < beside_.size(); ++source) {
        const Place target = joined + source * block_;
        in_segment_ ? builder_.read({source, 0, served[column] * block_}, target, block_)
                    : builder_.copy(rows + source * row + column * block_, target, block_);
      }
      if (!is_own) builder_.send(served[column], joined, length);
    }
    builder_.await_all();
    for (std::size_t at = 0; at < topology_.size(); ++at)
      builder_.copy(incoming_ + at * block_, output + topology_.rank_at(at) * block_, block_);
  }

 private:
  [[nodiscard]] Place from(std::size_t machine) const {
    return incoming_ + topology_.positions_of(machine).begin * block_;
  }
  /// The members to which one of this machine passes blocks on. It is the last of them itself.
  [[nodiscard]] std::vector<int> served_by(std::size_t relay) const {
    std::vector<int> served;
    for (std::size_t distance = 1; distance <= topology_.machine_count(); ++distance) {
      const auto members =
          topology_.members_of((topology_.own_machine() + distance) % topology_.machine_count());
      for (std::size_t index = relay; index < members.size(); index += beside_.size())
        served.push_back(members[index]);
    }
    return served;
  }
  [[nodiscard]] std::size_t ahead(std::size_t step) const {
    return (index_ + step) % beside_.size();
  }

  Place sort_by_relay() {
    const Place outgoing = builder_.scratch(topology_.size() * block_);
    for (std::size_t step = 1, count = 0; step <= beside_.size(); ++step) {
      for (const int to : served_by(ahead(step)))
        builder_.copy(input + to * block_, outgoing + count++ * block_, block_);
    }
    return outgoing;
  }

  /// Returns a row from each member of this machine.
  Place swap_with_neighbours(Place outgoing, std::size_t row) {
    const Place rows = builder_.scratch(beside_.size() * row);
    const Messages arrivals = builder_.batch([&] {
      for (std::size_t step = beside_.size() - 1; step > 0; --step)
        builder_.receive(beside_[ahead(step)], rows + ahead(step) * row, row);
    });
    for (std::size_t step = 1; step < beside_.size(); ++step) {
      const std::size_t length = served_by(ahead(step)).size() * block_;
      builder_.send(beside_[ahead(step)], std::exchange(outgoing, outgoing + length), length);
    }
    builder_.copy(outgoing, rows + index_ * row, row);
    builder_.await(arrivals);
    return rows;
  }

  Builder& builder_;
  const bool in_segment_;
  const Topology& topology_;
  const std::size_t block_;
  const std::span<const int> beside_;
  const std::size_t index_;  ///< This member's, in `beside_`.
  const Place incoming_;     ///< By position.
};

}  // namespace

/// In step d, a member sends to the one d ahead and receives from the one d behind (Thakur,
/// Rabenseifner and Gropp, 2005). A window of steps is in flight at once.
void alltoall_pairwise(Builder& builder) {
  const Call& call = builder.call;
  const std::size_t size = builder.topology.size();
  const Blocks sent = call.input_blocks();
  const Blocks received = call.output_blocks();
  const auto ahead = [&](std::size_t step) {
    return static_cast<int>((builder.self + step) % size);
  };
  // A member's direct connections together take only so many fragments at a time.
  constexpr std::size_t most_fragments = 16;
  const Tuning& tuning = builder.tuning;
  std::size_t window = tuning.window;
  if (!call.varies && builder.topology.machine_count() > 1 && call.length > 0 &&
      call.length <= tuning.longest_fragmented()) {
    window = std::min(window, most_fragments * tuning.fragment / call.length);
  }
  // Within one window, every member hears from every other without waiting first.
  if (size - 1 > window) builder.check_with_neighbours();

  absl::InlinedVector<Place, 64> sources;
  for (std::size_t step = 0; step < size; ++step) {
    const Part block = sent[ahead(step)];
    sources.push_back(call.in_place ? builder.scratch(block.length) : input + block.offset);
    builder.copy(input + block.offset, sources.back(), block.length);
  }
  const auto receive = [&](std::size_t index) {
    const int from = ahead(size - 1 - index);
    builder.receive(from, output + received[from].offset, received[from].length);
  };
  // A member can then finish, and exit, only once its messages have their receives.
  const bool receives_first = size - 1 <= window;
  for (std::size_t index = 0; receives_first && index < size - 1; ++index) receive(index);
  builder.in_window(size - 1, window, [&](std::size_t index) {
    const int to = ahead(index + 1);
    if (!receives_first) receive(index);
    builder.send(to, sources[index + 1], sent[to].length);
  });
  builder.copy(sources[0], output + received[builder.self].offset, sent[builder.self].length);
}

void alltoall_in_two_levels(Builder& builder, bool in_segment) {
  TwoLevels(builder, in_segment).run();
}

void alltoall_by_machine(Builder& builder, bool in_segment) {
  Aggregation(builder, in_segment).run();
}

}  // namespace orrery::collective
