// Lets the processes of one launcher take turns. Unlike a mutex, a turn ends soon after its holder
// has died or been stopped.
#pragma once

#include <cstddef>
#include <cstdint>

namespace orrery::launch {

/// From now on, this process shares turns with those that it forks. Before, none is waited for.
void share_turns();

class ProcessLock {
 public:
  /// Without it, the kernel mixes writes of more than 4 KB to a pipe. `file` is 0 or 1.
  static ProcessLock at_writing(std::size_t file);
  /// Only a few machines of a host start processes at once. When hundreds do, they spend their
  /// time on the kernel's process list (journal/starting-thousands-of-processes.md).
  static ProcessLock at_spawning(std::uint16_t machine);

  ProcessLock(const ProcessLock&) = delete;
  ~ProcessLock();

 private:
  explicit ProcessLock(std::size_t lane);

  std::size_t lane_;
};

}  // namespace orrery::launch
