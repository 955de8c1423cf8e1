// Sends an endpoint's small messages to the others of its machine, each pair in a ring of its own.
//
//             some messages have gone through the agent            granted
//   no ring ---------------------------------------------> asked ----------> open
//      ^ ^--------------------- refused ---------------------+ ^- too small -+ |
//      +------------- it is sealed or closed, or the peer is lost -------------+
//
// A send succeeds once it is in the ring, and nothing ever waits or fails here. Whatever the ring
// can't take goes through the agent, which has the queues, the budgets and the errors. That is also
// the abort path: a receiver that is dead, or has sealed the ring, is simply sent to that way.
//
// Where threads keep to different contexts, each busy context gets a further ring. It stays off the
// common one from when it asks, and the receiver reads all that has come before it opens a ring.
#pragma once

#include "core/bypass/pair_offer.hpp"
#include "core/match/hash_tables.hpp"
#include "wire/engine_map.hpp"

namespace orrery::core {

class PairSender {
 public:
  /// A ring takes about ten system calls to set up, so a pair first has to send this many messages.
  static constexpr std::uint32_t usual_messages_before_ring = 16;
  /// A longer message gains more from chunks, which both ends copy at once, than the agent costs.
  static constexpr std::size_t longest_offer = 512 * kibibyte;

  using Outcome = wire::PairWriter::Outcome;
  enum class Route : std::uint8_t {
    ring,     ///< The send has succeeded.
    agent,    ///< The caller submits its SendCommand.
    no_room,  ///< The caller may try again for as long as `patience`, and then calls `give_up`.
    behind,   ///< The same. Earlier messages are with the agent.
  };

  PairSender(PairHost& host, wire::PeerId self, std::uint32_t messages_before_ring,
             wire::EngineMap engines)
      : host_(host), self_(self), engines_(engines), messages_before_ring_(messages_before_ring) {}

  /// Whether a ring could take such a message at all.
  static bool suits(const wire::SendCommand& command, std::size_t length) {
    return command.synchronous == 0 && command.protocol == Protocol::automatic &&
           length <= wire::PairRing::longest_payload;
  }
  /// An endpoint is its own neighbour too.
  [[nodiscard]] bool is_neighbour(wire::PeerId peer) const {
    return peer.machine == self_.machine || engines_.are_siblings(peer.machine, self_.machine);
  }

  [[nodiscard]] bool is_itself(wire::PeerId peer) const { return peer == self_; }
  /// Whether the peer has had all earlier messages but those in the ring.
  [[nodiscard]] bool is_open(const wire::SendCommand& command) const {
    const Pair* pair = in_use(command);
    return pair != nullptr && pair->writer && is_open(*pair, command.context);
  }
  /// From now on, busy contexts ask for rings of their own.
  void separate_contexts() { separates_contexts_ = true; }
  [[nodiscard]] bool has_own_ring(const wire::SendCommand& command) const {
    return separates_contexts_ && in_use(command) != find(command.peer);
  }

  /// For a message that suits a ring, to a neighbour. `copy` is as for `PairWriter::write`.
  template <typename Copy>
  Route send(const wire::SendCommand& command, ByteView payload, Copy copy) {
    Pair& pair = separates_contexts_ ? choose_for(command) : pair_with(command.peer);
    if (!pair.writer || payload.size() > pair.writer->ring().payload_limit()) [[unlikely]] {
      want(pair, wire::PairRing::payloads_in_a_ring * payload.size());
      return Route::agent;
    }
    if (!is_open(pair, command.context)) [[unlikely]] {
      return bypass(pair, payload.size());
    }
    if (!pair.writer->has_room(payload.size())) return Route::no_room;
    const Outcome outcome = write(pair, command, payload, copy);
    return outcome == Outcome::published ? Route::ring : follow_up(pair, outcome);
  }
  /// The same if the context's own ring takes it just now. This changes nothing but that ring, so
  /// callers in different contexts may run side by side. After `must_wake`, `wake` has to follow.
  template <typename Copy>
  std::optional<Outcome> send_apart(const wire::SendCommand& command, ByteView payload, Copy copy) {
    Pair* pair = find(command.peer, wire::ring_of(command.context));
    if (pair == nullptr || !fits(*pair, command.context, payload.size())) return std::nullopt;
    return write(*pair, command, payload, copy);
  }
  /// `route` is what `send` has last said.
  void give_up(const wire::SendCommand& command, Route route);
  [[nodiscard]] bool is_attentive(wire::PeerId peer) const {
    const Pair* pair = find(peer);
    return pair != nullptr && pair->memory && pair->memory->peer_is_attentive();
  }
  /// How long a receiver that is in the library may take to end that state.
  [[nodiscard]] Duration patience(const wire::SendCommand& command, Route route) const;

  enum class Prospect : std::uint8_t {
    none,      ///< The caller submits its SendCommand.
    doubtful,  ///< An enquiry should come before a long copy.
    good,      ///< The last offer was accepted.
  };
  /// For a message to a neighbour that `send` has not taken. Unless it is `none`, the caller goes
  /// on to `note_outcome`.
  Prospect prospect_of_offer(const wire::SendCommand& command);
  /// Whether the message is too long for an offer that holds its bytes.
  [[nodiscard]] bool needs_pool(const wire::SendCommand& command) const {
    return command.buffer.length >
           std::min(wire::inline_limit, in_use(command)->writer->ring().payload_limit());
  }
  /// Nothing if the ring doesn't take it now. Otherwise `end_offer` follows, once it is closed.
  template <typename Copy>
  std::optional<PairOffer> offer(const wire::SendCommand& command, wire::PairRecord kind,
                                 ByteView payload, Copy copy) {
    Pair* pair = in_use(command);
    if (pair == nullptr || pair->has_offer || !fits(*pair, command.context, payload.size()))
      return {};
    const auto outcome =
        pair->writer->write({command.context, kind, command.tag, command.immediate}, payload, copy);
    if (outcome != Outcome::published && follow_up(*pair, outcome) != Route::ring) return {};
    pair->has_offer = true;
    return PairOffer{pair->peer, pair->incarnation, pair->memory, pair->writer->position(),
                     pair->name};
  }
  void end_offer(const PairOffer& offer);
  void note_outcome(const wire::SendCommand& command, bool was_accepted);
  /// For a sender that has copied so much.
  static Duration patience_with_offer(std::size_t length);

  /// For a message to a neighbour that is too long for any record, but may go in chunks.
  void note_long_message(wire::PeerId peer);
  /// How long the next chunk may be. It is 0 while the ring is too full, or there is none.
  std::size_t room_for_chunk(wire::PeerId peer);
  bool send_chunk(wire::PeerId peer, std::uint64_t serial, std::uint64_t offset,
                  wire::Extent bytes);
  /// Whether that is a neighbour which waits or tests. Without a ring, the read counts towards one.
  bool may_ask(wire::PeerId owner);
  /// These two write the records of ShortReads.
  bool ask(wire::PeerId owner, Tag serial, ByteView request);
  void answer(wire::PeerId reader, Tag serial, wire::Extent bytes);
  void wake(wire::PeerId peer, wire::RingName name = wire::common_ring);
  /// Whether that neighbour has this endpoint's send pool, which comes with a ring. The caller has
  /// a long message, for which a first ring is worth asking at once.
  bool shares_pool_with(wire::PeerId peer);
  /// For a send that a ring has just taken.
  [[nodiscard]] Incarnation incarnation_of(const wire::SendCommand& command) const {
    return in_use(command)->incarnation;
  }

  /// It is being submitted, and counts for the common ring as well as for its context's.
  void note_send(const wire::SendCommand& command) {
    if (Pair* common = find(command.peer)) ++common->sends_through_agent;
    if (Pair* own = find(command.peer, wire::ring_of(command.context))) ++own->sends_through_agent;
  }
  void apply(const wire::PairNotice& notice);
  void drop_rings(wire::PeerId peer);
  /// For a peer that has left.
  void forget(wire::PeerId peer) {
    if (const Pair* pair = find(peer); pair != nullptr && !pair->writer)
      pairs_[place_of(peer)].reset();
  }

 private:
  /// A sender that never pauses would never get back to its ring. So it waits for that once so much
  /// has gone through the agent, and after each doubling.
  static constexpr std::uint64_t least_bytes_before_waiting = 64 * kibibyte;

  struct Pair {
    wire::PeerId peer;
    wire::RingName name{};
    std::uint32_t until_asking = 0;    ///< Counts the messages that a ring would have taken.
    std::uint32_t refusals = 0;        ///< A ring that is closed, or can't be mapped, counts too.
    std::uint64_t bypassed_bytes = 0;  ///< Of the last messages that have found the ring shut.
    std::uint64_t bytes_before_waiting = least_bytes_before_waiting;
    std::uint32_t vain_offers = 1;  ///< In a row. At first nothing is known.
    std::uint32_t until_offering = 0;
    bool has_offer = false;
    bool has_asked = false;
    bool has_overflowed = false;  ///< And the ring has taken nothing since.
    /// It starts past 0, so a new ring admits nothing until the receiver says so.
    std::uint64_t sends_through_agent = 1;
    Incarnation incarnation;
    std::shared_ptr<PairMemory> memory;
    std::optional<wire::PairWriter> writer;
    std::array<std::byte, cache_line_bytes> padding{};  ///< Another thread may write the next one.
  };

  [[nodiscard]] std::size_t place_of(wire::PeerId neighbour) const {
    return neighbour.slot.value * engines_.per_machine() + engines_.index_of(neighbour.machine);
  }
  [[nodiscard]] Pair* find(wire::PeerId peer) const {
    const bool is_listed = is_neighbour(peer) && place_of(peer) < pairs_.size();
    return is_listed ? pairs_[place_of(peer)].get() : nullptr;
  }
  /// Among the rings of contexts.
  [[nodiscard]] Pair* find(wire::PeerId peer, wire::RingName name) const {
    if (!separates_contexts_) return nullptr;
    const auto found = of_contexts_.find({peer.packed(), name.value});
    return found != of_contexts_.end() ? found->second.get() : nullptr;
  }
  [[nodiscard]] Pair* named(wire::PeerId peer, wire::RingName name) const {
    return name == wire::common_ring ? find(peer) : find(peer, name);
  }
  [[nodiscard]] Pair* in_use(const wire::SendCommand& command) const {
    Pair* own = find(command.peer, wire::ring_of(command.context));
    return own != nullptr && (own->writer || own->has_asked) ? own : find(command.peer);
  }
  /// The same for a message that counts towards a ring for its context.
  Pair& choose_for(const wire::SendCommand& command);
  Pair& pair_with(wire::PeerId peer) {
    Pair* pair = find(peer);
    return pair != nullptr ? *pair : add(peer);
  }
  static bool is_open(const Pair& pair, Context context) {
    using wire::PairHeader;
    const PairHeader& header = pair.writer->ring().header();
    const auto is_doubtful = [&] {
      return (header.doubtful[PairHeader::word_of(context)].load(std::memory_order_relaxed) &
              PairHeader::bit_of(context)) != 0;
    };
    return header.admitted.load(std::memory_order_acquire) == pair.sends_through_agent &&
           (context.value < wire::private_contexts || !is_doubtful()) &&
           pair.memory->peer_is_alive();
  }
  static bool fits(Pair& pair, Context context, std::size_t length) {
    return pair.writer && length <= pair.writer->ring().payload_limit() && is_open(pair, context) &&
           pair.writer->has_room(length);
  }
  template <typename Copy>
  static Outcome write(Pair& pair, const wire::SendCommand& command, ByteView payload, Copy copy) {
    pair.has_overflowed = false;
    pair.bypassed_bytes = 0;
    pair.bytes_before_waiting = least_bytes_before_waiting;
    return pair.writer->write(
        {.context = command.context, .tag = command.tag, .immediate = command.immediate}, payload,
        copy);
  }
  static void drop_ring(Pair& pair);
  /// For a record that is in no order with messages, and so may go while the ring is shut to those.
  template <typename Read>
  bool write_aside(wire::PeerId peer, const wire::PairEnvelope& envelope, std::size_t length,
                   Read read);
  bool write_aside(wire::PeerId peer, const wire::PairEnvelope& envelope, wire::Extent bytes);
  Pair& add(wire::PeerId peer);
  /// The message counts for `weight` of those that have to come before the pair asks.
  void want(Pair& pair, std::uint64_t capacity, std::uint32_t weight = 1);
  void want_larger(Pair& pair);
  Route bypass(Pair& pair, std::size_t length);
  Route follow_up(Pair& pair, Outcome outcome);

  PairHost& host_;
  wire::PeerId self_;
  wire::EngineMap engines_;
  std::uint32_t messages_before_ring_;
  reserve::Vector<reserve::Unique<Pair>> pairs_;  ///< By `place_of`.
  bool separates_contexts_ = false;
  reserve::HashMap<std::pair<std::uint32_t, std::uint32_t>, reserve::Unique<Pair>> of_contexts_;
};

}  // namespace orrery::core
