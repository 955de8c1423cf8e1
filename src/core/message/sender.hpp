// The proposing side: sends, and one-sided operations other than large reads.
//
//            window has room         acknowledged, and the bytes went with it
//   queued ------------------> sent ------------------------------------------> done
//     ^            held         | |  acknowledged as a request, or declined      ^
//     +-------------------------+ +---------> parked ---------> draining --------+
//                                                     finished     slices let go
//
// A message that a search has picked may be `undecided` between `sent` and `parked`, until the
// receiving rank has said whether a receive takes it. If none does, it is queued again.
//
// Aborting a queued or parked operation ends it here. A sent one is only doomed: the peer's
// answer, or the loss of the link, is on its way, and decides whether the bytes arrived.
// If a stop has doomed it and the stream is slow, a new connection shows whether its frame has
// arrived. If not, the frame is made one that the peer refuses, and the request ends at once.
//
// A payload goes into the stream only from the command or from the rank's send pool, so the stream
// never waits for a copy. Any other message goes without its payload, which is collected later, and
// any other write is fetched by its target.
//
// A small access is parked if its target has acknowledged it, but has yet to make its copy. With a
// window of those parked, further accesses between the same two endpoints wait aside.
//
// Nobody is told of a send that is abandoned, so its envelope must arrive all the same, or its
// receive would take the next message. If it is queued, or comes back, it goes on as a stand-in:
// with no request and no payload. Any other abort, of which the receiver does hear, ends that too.
//
// A send that is recalled leaves no such trace, as its sender learns the outcome. It ends here if
// it is queued, or comes back. Once it is parked, the receiver is asked to drop it.
#pragma once

#include <deque>
#include <variant>

#include "core/endpoint/engine_part.hpp"
#include "core/link/ack_requests.hpp"
#include "core/message/held_line.hpp"
#include "core/message/length_tally.hpp"
#include "core/message/machine_lists.hpp"
#include "core/message/selector.hpp"
#include "core/pacing/congestion_window.hpp"
#include "core/pacing/fair_queue.hpp"

namespace orrery::core {

class Sender : EnginePart {
 public:
  /// A parked operation's buffer, which stays valid until `give_back`.
  struct Loan {
    PoolIndex operation;
    Endpoint* endpoint;
    wire::Extent memory;
  };

  Sender(const EnginePart& common, const PinCache& pins)
      : EnginePart(common), selector_(environment_.network.properties().profile, pins) {}

  /// `copy` is the payload, if the rank has supplied it.
  void send(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy,
            wire::DirectNumber number = {});
  /// For a read or write of at least one byte.
  [[nodiscard]] Protocol propose_access(wire::PeerId peer, std::uint64_t length) const;
  void access(Endpoint& endpoint, const wire::AccessCommand& command, Protocol proposal);
  /// Whether every message sent to the peer so far has reached its matcher.
  bool is_clear(wire::PeerId peer);
  /// Stops a send from waiting for its receive.
  void abandon(PoolIndex index);
  /// Such sends wait only so long for their slices, which then go with their connection.
  void end_overdue_drops();
  /// Ends a send of MPI's with `cancelled`, unless it has matched or its bytes are delivered.
  void recall(PoolIndex index);
  /// How many abandoned or recalled sends of that endpoint still take up a place here.
  [[nodiscard]] std::uint32_t abandoned_by(wire::Slot slot) const {
    return slot.value < abandoned_.size() ? abandoned_[slot.value] : 0;
  }

  // Messages that count on a direct connection (sender_repeats.cpp).
  /// The peer's end has closed. The repeats that it has taken succeed, and all other messages go on
  /// as if there had been no connection.
  void end_numbering(wire::PeerId peer, const wire::DirectFrame& closing);
  [[nodiscard]] bool awaits_answer_to_repeat(wire::PeerId peer, std::uint32_t connection) const;

  /// Each is false if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::AcknowledgementFrame& frame);
  bool receive(Machine& machine, const wire::NackFrame& frame);
  bool receive(Machine& machine, const wire::ResumeFrame& frame);
  bool receive(Machine& machine, const wire::SearchFrame& frame);
  bool receive(Machine& machine, const wire::FinishFrame& frame, ByteView payload);

  /// Nothing if the operation has ended. A loan `until_finished` may be read by the network even
  /// after `give_back`, so from then on only the peer's answer or the link's loss ends the
  /// operation.
  std::optional<Loan> lend(Machine& machine, wire::SequenceNumber sequence, bool until_finished);
  /// The request and the buffer of a send that waits to be fetched. Nothing if it has a protocol of
  /// its own, or is buffer-only.
  std::optional<std::pair<wire::RequestId, wire::Extent>> waiting_send(
      const Endpoint& sender, wire::PeerId receiver, wire::SequenceNumber sequence);
  [[nodiscard]] wire::PeerId peer_of(PoolIndex loan) const { return operations_[loan].report.peer; }
  /// Whether the operation of a loan has not been aborted or answered since.
  [[nodiscard]] bool is_on_offer(PoolIndex loan) const {
    return operations_[loan].stage == Stage::parked && operations_[loan].doom == Cause::none;
  }
  /// The same for any send or write to that machine.
  [[nodiscard]] bool offers(const Machine& machine, wire::SequenceNumber sequence);
  /// The loan now waits only for the rank's memory, so no new connection would end it sooner.
  void note_local_loan(PoolIndex loan) { ++operations_[loan].local_loans; }
  /// The buffer of a loan could not be read.
  void fail_unreadable(PoolIndex loan) { abort_one(loan, Cause::bad_buffer); }
  /// For a loan whose bytes have gone to be kept without a receive. As for an eager payload, only
  /// the peer's answer or the link's loss then ends the operation.
  void await_collection(PoolIndex operation);
  void give_back(PoolIndex operation, bool is_local = false);

  /// Sends what the windows now have room for.
  void flush();
  /// For each tick.
  void forget_idle_lines();
  /// The work on held lines is limited in each round.
  void begin_round() { effort_ = {}; }
  [[nodiscard]] bool waits_for_next_round() const {
    return effort_.is_spent() || !held_lines_.empty();
  }

  AckRequests& ack_requests() { return ack_requests_; }
  [[nodiscard]] bool has_wake_ups() const { return ack_requests_.has_wake_ups(); }

  /// Dials lanes ahead of the fetches, if the link is long.
  void prepare_lanes(const Machine& machine);
  /// For a new connection: dials lanes ahead of the fetches, if an operation waits that needs them.
  void reopen_lanes(const Machine& machine);

  void abort(const Endpoint& endpoint, Cause cause);
  /// The peer's agent has forgotten what it held back or declined.
  void abort(wire::PeerId peer, Cause cause);
  /// After `abort`, with the lanes closed: what waits for the peer's answer ends without it.
  /// Operations that were sent to the incarnation `spared` go on.
  void forsake(wire::PeerId peer, Cause cause, Incarnation spared = {});
  /// The same for an endpoint's own operations, once the lanes of its borrowers are closed.
  void forsake(const Endpoint& endpoint, Cause cause);
  /// Adds the machines to which the network may still be sending the endpoint's pages.
  void collect_borrowers(const Endpoint& endpoint, std::set<wire::MachineId>& machines) const;
  /// Adds the members with which an operation has failed, but waits for an answer or a lane.
  void collect_unfinished_aborts(const Machine& machine, Starts& members) const;
  /// Whether an operation has failed for a stop, but a lane has yet to read its buffer, or its
  /// frame may still be on its way.
  [[nodiscard]] bool has_bytes_after_stop(const Machine& machine) const;
  /// The reads that have failed for a stop end without their answers.
  void forsake_reads_after_stop(const Machine& machine);
  /// For a new connection that has sent nothing yet: ends the operations that have failed for a
  /// stop and have not arrived, and sees to it that they never take effect.
  void void_frames_after_stop(Machine& machine);
  [[nodiscard]] bool has_frames_to_void(const Machine& machine) const;
  /// No answer will come for anything sent to this machine.
  void abort(Machine& machine, Cause cause);

  /// How many bytes of slices may be under way to a machine. There is no limit unless its control
  /// stream is falling behind. They are never stopped, as the stream may lack CPU and not the link.
  [[nodiscard]] std::uint64_t room_beside_stream(const Machine& machine) const;
  /// The lease's, unless the stream knows better.
  [[nodiscard]] Duration round_trip_to(const Machine& machine) const;

  [[nodiscard]] bool has_operations_with(const Machine& machine) const {
    return by_machine_.has(machine.id);
  }
  /// Whether all that the endpoint has unfinished with the machine is sends that wait there,
  /// or that are held back for it.
  [[nodiscard]] bool awaits_only_receives(const Endpoint& endpoint, const Machine& machine) const;
  [[nodiscard]] std::size_t size() const { return operations_.size(); }
  [[nodiscard]] bool empty() const { return operations_.empty(); }

 private:
  friend class SnapshotTaker;

  enum class Stage : std::uint8_t { queued, sent, undecided, parked, draining, ended };

  struct Outgoing {
    std::variant<wire::EnvelopeFrame, wire::AccessFrame> frame;
    Endpoint* endpoint = nullptr;  ///< Null if its request has ended, and it only holds its place.
    wire::CompletionReport report;
    wire::Extent buffer;
    wire::SequenceNumber sequence;
    wire::DirectNumber number;
    Place place = 0;
    Instant sent_at;
    Instant fetched_at{};  ///< For the first time, if it is `timed`.
    PoolIndex next = no_index;
    std::uint32_t window_share = 0;
    std::uint32_t loans = 0;
    std::uint32_t local_loans = 0;  ///< Of those.
    /// That have had no answer. A message is collected again if it moves to a claim meanwhile.
    std::uint32_t collections = 0;
    Stage stage = Stage::queued;
    bool carried = false;       ///< Whether the payload went with the envelope.
    bool is_at_target = false;  ///< Whether it is a small access that counts in its AccessWindow.
    bool abandoned = false;     ///< And not aborted otherwise.
    bool is_repeat = false;     ///< Its receiver may have taken it from a direct connection.
    bool recalled = false;
    bool awaits_verdict = false;  ///< Whether it counts among its line's undecided picks.
    bool voidable = false;        ///< A stop has doomed it while `sent`, since the last connection.
    bool lent = false;            ///< Until finished.
    bool automatic = false;       ///< Whether the choice of protocol was left to Orrery.
    bool timed = false;           ///< For the selector.
    bool unawaited = false;  ///< It is buffer-only, and no flush can have begun since its post.
    Protocol chosen{};       ///< For a message that has been sent, before the receiver had its say.
    Cause doom = Cause::none;

    [[nodiscard]] bool is_read() const {
      const auto* access = std::get_if<wire::AccessFrame>(&frame);
      return access != nullptr && access->mode == wire::AccessMode::read;
    }
    /// Whether it is one that its target answers after a single copy.
    [[nodiscard]] bool is_small_access() const {
      const auto* access = std::get_if<wire::AccessFrame>(&frame);
      return access != nullptr && access->proposal == Protocol::eager &&
             access->mode < wire::AccessMode::close_context;
    }
    [[nodiscard]] Protocol proposal() const {
      if (chosen != Protocol::automatic) return chosen;
      return std::visit([](const auto& request) { return request.proposal; }, frame);
    }
  };

  /// The operations that wait for one endpoint, in order. The rank's `request_limit` bounds them.
  struct Line {
    std::unique_ptr<HeldLine> held;  ///< Null, unless messages have come back.
    PoolQueue waiting;               ///< Behind those, and yet to be filed there.
    HeldLine::UnderWay under_way;
    std::int64_t credit = 0;  ///< The bytes that are left of its turn, or that it has overdrawn.
    bool has_turn = false;    ///< Whether it is in the route's `turns`.
    bool declined = false;

    [[nodiscard]] HeldLine::Next next() const {
      return held ? held->next(under_way)
                  : HeldLine::Next{waiting.empty() ? no_index : waiting.front()};
    }
    [[nodiscard]] bool is_ready() const { return next().operation != no_index; }
    [[nodiscard]] bool is_idle() const {
      return !held && waiting.empty() && under_way.sent == 0 && under_way.undecided == 0 &&
             !has_turn && !declined;
    }
  };

  /// The small accesses from one endpoint to another that the target has yet to make copies for.
  /// With the route's window, this bounds what waits in its copy queue.
  struct AccessWindow {
    static constexpr std::uint64_t most_bytes = 64 * kibibyte;

    std::uint64_t bytes = 0;  ///< Of their frames and their answers.
    PoolQueue waiting;        ///< Those that have found it full.
  };

  /// Lines take turns of equal bytes, so a flood towards one rank delays neither its neighbours nor
  /// any read.
  struct Route {
    static constexpr std::uint64_t least_window_bytes = 80 * kibibyte;
    /// Of a window, what longer payloads leave for envelopes and halos to get past them with.
    static constexpr std::uint64_t reserved_bytes = 16 * kibibyte;
    static constexpr std::size_t lasting_lines = 256;

    /// The share is what may be sent before anything is known of the other machine's port. A halo
    /// may wait for its own window to come back, and then behind the others' next ones.
    explicit Route(std::size_t sharers) : Route(sharers, unasked_share(sharers) / 2) {}
    Route(std::size_t sharers, std::uint64_t share)
        : paths(sharers), narrow(share < always_eager_limit),
          window({.least_bytes = std::min(share, least_window_bytes),
                  .first_bytes = std::min(share, least_window_bytes),
                  .most_bytes = 2 * mebibyte,
                  .queueing = 15ms,
                  .least_bytes_if_overloaded = least_window_bytes,
                  .most_first_bytes = share}) {}

    std::size_t paths;  ///< As in `Directory::paths_beside`.
    bool narrow;  ///< Whether the job is so large that one small payload may overfill the first
                  ///< window.
    std::deque<Line> lines{1};  ///< One-sided operations first, then messages by slot.
    /// Of the slots past `lasting_lines`, through which a long job goes one after another.
    std::map<wire::Slot, Line> later_lines;
    FairQueue accesses;   ///< Those behind the one that waits in the first line.
    LengthTally lengths;  ///< Of the messages in the lines.
    std::deque<Line*> turns;
    PoolQueue sent;
    absl::flat_hash_map<std::uint64_t, PoolIndex> parked;
    /// By the slots of origin and target. None is empty.
    absl::flat_hash_map<std::pair<std::uint16_t, std::uint16_t>, AccessWindow> access_windows;
    std::deque<wire::SequenceNumber> recalls;  ///< Those that wait for room in the stream.
    std::size_t recalls_in_stream = 0;         ///< Since all were last acknowledged.
    std::uint64_t recalls_end = 0;             ///< The stream's position after the last.
    /// Of unacknowledged requests and the replies that they ask for. Past it, operations wait in
    /// their lines, with the bytes still in the rank. It puts up with a longer queue than slices
    /// do, so that they are the ones to give way.
    CongestionWindow window;
    RateGauge rate;
    Instant backed_up_since = Instant::max();
    Instant unawaited_at{-1h};  ///< When the machine last said that a message had found no receive.
    Instant link_idle_at{-1h};  ///< When a backlog last waited for the agents, and not the link.
    bool listed = false;

    /// A window that is still growing has lines wait for a round trip, which is no backlog yet.
    [[nodiscard]] bool is_backed_up(Instant now, Duration longer_than = backlog_allowed) const {
      return backed_up_since < now - window.round_trip() - longer_than;
    }
  };

  Route& route_to(wire::MachineId machine);
  [[nodiscard]] const Route* find_route(const Machine& machine) const;
  [[nodiscard]] Duration queueing_in(const Route& route) const;
  [[nodiscard]] bool is_held_back(const Machine& machine, const Outgoing& operation) const;
  static Line& line_to(Route& route, wire::Slot slot);
  static const Line* find_line(const Route& route, wire::Slot slot);
  static Line& line_of(Route& route, const Outgoing& operation);
  [[nodiscard]] bool has_room(const Machine& machine, const Route& route, const Outgoing& operation,
                              bool with_payload = true) const;

  void start(const Outgoing& operation, ByteView copy);
  void enqueue(Route& route, Line& line, PoolIndex index);
  void send_waiting(Machine& machine, Route& route, Line& line);
  const Outgoing* look_ahead(const PoolQueue& queue) const;
  void bring_up_access(Route& route);
  [[nodiscard]] static bool is_one_too_many(const Route& route, std::uint64_t length);
  [[nodiscard]] bool is_in_the_way(const Route& route, std::uint64_t length) const;
  void give_turn(Machine& machine, Route& route, Line& line);
  [[nodiscard]] bool link_is_idle(const Machine& machine, const Route& route) const;
  void take_turns(Machine& machine, Route& route);
  Choice choose(const Machine& machine, const Route& route, const Outgoing& operation);
  void transmit(Machine& machine, Route& route, Line& line, PoolIndex index, ByteView copy,
                HeldLine::Manner manner = {});
  void append_envelope(Machine& machine, const Route& route, const Line& line, PoolIndex index,
                       ByteView copy, HeldLine::Manner manner);
  template <typename Frame>
  void append(Machine& machine, const Outgoing& operation, Frame frame, ByteView bytes);
  [[nodiscard]] ByteView bytes_in_hand(const Outgoing& operation, ByteView copy) const;
  void trace(wire::Milestone milestone, const Outgoing& operation) const;

  // In sender_backpressure.cpp.
  static std::pair<std::uint16_t, std::uint16_t> ends_of(const Outgoing& access);
  bool waits_for_window(Route& route, PoolIndex index);
  static void enter_window(Route& route, Outgoing& access);
  void leave_window(const Outgoing& access);
  void shut(wire::PeerId target, Line& line);
  void hold(Line& line, PoolIndex index);
  static void expect_verdict(Line& line, Outgoing& pick);
  void await_verdict(Route& route, PoolIndex index);
  bool receive_verdict(Machine& machine, const wire::NackFrame& frame);
  void end_doubt(Outgoing& operation);
  [[nodiscard]] HeldMessage as_held(PoolIndex index) const;
  bool drop_from_hold(PoolIndex index);
  void list_held(wire::PeerId target, Line& line);
  void tend_held_lines();
  void file_next(Route& route, Line& line, Effort& effort);
  bool drop_if_ended(Route& route, PoolIndex index);
  void look(Machine& machine, Route& route, Line& line, wire::Slot target);
  void send_held(Machine& machine, Route& route, Line& line, const HeldLine::Next& next);
  void end_hold_if_over(Machine& machine, Line& line, wire::Slot target);
  void drop_hold(Route& route, Line& line);

  // In sender_answers.cpp.
  bool acknowledge(Machine& machine, Route& route, std::uint64_t position);
  void take_back(Route& route, wire::SequenceNumber sequence);
  PoolIndex take_answered(Machine& machine, Route& route, wire::SequenceNumber sequence);
  PoolIndex take_oldest_sent(Machine& machine, Route& route);
  void park(Route& route, PoolIndex index);
  void ask_to_drop(const Outgoing& operation);
  void send_recalls(Machine& machine, Route& route);
  void end_request(Outgoing& operation, Cause cause);
  void set_abandoned(Outgoing& operation, bool abandoned);
  void abort_one(PoolIndex index, Cause cause);
  void forsake_one(PoolIndex index, Cause cause);
  [[nodiscard]] std::vector<PoolIndex> operations_with(wire::PeerId peer) const;
  void finish(PoolIndex index, Cause cause, ByteView payload = {});
  void remove(PoolIndex index);

  Selector selector_;
  AckRequests ack_requests_{environment_, directory_, links_};
  Pool<Outgoing> operations_;
  MachineLists by_machine_;
  std::vector<std::unique_ptr<Route>> routes_;
  std::vector<Machine*> listed_;         ///< Those with lines that wait for their turn.
  std::deque<wire::PeerId> held_lines_;  ///< Those that may have something to do.
  Effort effort_;
  Place next_place_ = 0;
  std::vector<std::uint32_t> abandoned_;  ///< By the sender's slot.

  /// A send to another machine that was abandoned while it was being fetched.
  struct Drop {
    PoolIndex index;
    wire::PeerId peer;
    wire::SequenceNumber sequence;
    Instant due;
  };
  std::deque<Drop> drops_;  ///< The first is due first.
};

}  // namespace orrery::core
