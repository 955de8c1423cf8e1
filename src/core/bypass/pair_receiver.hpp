// Reads the rings in which the other endpoints of this machine send to this one, and gives their
// messages to the matcher.
//
//                      idle for a while
//   opened --> polled ------------------> dormant       Either is sealed when its sender is lost,
//                 ^-- the sender's wake-up --+          or when the agent takes it back.
//
// A send has succeeded once it is in the ring, so a ring is always read to its end before it is
// sealed. A dormant ring is armed and costs nothing, so polling doesn't grow with idle pairs.
//
// A context's own ring may be delegated to that context's lock stripe. Its receives then wait
// beside it and meet its messages there, so that the callers of different stripes can run side by
// side. That only ever succeeds: before anything else that concerns them, the ring is recalled, and
// the matcher gets the receives in their order.
//
// The agent has set twice the rings' capacity aside in this endpoint's budgets. One half is for
// what lies in the rings, and the other for what the matcher has kept from them and the agent may
// not know of. Past that, no room is given back, and so the senders go through the agent.
#pragma once

#include "base/reserve.hpp"

#include "core/bypass/ring_transfers.hpp"
#include "core/bypass/short_reads.hpp"
#include "core/match/matcher.hpp"

namespace orrery::core {

class PairReceiver {
 public:
  /// How long a message may lie in a polled ring while the application makes no call.
  static constexpr Duration tick_interval = 8ms;
  static constexpr int idle_ticks_until_dormant = 4;
  static constexpr std::size_t stripe_count = 16;
  static std::size_t stripe_of(Context context) { return context.value % stripe_count; }

  PairReceiver(PairHost& host, Matcher& matcher, wire::MatcherStatus& status, PolledWords& words,
               PairSender& sender, RingTransfers& transfers)
      : host_(host),
        matcher_(matcher),
        status_(status),
        words_(words),
        sender_(sender),
        transfers_(transfers) {}
  PairReceiver(const PairReceiver&) = delete;
  PairReceiver& operator=(const PairReceiver&) = delete;
  /// What the rings hold goes with the matcher's messages, and they take no more.
  ~PairReceiver();

  [[nodiscard]] bool is_neighbour(wire::PeerId peer) const { return sender_.is_neighbour(peer); }

  // Whatever reads or seals rings returns false if the host has found no memory to finish that. It
  // may then be called again.

  /// Reads the polled rings, up to so many records and a ring's worth from each.
  bool poll(std::size_t most = SIZE_MAX) {
    // From the back, because a damaged ring gives its place to the last.
    for (std::size_t place = polled_.size(); place-- > 0;) {
      Ring& ring = *polled_[place];
      if (wire::PairRing::poll(ring.reader.next_word()) && !read(ring, most)) return false;
    }
    return true;
  }
  /// Polls from now on the dormant rings that hold a message, without waiting for their wake-ups.
  void check_dormant();
  /// After this, the matcher has every message whose send through a ring has succeeded.
  bool poll_all() {
    check_dormant();
    return poll();
  }
  /// Reads the rings in which that source may have sent in that context.
  bool poll(wire::PeerId source, Context context);
  /// For a thread that is about to sleep: has the next message of each ring bring a notice. False
  /// if one has come already, and the thread must look again instead.
  [[nodiscard]] bool try_to_arm();
  /// Follows a poll, and lets idle rings go dormant. Returns whether any is still polled.
  bool tick(Instant now);
  [[nodiscard]] std::uint64_t messages() const { return messages_; }
  [[nodiscard]] bool is_ticking() const { return is_ticking_; }

  bool apply(const wire::PairNotice& notice);
  /// Leaves a pull to the agent.
  void decline(const wire::PairNotice& pull);
  /// The agent may refuse messages in these private contexts, so it is to get them from now on.
  void doubt(Context first, Context last);
  /// Gives the matcher what that source's rings still hold.
  bool seal(wire::PeerId source);
  /// The same for all rings, and for any that is opened later.
  bool seal_all();

  [[nodiscard]] bool has_had_ring_of_context() const { return has_had_ring_of_context_; }
  /// Delegates the receive's ring, if it has one of its own and the matcher has nothing for it.
  void delegate_for(const wire::ReceiveCommand& receive);
  void recall_rivals_of(const wire::ReceiveCommand& receive);
  void recall_stripe(std::size_t stripe) {
    while (!delegated_[stripe].empty()) recall(*delegated_[stripe].back());
  }
  void recall_all() {
    for (std::size_t stripe = 0; delegated_count_ > 0; ++stripe) recall_stripe(stripe);
  }
  // These two change nothing outside their stripe.
  /// For a short receive that names its source. False if the matcher has to get it.
  bool keep(const wire::ReceiveCommand& receive);
  /// Copies a payload and completes its receive.
  using Deliver = absl::FunctionRef<bool(const wire::CompletionReport&, ByteView)>;
  /// False if the stripe has to be recalled.
  bool match(std::size_t stripe, Deliver deliver) {
    return std::ranges::all_of(delegated_[stripe],
                               [&](Ring* ring) { return match(*ring, deliver); });
  }

  // The messages of direct connections are not charged either, so they share this account.
  void set_direct_allowance(std::uint64_t bytes) { direct_allowance_ = bytes; }
  /// False if only the agent can tell whether such a message may be accepted.
  [[nodiscard]] bool would_take(Context context, std::size_t length);
  /// Whether such a message would now be copied into a waiting receive, at once and for good.
  [[nodiscard]] bool has_taker(Context context, wire::PeerId source, Tag tag, std::uint64_t length);
  void take(const wire::Arrival& arrival, ByteView payload);
  ShortReads& reads() { return reads_; }
  /// For a message of this endpoint's to itself, which is then over. False if nothing has happened.
  bool take_own(const wire::SendCommand& command, ByteView payload);

 private:
  /// They are searched one by one. The matcher gets them all with the next.
  static constexpr std::size_t most_receives_in_ring = 256;

  struct Ring {
    static constexpr std::size_t dormant = SIZE_MAX;

    wire::PeerId source;
    wire::RingName name;
    Incarnation incarnation;
    std::uint64_t serial = 0;
    std::unique_ptr<PairMemory> memory;
    wire::PairReader reader;
    std::size_t place = dormant;  ///< Among the polled.
    int idle_ticks = 0;
    Stamp dormant_since;
    bool is_closing = false;
    bool has_had_offer = false;  ///< Its next would go unseen while the ring is delegated.
    bool is_delegated = false;
    reserve::Vector<wire::ReceiveCommand> receives;
    std::uint64_t uncounted_messages = 0;
    std::uint64_t uncounted_bytes = 0;
    std::array<std::byte, cache_line_bytes> padding{};  ///< Another thread may write the next one.
  };

  /// By how much one of the matcher's counts of returned credit is below the highest value that it
  /// has had, which the agent may still go by. Only messages from the rings lower it.
  class Debt {
   public:
    std::uint64_t at(const std::atomic<std::uint64_t>& freed) {
      const std::uint64_t count = freed.load(std::memory_order_relaxed);
      if (static_cast<std::int64_t>(count - highest_) > 0) highest_ = count;
      return highest_ - count;
    }

   private:
    std::uint64_t highest_ = 0;
  };

  Ring* find(wire::PeerId source, wire::RingName name = {});
  bool poll(Ring* ring);
  Ring* find_delegated(const wire::ReceiveCommand& receive);
  static bool match(Ring& ring, Deliver deliver);
  void recall(Ring& ring);
  /// Returns whether its stripe has matched a message since the last call.
  bool count_matches(Ring& ring);
  bool close_for(const wire::PairNotice& notice);
  void open(const wire::PairNotice& notice);
  bool read(Ring& ring, std::size_t most = SIZE_MAX);
  bool take_records(Ring& ring, std::size_t most = SIZE_MAX);
  void pass_on(const Ring& ring, const wire::PairEnvelope& envelope, ByteView payload);
  void take_rare(Ring& ring, wire::PairEnvelope envelope, ByteView payload);
  void judge_offer(Ring& ring, const wire::PairEnvelope& envelope, ByteView payload);
  void make_room(Ring& ring);
  bool is_within_allowance(std::size_t further_bytes = 0);
  void publish_counts();
  void look_ahead(const Ring& ring, std::size_t most);
  void begin_polling(Ring& ring);
  void end_polling(Ring& ring);
  void show_doubts(const Ring& ring) const;
  bool drain_and_remove(Ring& ring);
  bool close(Ring& ring);
  bool close_largest_idle(std::uint32_t spared_capacity);
  void report_closed(wire::PeerId source, wire::RingName name, std::uint64_t serial);

  PairHost& host_;
  Matcher& matcher_;
  wire::MatcherStatus& status_;
  PolledWords& words_;
  PairSender& sender_;
  RingTransfers& transfers_;
  ShortReads reads_{host_, words_};
  reserve::Map<std::pair<wire::PeerId, wire::RingName>, Ring> rings_;
  std::array<reserve::Vector<Ring*>, stripe_count> delegated_;
  std::size_t delegated_count_ = 0;
  reserve::Vector<Ring*> polled_;
  std::uint64_t capacity_ = 0;  ///< Of all rings.
  std::uint64_t direct_allowance_ = 0;
  Debt envelope_debt_;
  Debt byte_debt_;
  std::array<std::uint64_t, wire::PairHeader::context_words> doubtful_{};
  std::uint64_t notices_read_ = 0;
  std::uint64_t messages_ = 0;
  std::uint64_t bytes_ = 0;
  Stamp latest_;
  bool is_ticking_ = false;
  bool is_closed_ = false;
  bool has_had_ring_of_context_ = false;
};

}  // namespace orrery::core
