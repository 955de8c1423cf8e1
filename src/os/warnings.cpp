#include "os/warnings.hpp"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <string>
#include <thread>

#include "base/time.hpp"

namespace orrery::os {
namespace {

constexpr Duration last_patience = 1s;

std::atomic<int>& unwritten() {
  static std::atomic<int> count = 0;
  return count;
}

void write_when_there_is_room(const std::string& line, int patience_ms) {
  pollfd output{STDERR_FILENO, POLLOUT};
  if (TEMP_FAILURE_RETRY(::poll(&output, 1, patience_ms)) > 0)
    TEMP_FAILURE_RETRY(::write(STDERR_FILENO, line.data(), line.size()));
  --unwritten();
}

}  // namespace

void warn(std::string_view text) {
  const std::string line = "orrery-agent: " + std::string(text) + "\n";
  ++unwritten();
  try {
    std::thread(write_when_there_is_room, line, -1).detach();
  } catch (const std::system_error&) {
    write_when_there_is_room(line, 0);
  }
}

void await_warnings() {
  const Instant end = Clock::now() + last_patience;
  while (unwritten() > 0 && Clock::now() < end) std::this_thread::sleep_for(1ms);
}

}  // namespace orrery::os
