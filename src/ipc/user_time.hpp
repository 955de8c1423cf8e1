// Whether another process of this machine runs code of its own.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/time.hpp"

namespace orrery::ipc {

/// Time in the kernel doesn't count, since a crashed process may spend minutes there on its dump.
class UserTime {
 public:
  explicit UserTime(pid_t process) : process_(process) {}

  /// Whether it has grown since the last reading. False if there was none, or the system won't say.
  bool has_grown();
  void forget() { last_.reset(); }

 private:
  [[nodiscard]] std::optional<Duration> read() const;

  pid_t process_;
  std::optional<Duration> last_;
};

}  // namespace orrery::ipc
