#include "ipc/user_time.hpp"

#include <ctime>
#include <utility>

namespace orrery::ipc {
namespace {

/// Linux's number for that clock. The C library offers only the sum of user and system time.
clockid_t user_clock_of(pid_t process) {
  constexpr unsigned kind_bits = 3;
  constexpr unsigned user_kind = 1;
  return static_cast<clockid_t>(~static_cast<unsigned>(process) << kind_bits | user_kind);
}

}  // namespace

bool UserTime::has_grown() {
  const std::optional<Duration> before = std::exchange(last_, read());
  return before && last_ && *last_ > *before;
}

std::optional<Duration> UserTime::read() const {
  timespec time{};
  if (process_ <= 0 || ::clock_gettime(user_clock_of(process_), &time) != 0) return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace orrery::ipc
