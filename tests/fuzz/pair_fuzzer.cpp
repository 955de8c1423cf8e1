// Three ranks of one machine exchange messages, while one of them scribbles on all that it shares
// with the other two: its pairs' rings, headers and offers, and its own status page.
#include "fuzz/input.hpp"
#include "fuzz/rank_rig.hpp"

namespace orrery::fuzz {
namespace {

using Request = PretendedRank::Request;

class Script {
 public:
  explicit Script(Input input)
      : input_(input), rig_(wire::smallest_pair_ring << input_.among({0, 0, 2, 6})) {}

  void play() {
    for (PretendedRank* rank : bystanders_) {
      if (!input_.one_in(4)) rig_.open_ring(wild_, *rank);
      if (!input_.one_in(4)) rig_.open_ring(*rank, wild_);
      rank->meanwhile = [this] {
        if (input_.one_in(16)) scribble();
      };
    }
    while (!input_.empty()) step();
    const bool dies = rig_[0].requests.size() % 2 == 0;
    if (dies) rig_.throw_out(wild_);
    rig_.settle();
    for (PretendedRank* rank : bystanders_) end_all_that_needs_the_wild_rank(*rank, dies);
    check_delivery(rig_[0], rig_[1]);
    check_delivery(rig_[1], rig_[0]);
  }

 private:
  void step() {
    PretendedRank& rank = rig_[input_.among({0, 2, 0, 1})];
    switch (input_.below(12)) {
      case 0:
      case 3: return send(rank);
      case 1:
      case 4: return receive(rank);
      case 2: return rig_.settle(1);
      case 5: return rig_.run_agent();
      case 6: return poll(rank);
      case 7: return cancel(rank);
      case 8: return forge_record();
      case 9: return input_.one_in(2) ? forge_answer() : scribble();
      default: return scribble();
    }
  }

  wire::PeerId other_than(const PretendedRank& rank) {
    return rig_[(rank.id.slot.value + 2 - input_.below(2)) % RankRig::rank_count].id;
  }
  std::uint64_t length() {
    // Long messages are rare, as they take most of the time.
    if (input_.one_in(32)) return input_.one_in(16) ? mebibyte + 1 : 64 * kibibyte + 1;
    return input_.among<std::uint64_t>({8, 1000, 0, 100, 8, 1000, 3000});
  }

  void send(PretendedRank& rank) {
    const wire::PeerId peer = other_than(rank);
    const std::uint64_t bytes = length();
    const bool synchronous = input_.one_in(3);
    for (int count = bytes <= 1000 && input_.one_in(8) ? 40 : 1; count > 0; --count)
      rank.send(peer, bytes, synchronous);
  }

  void receive(PretendedRank& rank) {
    rank.receive(input_.one_in(4) ? wire::any_peer : other_than(rank), length());
  }

  void poll(PretendedRank& rank) {
    if (input_.one_in(8)) RankRig::ask_for_snapshot(rank);
    rank.poll();
    rank.engine.hurry_receivers();
    std::uint64_t capacity = 0;
    for (std::size_t slot = 0; slot < RankRig::rank_count; ++slot) {
      if (PairFile* ring = rig_.ring(rig_[slot], rank)) capacity += ring->memory().capacity();
    }
    require(rank.usage.ring_envelopes.get() <= capacity * 9 / 4 / cache_line_bytes + 2,
            "a rank keeps no more from its rings than its agent has set aside");
  }

  void cancel(PretendedRank& rank) {
    if (rank.requests.empty()) return;
    const auto number = static_cast<std::uint32_t>(rank.requests.size() - 1 -
                                                   input_.below(8) % rank.requests.size());
    const Request& request = rank.requests[number];
    if (!request.completion && (&rank == &wild_ || request.peer == wild_.id))
      rank.engine.cancel({number}, input_.one_in(2));
  }

  PairFile* ring_of_wild_rank() {
    const PretendedRank& other = *bystanders_[input_.one_in(4) ? 1 : 0];
    return input_.one_in(2) ? rig_.ring(other, wild_) : rig_.ring(wild_, other);
  }

  /// Favours the control words, the first offers, and the records that are about to be read.
  void scribble() {
    PairFile* ring = ring_of_wild_rank();
    std::byte* place = std::as_writable_bytes(std::span{&wild_.status, 1}).data();
    if (ring != nullptr) {
      const wire::PairMemory memory = ring->memory();
      wire::PairHeader& header = memory.header();
      const std::uint64_t line = header.released / cache_line_bytes + input_.below(4);
      std::byte* record = memory.ring().at(line * cache_line_bytes) + input_.below(10) * 4;
      auto* offer = reinterpret_cast<std::byte*>(&header.offers[input_.below(3)]);
      place = static_cast<std::byte*>(input_.among<void*>(
          {record, record, offer + input_.below(5) * 8, &header.admitted, &header.takes_offers,
           &header.released, place, &wild_.status.sleep, &wild_.status.waiters,
           &ring->bytes()[input_.any<std::uint32_t>() % (ring->bytes().size() - 8)]}));
    }
    const std::uint64_t value = input_.one_in(2) ? input_.any<std::uint64_t>() : input_.below(2);
    copy_bytes(place, bytes_of(value).first(input_.among({4, 8, 1})));
  }

  /// Fills some of a ring, or all of it, with a record that is well formed.
  void forge_record() {
    PairFile* ring = ring_of_wild_rank();
    if (ring == nullptr) return;
    const RingView view = ring->memory().ring();
    const wire::PairRecord record{.context = {input_.one_in(4)},
                                  .offered_length = input_.any<std::uint32_t>(),
                                  .offer = input_.among<std::uint64_t>({0, 32, 65})};
    const std::size_t bytes = input_.among<std::size_t>({sizeof(record), 500, view.record_limit});
    std::uint64_t position = *view.released / cache_line_bytes * cache_line_bytes;
    const std::uint64_t end = position + input_.among<std::size_t>({1, 1000, view.capacity});
    for (; position < end; position += RingView::footprint(bytes)) {
      copy_bytes(view.at(position) + RingView::header_bytes, bytes_of(record));
      view.word_at(position) = static_cast<std::uint32_t>(bytes);
    }
  }

  void forge_answer() {
    PairFile* ring = ring_of_wild_rank();
    if (ring == nullptr) return;
    wire::Offer& offer = ring->memory().header().offers[input_.below(3)];
    offer.cause = input_.any<Cause>();
    offer.answered = offer.number.load();
  }

  /// The wild rank doesn't run meanwhile, so nothing may wait for it.
  void end_all_that_needs_the_wild_rank(PretendedRank& rank, bool it_is_dead) {
    const auto is_open = [&](const Request& request) {
      return !request.completion && (request.peer == wild_.id || request.peer == wire::any_peer);
    };
    for (std::uint32_t number = 0; number < rank.requests.size() && !it_is_dead; ++number) {
      if (is_open(rank.requests[number])) rank.engine.cancel({number}, true);
    }
    rig_.run_agent();
    for (rank.poll(); rank.engine.has_bytes_to_copy();) rank.poll();
    require(std::ranges::none_of(rank.requests, is_open),
            "an operation ends when it is abandoned, or when its peer is lost");
  }

  void check_delivery(PretendedRank& sender, PretendedRank& receiver) {
    std::deque<std::uint32_t> sends;
    for (std::uint32_t number = 0; number < sender.requests.size(); ++number) {
      const Request& request = sender.requests[number];
      if (request.sends && request.peer == receiver.id) sends.push_back(number);
    }
    for (std::size_t count = 0; count < sends.size(); ++count) receiver.receive(sender.id, 1000);
    rig_.settle(4 + 2 * static_cast<int>(sends.size()));

    for (const Request& receive : receiver.requests) {
      const auto& done = receive.completion;
      if (receive.sends || !done || done->peer != sender.id || done->matched == 0) continue;
      require(!sends.empty() && done->value == sends.front(),
              "bystanders' messages keep their order");
      require(receive.intact && (done->cause == Cause::none || done->cause == Cause::truncated),
              "a bystander receives exactly the bytes that another has sent");
      const auto& sent = sender.requests[sends.front()].completion;
      require(sent && sent->cause == Cause::none, "a send from one bystander to another succeeds");
      sends.pop_front();
    }
    require(sends.empty(), "every message between bystanders arrives");
  }

  Input input_;
  RankRig rig_;
  const std::array<PretendedRank*, 2> bystanders_{&rig_[0], &rig_[1]};
  PretendedRank& wild_ = rig_[2];
};

}  // namespace

void run(Input input) {
  Script(input).play();
}

}  // namespace orrery::fuzz
