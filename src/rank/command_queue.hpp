// The way from a rank to its agent: the command ring, and the doorbell.
#pragma once

#include "base/byte_queue.hpp"
#include "base/descriptor.hpp"
#include "transport/local/channel.hpp"

namespace orrery::rank {

/// The application waits for room in the ring. The matcher can't, so what it writes meanwhile waits
/// here, in order. That is a few commands at most for each of the rank's requests and envelopes.
class CommandQueue {
 public:
  /// `doorbell` must outlive this. Once it is closed, nobody is woken.
  CommandQueue(transport::Channel& channel, const Descriptor& doorbell)
      : channel_(&channel), doorbell_(&doorbell), writer_(channel.commands.view()) {}

  /// Whether a command of this length would go straight into the ring.
  bool has_room(std::size_t length) { return overflow_.empty() && writer_.has_room(length); }
  /// Whether the agent has less than this left to read.
  bool backlog_below(std::size_t bytes) {
    return overflow_.empty() && writer_.backlog_below(bytes);
  }
  [[nodiscard]] bool overflows() const { return !overflow_.empty(); }

  /// The payload is left out if the ring is full.
  template <Plain Command>
  void write(const Command& command, ByteView payload = {}) {
    if (!overflow_.empty() || !writer_.write(command, payload)) [[unlikely]] {
      defer(bytes_of(command));
    }
    wake_agent();
  }
  void write_bytes(ByteView command);
  /// Moves into the ring what there is now room for.
  void flush();

  /// Rings if the agent is in that state.
  void wake_agent(transport::AgentState from = transport::AgentState::asleep);

 private:
  void defer(ByteView command);

  transport::Channel* channel_;
  const Descriptor* doorbell_;
  RingWriter writer_;
  ByteQueue overflow_;  ///< Each command is led by its length.
};

}  // namespace orrery::rank
