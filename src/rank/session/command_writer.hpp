// The way into the agent's command ring.
#pragma once

#include "base/descriptor.hpp"
#include "core/bypass/pair_rings.hpp"
#include "core/match/acknowledgement_run.hpp"
#include "ipc/channel.hpp"
#include "ipc/ring_backlog.hpp"

namespace orrery::rank {

/// The application's commands wait until the ring has room. The matcher's can't, so they queue
/// here. There are a few at most for each request and each message that the matcher holds.
/// It is used under the session's lock.
class CommandWriter {
 public:
  CommandWriter(ipc::Channel& channel, ipc::CommandFlag& flag, const Descriptor& doorbell)
      : channel_(channel), flag_(flag), doorbell_(doorbell), ring_(channel.commands) {}

  /// Whether a command of that length would go straight into the ring.
  bool has_room(std::size_t length) {
    if (acknowledgements_.is_holding()) length += cache_line_bytes;
    return (queued_.empty() || flush()) && ring_.has_room(length);
  }
  [[nodiscard]] bool has_unread() const {
    return ring_.position() != channel_.commands.released.load(std::memory_order_relaxed);
  }
  bool backlog_below(std::size_t bytes) { return ring_.backlog_below(bytes); }

  /// It allocates only if there is no room.
  void write(ByteView command, ByteView payload = {}) {
    if (is_closed_ || acknowledgements_.holds(command)) return;
    if (acknowledgements_.is_holding()) [[unlikely]] {
      release_acknowledgements();
    }
    put(command, payload);
    if (pairs_ != nullptr) pairs_->note_command(command);
    wake_agent();
  }
  /// For every EchoNotice.
  void note_echo();
  /// They are told of each command from now on, unless they are null.
  void show_commands_to(core::PairRings* pairs) { pairs_ = pairs; }
  /// Moves queued commands into the ring. False if some are left.
  bool flush();
  /// Rings if the agent is in that state.
  void wake_agent(ipc::AgentState from = ipc::AgentState::asleep);

  /// The agent takes no command after a leave, so later ones are dropped.
  void close() { is_closed_ = true; }
  /// The same for an agent that is lost, which won't take the queued ones either.
  void abandon();
  /// For its successor, whose ring is at the same address.
  void start_over();

 private:
  void put(ByteView command, ByteView payload) {
    if (!queued_.empty() || !ring_.write_bytes(command, payload)) [[unlikely]] {
      queue(command, payload);
    }
  }
  void queue(ByteView command, ByteView payload);
  void release_acknowledgements();

  ipc::Channel& channel_;
  ipc::CommandFlag& flag_;
  const Descriptor& doorbell_;
  ipc::RingWriter ring_;
  core::PairRings* pairs_ = nullptr;
  bool is_closed_ = false;
  ipc::RingBacklog queued_;
  core::AcknowledgementRun acknowledgements_;
};

}  // namespace orrery::rank
