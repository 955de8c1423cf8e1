#include "ipc/pager_line.hpp"

#include <thread>

#include "ipc/channel.hpp"

namespace orrery::ipc {
namespace {

/// Nothing wakes the agent's thread when the rank dies.
constexpr Duration look_interval = 10ms;
constexpr Duration turn_interval = 200us;

}  // namespace

bool PagerLine::bring_in(wire::Extent memory, Use use, absl::FunctionRef<bool()> lives) const {
  if (request_ == nullptr) return false;
  while (std::atomic_ref(taken_).exchange(true)) std::this_thread::sleep_for(turn_interval);
  const bool succeeded = ask(memory, use, lives);
  std::atomic_ref(taken_).store(false);
  return succeeded;
}

bool PagerLine::ask(wire::Extent memory, Use use, absl::FunctionRef<bool()> lives) const {
  request_->address = memory.address;
  request_->length = memory.length;
  request_->for_writing = use == Use::write ? 1 : 0;
  const std::uint32_t number = ++request_->asked;
  wake_all_on(request_->asked);
  while (request_->open != 0 && lives()) {
    const std::uint32_t answered = request_->answered;
    if (answered == number) return request_->succeeded != 0;
    sleep_on(request_->answered, answered, look_interval);
  }
  return false;
}

}  // namespace orrery::ipc
