// The proposing side: sends, and one-sided operations other than large reads.
//
//            window has room         acknowledged, and the bytes went with it
//   queued ------------------> sent ------------------------------------------> done
//     ^                          |  acknowledged as a request, or a verdict      ^
//     |                          +---------> parked ---------> draining --------+
//     +- provisional, then held -+                 finished     slices let go
//
// Aborting a queued or parked operation ends it here. A sent one is only doomed: the peer's
// answer, or the loss of the link, is on its way, and decides whether the bytes arrived.
#pragma once

#include <deque>
#include <functional>
#include <variant>

#include "core/membership/links.hpp"
#include "core/protocol/endpoints.hpp"
#include "core/protocol/gate.hpp"
#include "core/protocol/pacer.hpp"
#include "core/protocol/selector.hpp"
#include "core/protocol/wants.hpp"

namespace orrery::core {

class Outbox {
 public:
  /// A parked operation's buffer, which stays valid until `give_back`.
  struct Loan {
    PoolIndex operation;
    SessionId session;
    wire::Extent memory;
  };

  Outbox(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints);

  /// `copy` is the payload, if the rank has supplied it.
  void send(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy);
  void access(Endpoint& endpoint, const wire::AccessCommand& command, Protocol proposal);
  /// Stops a send from waiting for its receive.
  void abandon(PoolIndex index);

  /// Each is false if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::AcknowledgementFrame& frame);
  bool receive(Machine& machine, const wire::VerdictFrame& frame);
  bool receive(Machine& machine, const wire::DecisionFrame& frame);
  bool receive(Machine& machine, const wire::InvitationFrame& frame);
  bool receive(Machine& machine, const wire::WantFrame& frame);
  bool receive(Machine& machine, const wire::FinishFrame& frame, ByteView payload);

  /// Nothing if the operation has ended, or is for another receiver. A loan `until_finished` may be
  /// read by the kernel even after `give_back`, so from then on only the peer's answer or the
  /// link's loss ends the operation.
  std::optional<Loan> lend(Machine& machine, wire::Ticket ticket, wire::Slot receiver,
                           bool until_finished);
  void give_back(PoolIndex operation);

  /// Sends what the windows now have room for.
  void flush();

  /// For a new connection: dials lanes ahead of the fetches, if an operation waits that needs them.
  void reopen_lanes(const Machine& machine);

  void abort(const Endpoint& endpoint, Cause cause);
  /// The peer's agent has forgotten what it held back or declined.
  void abort(wire::PeerId peer, Cause cause);
  /// After `abort`, with the lanes closed: what waits for the peer's answer ends without it.
  /// Operations that were sent to the incarnation `spared` go on.
  void forsake(wire::PeerId peer, Cause cause, Incarnation spared = {});
  /// The same for all operations of the endpoint, with the lanes to its borrowers closed.
  void forsake(const Endpoint& endpoint, Cause cause);
  /// Adds the machines whose lanes may hold pages of the endpoint, from a zero-copy send.
  void collect_borrowers(const Endpoint& endpoint, std::set<wire::MachineId>& machines) const;
  /// No answer will come for anything sent to this machine.
  void abort(Machine& machine, Cause cause);

  /// How many bytes of slices may be under way to a machine. There is no limit unless its control
  /// stream is falling behind. They are never stopped, as the stream may lack CPU and not the link.
  [[nodiscard]] std::uint64_t room_beside_stream(const Machine& machine) const;
  /// The lease's, unless the stream knows better.
  [[nodiscard]] Duration round_trip_to(const Machine& machine) const;

  [[nodiscard]] std::size_t size() const { return operations_.size(); }
  [[nodiscard]] bool empty() const { return operations_.empty(); }

 private:
  friend class CensusTaker;

  enum class Stage : std::uint8_t { queued, sent, parked, draining, ended };

  struct Outgoing {
    std::variant<wire::EnvelopeFrame, wire::AccessFrame> frame;
    Endpoint* endpoint = nullptr;  ///< Null if it has been forsaken, and only holds its place.
    wire::CompletionReport report;
    wire::Extent buffer;
    wire::Ticket ticket;
    std::uint64_t serial = 0;  ///< Greater for each that is posted.
    Instant sent_at;
    PoolIndex next = no_index;
    std::uint32_t window_share = 0;
    std::uint32_t loans = 0;
    Stage stage = Stage::queued;
    bool carried = false;  ///< Whether the payload went with the envelope.
    bool unreadable = false;
    bool provisional = false;  ///< It is parked, and awaits the receiver's decision.
    bool lent = false;         ///< Until finished.
    bool automatic = false;    ///< Whether the choice of protocol was left to Orrery.
    Protocol chosen{};  ///< For a message that has been sent, before the receiver had its say.
    Cause doom = Cause::none;

    /// A rank that scribbles can name any ticket, and must harm no operation but its own.
    [[nodiscard]] bool may_be_named_by(wire::Slot receiver) const {
      return report.peer.slot == receiver && !provisional;
    }
    [[nodiscard]] bool is_small_message() const {
      return automatic && buffer.length <= always_eager_limit;
    }
    [[nodiscard]] Protocol proposal() const {
      if (chosen != Protocol::automatic) return chosen;
      return std::visit([](const auto& request) { return request.proposal; }, frame);
    }
  };

  /// The operations that wait for one endpoint, in order. The rank's `request_limit` bounds them.
  struct Line {
    PoolQueue waiting;
    // These three are empty unless the gate is shut. See outbox_search.cpp.
    PoolQueue returned;
    PoolQueue passed_over;
    PoolQueue searched;
    std::uint32_t sent = 0;
    std::uint32_t undecided = 0;  ///< Provisional verdicts that have had no decision.
    /// Of the waiting messages that would go eagerly on any link, how many and how long.
    std::uint32_t small_count = 0;
    std::uint64_t small_bytes = 0;
    /// Until the line is empty, payloads of this length or more stay behind.
    std::uint64_t flood_length = UINT64_MAX;
    bool has_turn = false;  ///< Whether it is in the route's `turns`.
    bool declined = false;
    Gate gate;
    Wants wants;

    [[nodiscard]] bool may_send() const {
      return undecided < Gate::undecided_limit && gate.may_send(sent + undecided);
    }
    /// Whether the line, which is shut, waits for its answers in order to search or to start over.
    [[nodiscard]] bool must_settle() const {
      return searched.empty() && (wants.has_news() || gate.is_invited());
    }
    [[nodiscard]] bool is_ready() const {
      if (gate.is_shut() && must_settle()) return sent + undecided == 0;
      return may_send() && (!waiting.empty() || !searched.empty());
    }
  };

  /// Lines take turns, so a flood towards one rank delays neither its neighbours nor any read.
  struct Route {
    std::deque<Line> lines{1};  ///< One-sided operations first, then messages by slot.
    std::deque<Line*> turns;
    PoolQueue sent;
    absl::flat_hash_map<std::uint64_t, PoolIndex> parked;
    /// Of unacknowledged requests and the replies that they ask for. Past it, operations wait in
    /// their lines, with the bytes still in the rank. It puts up with a longer queue than slices
    /// do, so that they are the ones to give way.
    Pacer window{{.least_bytes = 80 * kibibyte,
                  .first_bytes = 80 * kibibyte,
                  .most_bytes = 2 * mebibyte,
                  .queueing = 15ms}};
    RateGauge rate;
    Instant backed_up_since = Instant::max();
    bool listed = false;

    /// A window that is still growing has lines wait for a round trip, which is no backlog yet.
    [[nodiscard]] bool is_backed_up(Instant now, Duration longer_than = backlog_allowed) const {
      return backed_up_since < now - window.round_trip() - longer_than;
    }
  };

  Route& route_to(wire::MachineId machine);
  [[nodiscard]] const Route* find_route(const Machine& machine) const;
  [[nodiscard]] Duration queueing_in(const Route& route) const;
  static Line& line_to(Route& route, wire::Slot slot);
  static Line& line_of(Route& route, const Outgoing& operation);
  [[nodiscard]] bool has_room(const Machine& machine, const Route& route,
                              const Outgoing& operation) const;

  void start(const Outgoing& operation, ByteView copy);
  void enqueue(Line& line, PoolQueue& queue, PoolIndex index);
  PoolIndex dequeue(Line& line, PoolQueue& queue);
  void give_turn(Machine& machine, Route& route, Line& line);
  void take_turns(Machine& machine, Route& route);
  Protocol choose(const Machine& machine, const Route& route, const Outgoing& operation);
  void transmit(Machine& machine, Route& route, Line& line, PoolIndex index, ByteView copy);
  void append_envelope(Machine& machine, const Route& route, Line& line, Outgoing& operation,
                       ByteView copy);
  template <typename Frame>
  bool append(Machine& machine, const Outgoing& operation, Frame frame, ByteView copy);
  void prepare_lanes(const Machine& machine);
  void trace(wire::Milestone milestone, const Outgoing& operation) const;

  // In outbox_search.cpp.
  void shut(const Machine& machine, Line& line);
  void reopen(Line& line);
  void gather(Line& line);
  /// The queue whose front goes next, if any, of a line that is shut and ready.
  PoolQueue* find_offer(Machine& machine, Line& line);
  bool skip_unwanted(Line& line, PoolQueue& queue);

  // In outbox_answers.cpp.
  bool acknowledge(Machine& machine, Route& route, std::uint64_t position);
  PoolIndex take_answered(Machine& machine, Route& route, wire::Ticket ticket);
  PoolIndex take_oldest_sent(Machine& machine, Route& route);
  PoolIndex take_finished(Machine& machine, Route& route, const wire::FinishFrame& frame);
  void park(Route& route, PoolIndex index, bool provisionally = false);
  void abort_one(PoolIndex index, Cause cause);
  void forsake_one(PoolIndex index, Cause cause);
  void abort_if(const std::function<bool(const Outgoing&)>& affected, Cause cause);
  void finish(PoolIndex index, Cause cause, ByteView payload = {});

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  Pool<Outgoing> operations_;
  std::uint64_t next_serial_ = 0;
  std::vector<std::unique_ptr<Route>> routes_;
  std::vector<Machine*> listed_;  ///< Those with lines that wait for their turn.
};

}  // namespace orrery::core
