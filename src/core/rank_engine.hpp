// The part of the protocol that runs in a rank, as a function of the events that it is given: the
// application's operations, the agent's reports, and what other ranks have put in their rings.
//
// It lasts for one attachment to one agent. One thread at a time calls it, which may be the
// application's or the library's own. What it wants done, it asks of its RankHost.
#pragma once

#include "core/local/local_puller.hpp"
#include "core/local/local_sender.hpp"
#include "core/match/quarantine.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

class RankEngine final : Senders {
 public:
  struct Options {
    wire::PeerId self;
    bool survivor = false;  ///< Whether the process has outlived an earlier agent.
    /// How many messages go to a rank of this machine before the pair gets a ring.
    std::uint32_t first_ring_after = 8;
  };

  /// Destroying it seals the rings and withdraws the offers, but completes no request.
  RankEngine(RankHost& host, PairOpener& opener, wire::Usage& usage, const Options& options);

  // The application's operations. All others are commands that go straight to the agent.
  void send(const wire::SendCommand& command) {
    if (command.peer.machine == self_.machine && command.peer != self_) {
      local_sender_.send(command);
    } else {
      host_.forward(command);
    }
  }
  void receive(const Receive& receive);
  void receive_claimed(wire::RequestId request, wire::Extent buffer) {
    matcher_.receive_claimed(request, buffer);
  }
  /// Ends a receive that has not matched. `abandon` also ends a send that waits for its receive.
  void cancel(wire::RequestId request, bool abandon);
  void enroll(wire::PeerId peer, Context context) { matcher_.enroll(peer, context); }
  void acknowledge(const wire::AcknowledgeCommand& command);
  /// The first step of leaving. Sends to this endpoint fail from now on.
  void stop_receiving();
  /// Fails what is unfinished here. The host must drop any command that comes after the leave's.
  void leave(const wire::LeaveCommand& command);

  /// Takes one of the agent's reports. `poll` must follow before any other call.
  void take_report(ByteView record);
  /// Does what the reports and the other ranks have made possible, in a bounded time.
  void poll() {
    quarantine_.settle();
    local_receiver_.poll();
    local_puller_.poll();
    local_sender_.poll();
  }
  /// Whether `poll` should be called again even if no ring has a new record.
  [[nodiscard]] bool busy() const { return local_sender_.busy() || local_puller_.busy(); }
  /// The same, and without waiting for anybody.
  [[nodiscard]] bool has_bytes_to_copy() const { return local_puller_.busy(); }
  /// A thread is about to sleep, perhaps for an offer that its receiver has not seen.
  void hurry_receivers() { local_sender_.hurry(); }

  Tracer& tracer() { return tracer_; }
  Matcher& matcher() { return matcher_; }

 private:
  void take_completion(wire::CompletionReport report, ByteView payload);
  void take_arrival(const wire::ArrivalReport& report, ByteView payload);
  void take_peer_report(const wire::PeerReport& report);
  void take_directive(const wire::DirectiveReport& report);
  void take_pair(const wire::PairReport& report);
  void write_snapshot(const wire::SnapshotReport& request);
  void end_pair(wire::PeerId peer, Cause cause_for_sends, Cause cause_for_pulls);

  void pull(const Message& message, const wire::CompletionReport& report,
            wire::Extent buffer) override;
  void finish(const Message& message, Cause cause, std::uint64_t value) override;
  wire::WaitingSend name_of(const Message& message);

  RankHost& host_;
  PairOpener& opener_;
  const wire::PeerId self_;
  /// Until a survivor has been told of all that it lost, a receive could skip a lost message.
  bool briefed_;
  Tracer tracer_;
  Inventory inventory_;
  Matcher matcher_{host_, *this, inventory_, tracer_, self_};
  Quarantine quarantine_{matcher_, inventory_};
  LocalReceiver local_receiver_{matcher_, inventory_};
  LocalPuller local_puller_;
  LocalSender local_sender_;
};

}  // namespace orrery::core
