// An endpoint's connections to endpoints of other machines, beside its matcher and for as long.
// Like the matcher, they have no clock, thread or system call, and one caller at a time.
//
// They are only a shorter way for a message that the agents could carry too. The queues, the
// budgets, the errors and the fences all stay with the agents: see DirectBroker.
#pragma once

#include "core/bypass/direct_connection.hpp"

namespace orrery::core {

class DirectConnections {
 public:
  static constexpr Duration tick_interval = PairReceiver::tick_interval;

  DirectConnections(
      DirectHost& host, DirectSockets& sockets, PairReceiver& receiver, wire::MatcherStatus& status,
      std::uint32_t messages_before_asking = DirectPolicy::usual_messages_before_asking)
      : policy_(messages_before_asking),
        parts_{host, sockets, policy_, receiver},
        status_(status) {}

  /// For every SendCommand, whose buffer holds `payload` until the completion unless that is empty.
  /// False if the caller has to submit the command, as this has changed it.
  bool send(wire::SendCommand& command, ByteView payload, Instant now) {
    return !parts_.receiver.is_neighbour(command.peer) &&
           send_to_other_machine(command, payload, now);
  }
  /// Whether an owner might answer a read sooner than its agent, and the poster is likely to care.
  [[nodiscard]] bool is_worth_asking_owner() const {
    return policy_.is_in_hurry() && !policy_.prefers_agent(0, true);
  }
  /// For a read that suits ShortReads. False if the caller has to submit the command.
  bool read(const wire::AccessCommand& command);
  [[nodiscard]] bool is_connected_to(wire::PeerId peer) const { return place_of(peer).has_value(); }
  /// If `has_unwritten` holds after a send, the host calls `write_held` before the next wait.
  [[nodiscard]] bool has_unwritten() const { return unwritten_ != 0; }
  void write_held();
  void end_burst(Instant at) { policy_.end_burst(at); }
  void discount(Duration time) { policy_.discount(time); }
  void forget(wire::PeerId peer) { policy_.forget(peer); }
  void note_polling_agent() { policy_.note_polling_agent(); }
  /// For a flush.
  void ask_for_answers();

  /// For every command of the application's, before the matcher gets it.
  template <typename Command>
  void note_command(const Command& command) {
    if constexpr (std::is_same_v<Command, wire::CancelCommand>) {
      note_cancel(command.request);
    } else if constexpr (std::is_same_v<Command, wire::StopReceivingCommand> ||
                         std::is_same_v<Command, wire::LeaveCommand>) {
      close_all();
    }
  }
  /// For every completion from the agent.
  void note_completion(wire::RequestId request) {
    if (repeating_ != 0) end_repeat(request);
  }
  void apply(const wire::DirectNotice& notice);

  /// Takes up to `most` records from each connection, and returns how many in all. The host calls
  /// `answer` soon afterwards.
  std::size_t poll(Instant now, std::size_t most = SIZE_MAX);
  /// Sends the acknowledgements that peers wait for, and that no reply has carried.
  void answer();
  /// Follows a poll. Returns whether the connections are still in use.
  bool tick();
  [[nodiscard]] bool is_ticking() const { return is_ticking_; }
  /// Whether a poll would take a record even if nothing arrives.
  [[nodiscard]] bool has_unread() const { return unread_ != 0; }
  /// Whether a thread that waits should poll again within a millisecond, even if nothing arrives.
  [[nodiscard]] bool is_busy() const { return busy_ != 0; }

 private:
  bool send_to_other_machine(wire::SendCommand& command, ByteView payload, Instant now);
  [[nodiscard]] std::optional<std::size_t> place_of(wire::PeerId peer) const;
  void ask_if_worthwhile(wire::PeerId peer, std::uint64_t bytes);
  void note_cancel(wire::RequestId request);
  void end_repeat(wire::RequestId request);
  void open(const wire::DirectNotice& notice);
  void close(std::size_t place);
  void close_all();
  /// Brings the sets of places up to date for a connection.
  void review(std::size_t place);
  void note_use();
  /// Each connection is reviewed after its visit, and closed if it is spent.
  template <typename Visit>
  void for_each(DirectPlaces places, Visit visit);

  DirectPolicy policy_;
  DirectConnection::Parts parts_;
  wire::MatcherStatus& status_;
  std::array<std::unique_ptr<DirectConnection>, wire::direct_limit> connections_;
  std::array<wire::PeerId, wire::direct_limit> peers_{};  ///< Of those, in one cache line or two.
  DirectPlaces open_ = 0;
  DirectPlaces unread_ = 0;
  DirectPlaces busy_ = 0;
  DirectPlaces unwritten_ = 0;
  DirectPlaces owing_ = 0;
  DirectPlaces repeating_ = 0;
  std::size_t last_read_ = 0;
  Instant polled_at_;
  int idle_ticks_ = 0;
  bool is_ticking_ = false;
  bool is_closed_ = false;
};

}  // namespace orrery::core
