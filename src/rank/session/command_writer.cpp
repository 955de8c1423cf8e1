#include "rank/session/command_writer.hpp"

#include <sys/eventfd.h>

namespace orrery::rank {

bool CommandWriter::flush() {
  if (queued_.empty()) return true;
  queued_.move_into(ring_);
  wake_agent();
  return queued_.empty();
}

void CommandWriter::wake_agent(ipc::AgentState from) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (from == ipc::AgentState::asleep) flag_.raise();
  if (channel_.agent_state.load(std::memory_order_relaxed) == from &&
      channel_.agent_state.compare_exchange_strong(from, ipc::AgentState::awake)) [[unlikely]] {
    ::eventfd_write(doorbell_.get(), 1);
  }
}

void CommandWriter::abandon() {
  close();
  queued_ = {};
  acknowledgements_ = {};
}

void CommandWriter::note_echo() {
  acknowledgements_.note_echo();
  if (is_closed_ || !acknowledgements_.is_holding()) return;
  release_acknowledgements();
  wake_agent();
}

void CommandWriter::release_acknowledgements() {
  put(bytes_of(acknowledgements_.take().value()), {});
}

void CommandWriter::start_over() {
  ring_ = ipc::RingWriter(channel_.commands);
  is_closed_ = false;
}

/// The progress thread flushes the queue if the application makes no further call.
void CommandWriter::queue(ByteView command, ByteView payload) {
  if (queued_.empty()) channel_.call_progress_thread();
  queued_.append(command, payload);
}

}  // namespace orrery::rank
