#include "rank/command_queue.hpp"

#include <sys/eventfd.h>

namespace orrery::rank {

void CommandQueue::write_bytes(ByteView command) {
  if (!overflow_.empty() || !writer_.stage_bytes(command)) defer(command);
  writer_.publish();
  wake_agent();
}

void CommandQueue::flush() {
  if (overflow_.empty()) return;
  while (!overflow_.empty()) {
    ByteView rest = overflow_.bytes();
    const std::uint8_t length = take<std::uint8_t>(rest).value();
    if (!writer_.stage_bytes(rest.first(length))) break;
    overflow_.drop_front(sizeof(length) + length);
  }
  if (overflow_.empty()) overflow_ = {};
  writer_.publish();
  wake_agent();
}

void CommandQueue::wake_agent(transport::AgentState from) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (channel_->agent_state.load(std::memory_order_relaxed) == from &&
      channel_->agent_state.compare_exchange_strong(from, transport::AgentState::awake))
      [[unlikely]] {
    ::eventfd_write(doorbell_->get(), 1);
  }
}

void CommandQueue::defer(ByteView command) {
  overflow_.append(bytes_of(static_cast<std::uint8_t>(command.size())));
  overflow_.append(command);
}

}  // namespace orrery::rank
