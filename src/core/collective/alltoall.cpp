#include "core/collective/algorithms.hpp"

namespace orrery::collective {
namespace {

/// Node-aware aggregation (Bienz, Gropp and Olson, 2019): all blocks from one machine to another
/// cross in one message. The first few members of a machine are its relays, and divide the machines
/// among them. A relay collects the blocks for its machines, swaps them with the relays there, and
/// hands out what it has got. It deals with its own machine in the same way, without a message.
class Aggregation {
 public:
  explicit Aggregation(Builder& builder)
      : builder_(builder),
        topology_(builder.topology),
        block_(builder.call.length),
        machines_(topology_.machine_count()),
        machine_(topology_.own_machine()),
        beside_(topology_.members_of(machine_)),
        index_(topology_.position_of(builder.self) - topology_.positions_of(machine_).begin),
        outgoing_(builder.scratch(topology_.size() * block_)),
        incoming_(builder.scratch(topology_.size() * block_)) {}

  void run() {
    for (std::size_t at = 0; at < topology_.size(); ++at)
      builder_.copy(input + topology_.rank_at(at) * block_, outgoing_ + at * block_, block_);
    for_each_other_relay([&](int relay, Range served) {
      builder_.send(relay, outgoing_ + served.begin * block_, served.size() * block_);
    });
    if (index_ < relays_on(machine_)) relay(served_by(index_));
    for_each_other_relay([&](int relay, Range served) {
      builder_.receive(relay, incoming_ + served.begin * block_, served.size() * block_);
    });
    builder_.await_all();
    for (std::size_t at = 0; at < topology_.size(); ++at)
      builder_.copy(incoming_ + at * block_, output + topology_.rank_at(at) * block_, block_);
  }

 private:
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
      if (relay != index_) visit(beside_[relay], topology_.positions_of(served_by(relay)));
    }
  }

  /// `rows` has a row for each neighbour, with a block for each position that is served. A message
  /// between machines is the same for one machine's positions, with the senders' rows.
  void relay(Range machines) {
    const Range served = topology_.positions_of(machines);
    const std::size_t row = served.size() * block_;
    const Place rows = builder_.scratch(beside_.size() * row);
    const Place sent = builder_.scratch(beside_.size() * row);
    const Place received = builder_.scratch(beside_.size() * row);
    const auto columns_of = [&](std::size_t machine) {
      const Range positions = topology_.positions_of(machine);
      return Part{(positions.begin - served.begin) * block_, positions.size() * block_};
    };

    builder_.copy(outgoing_ + served.begin * block_, rows + index_ * row, row);
    builder_.await(with_neighbours(&Builder::receive, rows, row));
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
    with_neighbours(&Builder::send, rows, row);
    builder_.copy(rows + index_ * row, incoming_ + served.begin * block_, row);
  }

  Messages with_neighbours(decltype(&Builder::send) post, Place rows, std::size_t row) {
    return builder_.batch([&] {
      for (std::size_t other = 0; other < beside_.size(); ++other) {
        if (other != index_) (builder_.*post)(beside_[other], rows + other * row, row);
      }
    });
  }

  void swap_with(std::size_t machine, Place sent, Place received, std::size_t length) {
    if (machine == machine_) return builder_.copy(sent, received, length);
    builder_.receive(relay_on(machine), received, length);
    builder_.send(relay_on(machine), sent, length);
  }

  Builder& builder_;
  const Topology& topology_;
  const std::size_t block_;
  const std::size_t machines_;
  const std::size_t machine_;
  const std::span<const int> beside_;
  const std::size_t index_;  ///< This member's, in `beside_`.
  const Place outgoing_;     ///< Like the next, by position.
  const Place incoming_;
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
  // Within one window, every member hears from every other without waiting first.
  if (size - 1 > builder.tuning.window) builder.check_with_neighbours();

  absl::InlinedVector<Place, 64> sources;
  for (std::size_t step = 0; step < size; ++step) {
    const Part block = sent[ahead(step)];
    sources.push_back(call.in_place ? builder.scratch(block.length) : input + block.offset);
    builder.copy(input + block.offset, sources.back(), block.length);
  }
  builder.in_window(size - 1, [&](std::size_t index) {
    const int from = ahead(size - 1 - index);
    const int to = ahead(index + 1);
    builder.receive(from, output + received[from].offset, received[from].length);
    builder.send(to, sources[index + 1], sent[to].length);
  });
  builder.copy(sources[0], output + received[builder.self].offset, sent[builder.self].length);
}

void alltoall_by_machine(Builder& builder) {
  builder.check_with_neighbours();
  Aggregation(builder).run();
}

}  // namespace orrery::collective
