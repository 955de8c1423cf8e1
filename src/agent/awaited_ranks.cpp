#include "agent/awaited_ranks.hpp"

#include <poll.h>

#include <csignal>
#include <sstream>

#include "base/descriptor.hpp"

namespace orrery::agent {

AwaitedRanks::AwaitedRanks() {
  const char* text = std::getenv(wire::rank_processes_variable);
  std::istringstream list(text != nullptr ? text : "");
  for (pid_t process = 0; list >> process;) processes_.push_back(process);
}

bool AwaitedRanks::is_gone(wire::Slot slot) const {
  if (slot.value >= processes_.size()) return false;
  const pid_t process = processes_[slot.value];
  if (process <= 0) return process == wire::absent_process;
  const auto handle = open_process(process);
  if (!handle) return ::kill(process, 0) != 0 && errno == ESRCH;
  pollfd ended{handle->get(), POLLIN, 0};
  return ::poll(&ended, 1, 0) > 0;
}

}  // namespace orrery::agent
