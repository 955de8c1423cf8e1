// Gives a busy pair of endpoints on two machines a connection of their own, and takes it away. The
// agents never see what it carries. They do four things for the two ends:
//
// - They repeat the messages that a sender has kept for too long, since it may be stopped.
// - They drop the repeat of a message that the receiver has already taken from the connection.
// - They seal the connection's marks before any news of a loss or a leave, and tell each other what
//   was taken. So a send that is in doubt ends as it would have through the agents.
// - If a send had to fail without that word, they fence its message before the two resume.
//
//   offered --> dialling --> open --> closed --> forgotten, once both fences have passed
//      +-----------+--------------------^        and the endpoint has given the place back
//
// journal/direct-connections.md has the reasons and the alternatives.
#pragma once

#include <absl/functional/function_ref.h>

#include <ranges>

#include "core/endpoint/quarantines.hpp"
#include "core/message/receiver.hpp"
#include "core/message/sender.hpp"

namespace orrery::core {

class DirectBroker final : EnginePart, public DirectObserver {
 public:
  struct Parts {
    Admission& admission;
    Backpressure& backpressure;
    Sender& sender;
    Receiver& receiver;
    Standings& standings;
    Quarantines& quarantines;
  };
  /// Gives the session the socket under that serial. False if it could not.
  using HandOver = absl::FunctionRef<bool(SessionId, std::uint64_t serial)>;
  /// Carries out a command as if the endpoint had given it.
  using Execute = absl::FunctionRef<void(Endpoint&, const wire::SendCommand&)>;

  DirectBroker(const EnginePart& common, Parts parts) : EnginePart(common), parts_(parts) {
    endpoints_.set_direct_observer(*this);
  }
  DirectBroker(const DirectBroker&) = delete;
  DirectBroker& operator=(const DirectBroker&) = delete;

  // A connection's life (direct_broker.cpp). Each `bool` is false if the input is malformed.

  bool execute(Endpoint& endpoint, const wire::DirectCommand& command);
  bool receive(Machine& machine, const wire::DirectFrame& frame);
  /// The handshake has ended, at either side.
  void connected(wire::MachineId machine, std::uint32_t id, HandOver hand_over);
  void tick();
  [[nodiscard]] bool has_open_connection_to(const Machine& machine) const;

  // Its messages and its fences (direct_broker_fences.cpp).

  /// For a command that has a count. Its request has begun.
  bool send(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy);
  /// For the envelope that follows a `message` frame.
  bool receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload);
  /// Comes before the endpoints hear of it.
  void note_link_lost(Machine& machine, Cause cause);
  /// Begins a roster with the fences that the machine may have missed.
  void write_fences(Machine& machine);
  /// The machine's roster has ended, so it has no further fence of an earlier epoch.
  void note_roster(const Machine& machine);

  void note_success(wire::MachineId machine, wire::DirectNumber number) override;
  void note_loss(Endpoint& endpoint, wire::PeerRange peers, Cause cause) override;
  bool connects(Endpoint& endpoint, wire::PeerRange peers) override;
  void note_stop(Endpoint& endpoint) override;
  void note_departure(Endpoint& endpoint) override;
  bool defers_return(Endpoint& endpoint, wire::PeerId peer) override;

  // The sends that an endpoint keeps (direct_broker_repeats.cpp).

  /// For every command that has a count. If not, the command is to be ignored.
  bool is_first_to_bring(const Endpoint& endpoint, wire::DirectCount message);
  /// When `repeat_overdue` is due.
  [[nodiscard]] Instant next_check() const { return next_check_; }
  void repeat_overdue(Execute execute);
  /// The unfinished sends for which the agent has no request.
  std::vector<wire::SendCommand> kept_by(const Endpoint& endpoint);

 private:
  enum class State : std::uint8_t { offered, dialling, open, closed };

  struct Connection {
    [[nodiscard]] wire::DirectMarks& marks() const {
      return endpoint->matcher.status->direct_marks[*place];
    }
    /// The endpoint keeps no send up to this count: each has succeeded, or is the agent's.
    [[nodiscard]] std::uint32_t last_given_up() const {
      return std::max(started, marks().confirmed.count());
    }

    std::uint32_t id = 0;
    wire::PeerId peer;
    Incarnation incarnation;       ///< The peer's.
    wire::Life life;               ///< The endpoint's.
    Endpoint* endpoint = nullptr;  ///< Null if it has departed, or the offer was refused.
    std::optional<std::uint16_t> place;
    State state = State::offered;

    std::uint32_t passed = 0;     ///< The last incoming message that this agent has passed on.
    std::uint32_t taken = 0;      ///< The mark, once it is sealed.
    std::uint32_t confirmed = 0;  ///< The last outgoing message whose send succeeds.
    /// The last incoming one whose send succeeds, unless the peer loses this endpoint.
    std::uint32_t answered = 0;
    std::uint32_t marks_at_tick = 0;
    std::uint32_t idle_ticks = 0;

    wire::KeptSends* kept = nullptr;  ///< From the opening until the place is given back.
    std::uint32_t started = 0;        ///< The last outgoing message that this agent has been given.
    std::array<std::uint32_t, 2> last_kept_at_checks{};

    std::optional<Cause> loss;  ///< If any, sends may have failed although the peer has taken them.
    bool was_away = false;      ///< The peer may have lost this endpoint.
    bool peer_has_closed = false;
    bool peer_has_fenced = false;
    bool defers_return = false;
    std::optional<std::uint64_t> fence_end;  ///< Of this agent's, in the stream.
  };
  /// An endpoint's connections, with or without a place.
  using Owned = std::vector<Connection*>;
  using Name = std::pair<wire::MachineId, std::uint32_t>;

  void offer(Endpoint& endpoint, wire::PeerId peer);
  bool receive_offer(Machine& machine, const wire::DirectFrame& frame);
  bool may_connect(Endpoint& endpoint, wire::PeerId peer);
  Connection& add(std::uint32_t id, wire::PeerId peer);
  void seat(Connection& connection, Endpoint& endpoint);
  void vacate(Connection& connection);
  void close(Connection& connection);
  void seal(Connection& connection, bool lets_drain = false);
  void tell_of_closing(Connection& connection);
  void watch(Connection& connection);
  void tell(const Connection& connection, wire::DirectFrame frame);
  void notify(const Connection& connection, wire::DirectNotice notice);
  [[nodiscard]] bool is_lower_than(const Machine& machine) const;
  [[nodiscard]] std::uint64_t capacity() const;

  static bool claim(Connection& connection, std::uint32_t count, std::uint32_t& before);
  void receive_closing(Connection& connection, const wire::DirectFrame& frame);
  void lose(Connection& connection, Cause cause);
  void try_to_fence(Connection& connection);
  void discard_after(const Connection& connection, std::uint32_t count);
  void note_fence(Connection& connection);

  static std::vector<wire::SendCommand> kept_by(const Connection& connection);
  void schedule_check();

  Connection* find(wire::MachineId machine, std::uint32_t id);
  Connection* find_in_place(const Endpoint& endpoint, std::uint16_t place);
  /// The one that is not closed, if any.
  Connection* find_live(const Endpoint& endpoint, wire::PeerId peer);
  std::size_t places_in_use(const Endpoint& endpoint);
  std::span<Connection* const> connections_of(const Endpoint& endpoint);
  template <typename Map>
  static auto connections_to(Map& connections, const Machine& machine) {
    return std::ranges::subrange(connections.lower_bound({machine.id, 0}),
                                 connections.upper_bound({machine.id, UINT32_MAX})) |
           std::views::values;
  }

  Parts parts_;
  std::map<Name, Connection> connections_;
  std::map<wire::Slot, Owned> owned_;
  std::uint32_t offers_ = 0;
  Instant next_check_ = Instant::max();
  /// The serials of pair rings, which share the endpoint's socket, stay below this.
  std::uint64_t last_serial_ = std::uint64_t{1} << 63;
};

}  // namespace orrery::core
