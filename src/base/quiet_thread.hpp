#pragma once

#include <pthread.h>

#include <functional>
#include <optional>

#include "base/bytes.hpp"
#include "base/outcome.hpp"

namespace orrery {

/// Every thread that Orrery starts in somebody else's program. Whatever that program has set up,
/// the thread has the room that it asks for on its stack, takes no signals but those of faults, and
/// has the default floating-point environment, with no traps.
class QuietThread {
 public:
  static constexpr std::size_t small_stack_bytes = 256 * kibibyte;

  /// The object must stay where it is until `join`.
  Outcome<> start(const char* name, std::function<void()> body,
                  std::size_t stack_bytes = small_stack_bytes);
  /// The same, but it returns an error number or 0, so a failure needs no memory.
  int try_start(const char* name, std::function<void()> body,
                std::size_t stack_bytes = small_stack_bytes);
  /// Does nothing unless it was started.
  void join();
  /// For the thread itself, in place of a `join`. Its body may then destroy this as its last act.
  void detach();

  [[nodiscard]] bool started() const { return thread_.has_value(); }

 private:
  const char* name_ = nullptr;
  std::function<void()> body_;
  std::optional<pthread_t> thread_;
};

}  // namespace orrery
